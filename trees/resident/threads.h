// Parallel loops in a process that has no job.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <functional>
#include <thread>

namespace epocharray::trees {

/// Each loop starts its own threads, so none is left between two calls, or missing after a fork.
/// The thread that made this object runs the loops, and works in them too.
class Threads {
 public:
  /// That thread calls `poll` a few times a second. What `poll` throws ends the loop.
  explicit Threads(int count, std::function<void()> poll = nullptr);

  int count() const { return count_; }
  /// `thread` is below `count`. Rethrows the first exception, once all threads have ended.
  void for_each(std::uint64_t items,
                const std::function<void(std::uint64_t item, int thread)>& body);
  /// For a body that may take long. Throws if the loop is to end.
  void check();

 private:
  using Clock = std::chrono::steady_clock;

  const int count_;
  const std::function<void()> poll_;
  const std::thread::id caller_ = std::this_thread::get_id();
  Clock::time_point last_poll_ = Clock::now();
  std::atomic<bool> has_failed_ = false;
};

}  // namespace epocharray::trees
