// How long steps in memory go on before they are saved.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

namespace epocharray::trees::gravity {

/// A save costs about as much as a step, so saves become rarer the longer the job has been calm.
/// After a failure they are frequent again, or frequent failures would let none come.
class SaveClock {
 public:
  using Clock = std::chrono::steady_clock;

  /// When the steps that begin `now` are to be saved. `generation` is the Job's.
  Clock::time_point due(Clock::time_point now, std::uint64_t generation) {
    if (generation_ != generation) calm_since_ = now;
    generation_ = generation;
    return now + std::clamp((now - calm_since_) / 2, kLeastInterval, kMostInterval);
  }

 private:
  static constexpr Clock::duration kLeastInterval = std::chrono::seconds(1);
  static constexpr Clock::duration kMostInterval = std::chrono::seconds(20);

  std::uint64_t generation_ = UINT64_MAX;
  Clock::time_point calm_since_;
};

}  // namespace epocharray::trees::gravity
