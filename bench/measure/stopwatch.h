// Measures wall time, by a clock that never jumps.
#pragma once

#include <chrono>
#include <future>
#include <vector>

namespace epocharray::bench {

/// Starts when it is made.
class Stopwatch {
 public:
  double seconds() const { return std::chrono::duration<double>(Clock::now() - start_).count(); }

 private:
  using Clock = std::chrono::steady_clock;
  Clock::time_point start_ = Clock::now();
};

/// Runs `body(index)` in `count` threads, and returns the seconds until the last has ended.
/// If a thread throws, so does this.
template <class Body>
double seconds_in_threads(int count, const Body& body) {
  const Stopwatch watch;
  std::vector<std::future<void>> threads;
  for (int index = 0; index < count; ++index) {
    threads.push_back(std::async(std::launch::async, body, index));
  }
  for (std::future<void>& thread : threads) thread.get();
  return watch.seconds();
}

}  // namespace epocharray::bench
