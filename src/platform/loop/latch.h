#pragma once

#include <atomic>
#include <cstdint>

#include "io/loop.h"

namespace epocharray {

/// Lets one thread wait until another opens it. Unlike std::latch it has a timed wait, it makes no
/// system call for a waiter that is only spinning, and the waiter may destroy it as soon as it has
/// seen it open.
class Latch {
 public:
  void open();
  /// Returns false, and does nothing, if opening would take a system call.
  bool open_unless_slept_on() {
    uint32_t seen = kClosed;
    return state_.compare_exchange_strong(seen, kOpen);
  }
  bool is_open() const { return state_.load(std::memory_order_acquire) == kOpen; }

  /// Both return `is_open()`. `wait_for` may return before the limit, even though the latch is
  /// closed.
  bool spin_for(Duration limit) const;
  bool wait_for(Duration limit);
  void wait();

  /// For a waiter that sleeps in `poll`. Between these two calls, `open` writes to the eventfd
  /// `bell`. The first returns false, and needs no second, if the latch is open.
  bool begin_polling(int bell) {
    uint32_t seen = kClosed;
    return state_.compare_exchange_strong(seen, kPolledOn + bell);
  }
  void end_polling(int bell) {
    uint32_t seen = kPolledOn + bell;
    state_.compare_exchange_strong(seen, kClosed);
  }

 private:
  /// The bell's descriptor is added to the last.
  enum : uint32_t { kClosed, kSleptOn, kOpen, kPolledOn };
  std::atomic<uint32_t> state_ = kClosed;
};

/// One step of a busy wait.
inline void relax_cpu() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#elif defined(__aarch64__)
  asm volatile("yield");
#endif
}

}  // namespace epocharray
