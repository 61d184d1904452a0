#include "platform/loop/latch.h"

#include <linux/futex.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <ctime>

namespace epocharray {

/// The latch may be gone by the time of the system call, which uses only its address. At worst that
/// wakes a later sleeper at the same address in vain, as users of futexes must expect.
void Latch::open() {
  const uint32_t before = state_.exchange(kOpen);
  if (before == kSleptOn) syscall(SYS_futex, &state_, FUTEX_WAKE_PRIVATE, 1);
  if (before >= kPolledOn) eventfd_write(static_cast<int>(before - kPolledOn), 1);
}

bool Latch::spin_for(Duration limit) const {
  using Clock = std::chrono::steady_clock;
  for (const auto end = Clock::now() + limit; !is_open() && Clock::now() < end;) relax_cpu();
  return is_open();
}

bool Latch::wait_for(Duration limit) {
  if (uint32_t seen = kClosed; !state_.compare_exchange_strong(seen, kSleptOn) && seen == kOpen) {
    return true;
  }
  const auto seconds = std::chrono::floor<std::chrono::seconds>(limit);
  const timespec timeout{.tv_sec = seconds.count(), .tv_nsec = (limit - seconds).count()};
  syscall(SYS_futex, &state_, FUTEX_WAIT_PRIVATE, kSleptOn, &timeout);
  return is_open();
}

void Latch::wait() {
  while (!wait_for(std::chrono::hours(1))) continue;
}

}  // namespace epocharray
