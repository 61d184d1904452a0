// One run for each thread, while it is being filled and grouped.
#pragma once

#include "trees/layout.h"
#include "trees/runs.h"

namespace epocharray::trees {

/// Tells the bucket of each record. Called from many threads.
using Router =
    std::function<void(std::span<const std::byte> records, std::span<std::uint32_t> buckets)>;

/// Each call is about the calling thread's run, of `count` records. Only inside a for_each.
class RunBuffer {
 public:
  RunBuffer(Job& job, std::uint64_t run_records, std::uint64_t record_bytes)
      : record_bytes_(record_bytes),
        records_offset_(Layout::ceil_div(run_records * Runs::kWorkspaceBytes, 64) * 64),
        scratch_(job, records_offset_ + run_records * record_bytes) {}

  std::span<std::byte> records(std::uint64_t count) const {
    return scratch_.get<std::byte>(count * record_bytes_, records_offset_);
  }
  std::span<std::uint32_t> buckets(std::uint64_t count) const {
    return scratch_.get<std::uint32_t>(count);
  }
  /// Both of those have been filled.
  void write(Phase& phase, const Runs& runs, std::uint64_t run, std::uint64_t count) const;

 private:
  std::uint64_t record_bytes_;
  std::uint64_t records_offset_;
  ThreadScratch scratch_;
};

}  // namespace epocharray::trees
