// The memory in which a thread fills a run, before Runs::write groups and stores it.
#pragma once

#include "dataflow/passes/integers.h"
#include "dataflow/passes/thread_scratch.h"

namespace epocharray::dataflow {

struct RunInMemory {
  std::span<std::byte> records;        ///< In any order.
  std::span<std::uint32_t> buckets;    ///< Of each record.
  std::span<std::uint32_t> workspace;  ///< A word for each record.

  template <class T>
  std::span<T> records_as() const {
    return {reinterpret_cast<T*>(records.data()), buckets.size()};
  }
};

/// Room for one run for each thread, taken out of the cache. Thread-safe.
class RunBuffer {
 public:
  /// The length of the longest run that fits in `thread_bytes`.
  static constexpr std::uint64_t records_in(std::uint64_t thread_bytes,
                                            std::uint64_t record_bytes) {
    return thread_bytes / (record_bytes + kExtraBytes);
  }

  static constexpr std::uint64_t bytes_for(std::uint64_t records, std::uint64_t record_bytes) {
    return records * (record_bytes + kExtraBytes);
  }

  RunBuffer(Job& job, std::uint64_t run_records, std::uint64_t record_bytes)
      : record_bytes_(record_bytes),
        records_offset_(ceil_div(run_records * kExtraBytes, kAlignment) * kAlignment),
        scratch_(job, records_offset_ + run_records * record_bytes) {}

  /// The first `count` records of the calling thread's run. Records and their buckets stay where
  /// they are from call to call, so a run may be filled before its length is known. Only inside a
  /// for_each.
  RunInMemory first(std::uint64_t count) const {
    const auto words = scratch_.get<std::uint32_t>(2 * count);
    return {scratch_.get<std::byte>(count * record_bytes_, records_offset_), words.first(count),
            words.last(count)};
  }

 private:
  /// For each record: its bucket, and its word of workspace.
  static constexpr std::uint64_t kExtraBytes = 2 * sizeof(std::uint32_t);
  static constexpr std::uint64_t kAlignment = 64;

  std::uint64_t record_bytes_;
  std::uint64_t records_offset_;
  ThreadScratch scratch_;
};

}  // namespace epocharray::dataflow
