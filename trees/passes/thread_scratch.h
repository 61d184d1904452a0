// Working memory for a pass, which counts as part of the worker's cache.
#pragma once

#include <mutex>

#include "epocharray/job.hpp"

namespace epocharray::trees {

/// An equal piece of the cache's memory for each compute thread. Thread-safe.
///
/// The memory is taken only at its first use. That is inside a phase, where an abort is dealt with,
/// and a worker that replays the pass takes none.
class ThreadScratch {
 public:
  ThreadScratch(Job& job, std::uint64_t thread_bytes);

  /// The calling thread's piece, from `offset_bytes` on. Only inside a for_each.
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

}  // namespace epocharray::trees
