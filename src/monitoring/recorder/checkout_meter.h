// Times one worker's checkouts, at no cost to those that don't wait.
#pragma once

#include <array>
#include <atomic>

#include "io/loop.h"
#include "monitoring/status/checkout_times.h"

namespace epocharray {

/// Use it on the loop, except where noted.
class CheckoutMeter {
 public:
  /// For each checkout that is not a lock-free hit, and was served without a wait.
  void add_prompt() { ++prompt_; }
  /// Any thread may call it.
  void add_wait(Duration time);
  /// For a checkout that ended in an abort.
  void add_interrupted(Duration time);

  /// Books the checkouts that have ended since the last call under the present time of day.
  /// `hits` is the running total of lock-free hits.
  void sample(uint64_t hits);
  const observe::CheckoutTimes& times() const { return times_; }
  void clear() { times_ = {}; }

 private:
  std::array<std::atomic<uint32_t>, observe::CheckoutSlice::kBins> waits_{};
  uint64_t prompt_ = 0;
  uint64_t hits_ = 0;
  observe::CheckoutSlice latest_;
  observe::CheckoutTimes times_;
};

}  // namespace epocharray
