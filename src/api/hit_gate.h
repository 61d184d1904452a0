// Whether a hit may be used without asking the loop.
#pragma once

#include <atomic>
#include <ctime>

#include "io/loop.h"

namespace epocharray {

/// The lease, in the form in which every hit checks it. A flag that another thread clears would
/// lose the race after SIGCONT, so the hit reads the time itself, from the coarse clocks.
///
/// It needs two of those: the monotonic one stands still while a host is suspended, and the wall
/// clock can be set back. But they move on the same ticks. So as long as the wall clock shows the
/// very nanosecond at which this thread last read both, the other need not be read again.
///
/// Any thread may call `is_open`. If it says no, the checkout takes the slow path.
class alignas(64) HitGate {
 public:
  HitGate();

  bool is_open() const {
    const int64_t wall_ns = now_ns(CLOCK_REALTIME_COARSE);
    if (wall_ns != last_tick_.wall_ns) [[unlikely]] {
      last_tick_ = {wall_ns, now_ns(CLOCK_MONOTONIC_COARSE)};
    }
    return last_tick_.monotonic_ns < monotonic_until_ns_.load() &&
           wall_ns < wall_until_ns_.load(std::memory_order_relaxed);
  }

  /// On the loop. A time that has passed closes it.
  void open_until(Time until, const Loop& loop);

 private:
  struct Tick {
    int64_t wall_ns;
    int64_t monotonic_ns;
  };

  int64_t now_ns(clockid_t clock) const {
    timespec time;  // NOLINT(*-member-init): this is the hot path, and the call fills it.
    read_clock_(clock, &time);
    return time.tv_sec * 1'000'000'000 + time.tv_nsec;
  }

  static inline constinit thread_local Tick last_tick_{};

  int (*const read_clock_)(clockid_t, timespec*);
  std::atomic<int64_t> monotonic_until_ns_ = 0;
  std::atomic<int64_t> wall_until_ns_ = 0;
};

}  // namespace epocharray
