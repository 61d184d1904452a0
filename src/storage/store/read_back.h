// Tells a disk with a bad block from a disk that can no longer be read.
#pragma once

#include "storage/store/slot_pool.h"

namespace epocharray::store {

/// A single unreadable block is healed from its other copy. But a disk that accepts writes and
/// can't read them back must not go on counting as a replica of anything, so this class declares it
/// failed.
class ReadBack {
 public:
  /// A test is tried a few times, with `pause` in between, so that a hiccup does not fail the disk.
  ReadBack(Loop& loop, WatchedDisk& disk, SlotPool& slots, Duration pause);

  /// Writes a page to a free slot and reads it back. Does nothing if there is no room for it.
  Task<> test_disk();
  /// Runs `test_disk` in the background, unless a test is running already.
  void start_test();
  void cancel_test() { background_.clear(); }

  /// Whether the disk returns the encoded block that was written to the slot.
  Task<bool> is_readable(Slot slot, uint32_t encoded_checksum);
  /// Fails the disk unless `is_readable` succeeds within a few tries.
  Task<> require_readable(Slot slot, uint32_t encoded_checksum);

 private:
  Task<> write(Slot slot, Buffer bytes);
  Task<bool> page_comes_back();
  void fail_disk();

  Loop& loop_;
  WatchedDisk& disk_;
  SlotPool& slots_;
  const Duration pause_;
  Scope background_;
};

}  // namespace epocharray::store
