// Each way to read or write an array, made and recorded. Nothing here judges what it gets back.
#pragma once

#include <atomic>
#include <functional>

#include "cells.h"
#include "range_locks.h"
#include "record.h"

namespace promises {

/// One worker's operations in one attempt. Thread-safe. Overlap is recorded; other errors pass.
class Operations {
 public:
  /// `stamp` is the attempt's, with a serial of zero. See Sighting for `runs`.
  Operations(const Record& record, const ea::Reductions& reductions, Stamp stamp, int runs)
      : record_(record), reductions_(reductions), stamp_(stamp), runs_(runs) {}

  /// Within one block.
  void read(const Cells& cells, ea::Range range);
  void write(const Cells& cells, ea::Range range);
  /// Reads the cells while an overwrite of them is filled but unreleased, and then releases that.
  void read_beside_overwrite(const Cells& cells, ea::Range range);
  /// Reads `cell` again and again, as fast as it can, for as long as `go_on` says.
  void hit(const Cells& cells, std::uint64_t cell, const std::function<bool()>& go_on);

  /// Across a few blocks.
  void read_batch(const Cells& cells, ea::Range range);
  void write_batch(const Cells& cells, ea::Range range);
  void overwrite_batch(const Cells& cells, ea::Range range);
  void put(const Cells& cells, ea::Range range);
  /// Fills a batch of writes, cancels them or lets an exception unwind them, and reads the cells.
  void abandon(const Cells& cells, ea::Range range, ea::Intent intent, bool by_exception);

  /// Of any length.
  void scan(const Cells& cells, ea::Range range);
  void get_scattered(const Cells& cells, std::span<const ea::Range> ranges);
  /// Writes the cells, which may repeat, with one stamp.
  void scatter(const Cells& cells, std::span<const std::uint64_t> indices);
  void discard(const Cells& cells, ea::Range range);
  /// Block by block, as a program fills an array. It ends at the first refusal.
  void overwrite(const Cells& cells, ea::Range range);

 private:
  void observe(const Cells& cells, ea::Range range, const std::function<void(Sighting&)>& look);
  void change(const Cells& cells, ea::Range range, const std::function<Stamp()>& act);
  Stamp replace(const Cells& cells, ea::Range range, std::span<ea::Checkout<std::byte>> checkouts);
  void note_read(std::int64_t began_ms, const Cells& cells, ea::Range range, const Sighting& seen);
  void note_write(std::int64_t began_ms, const Cells& cells, ea::Range range, Stamp stamp);
  void note_refusal(std::int64_t began_ms, const Cells& cells, ea::Range range,
                    const ea::Overlap& refusal);
  Stamp next_stamp() { return stamp_ + writes_++ % 0xffff + 1; }

  const Record& record_;
  const ea::Reductions& reductions_;
  const Stamp stamp_;
  const int runs_;
  std::atomic<std::uint64_t> writes_ = 0;
  RangeLocks locks_;
};

}  // namespace promises
