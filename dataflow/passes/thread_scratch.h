// Working memory for a pass, which counts as part of the worker's cache.
#pragma once

#include <mutex>

#include "epocharray/job.hpp"

namespace epocharray::dataflow {

/// An equal share of the cache's memory for each compute thread. Thread-safe.
///
/// The memory is taken only at its first use. So it is taken inside a phase, which handles an
/// abort, and a worker that only replays the pass takes no memory.
class ThreadScratch {
 public:
  ThreadScratch(Job& job, std::uint64_t thread_bytes);

  /// The calling thread's share, from `offset_bytes` on. Only inside a for_each.
  template <class T>
  std::span<T> get(std::uint64_t count, std::uint64_t offset_bytes = 0) const {
    return {reinterpret_cast<T*>(at(offset_bytes, count * sizeof(T))), count};
  }

 private:
  static constexpr std::uint64_t kAlignment = 64;

  Scratch take() const;
  std::byte* at(std::uint64_t offset_bytes, std::uint64_t bytes) const;

  Job& job_;
  std::uint64_t thread_bytes_;
  mutable std::mutex mutex_;
  mutable Scratch memory_;
};

/// Like ThreadScratch, but for items of unequal sizes. Each thread has only as much as its present
/// item needs, so the largest item of a job does not shrink the caches of all workers for the whole
/// pass.
class ItemScratch {
 public:
  /// Changing the size takes milliseconds, so a thread keeps at least `usual_bytes`.
  ItemScratch(Job& job, std::uint64_t usual_bytes, std::uint64_t most_bytes);

  /// Valid until the calling thread's next call. Only inside a for_each.
  std::span<std::byte> for_item(std::uint64_t bytes);

 private:
  struct Allocation {
    Scratch memory;
    std::uint64_t bytes = 0;
  };

  Job& job_;
  std::uint64_t usual_bytes_;
  std::uint64_t most_bytes_;
  std::vector<Allocation> allocations_;  // For each thread.
};

}  // namespace epocharray::dataflow
