#include "api/hit_gate.h"

#include <dlfcn.h>

namespace epocharray {
namespace {

/// Twice the longest tick that Linux can be built with.
constexpr Duration kCoarseness = std::chrono::milliseconds(20);

using ReadClock = int (*)(clockid_t, timespec*);

/// The kernel's own function, where it has this name. The C library's wrapper costs a nanosecond.
ReadClock fastest_clock_gettime() {
  void* const vdso = dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD);
  void* const function = vdso != nullptr ? dlsym(vdso, "__vdso_clock_gettime") : nullptr;
  return function != nullptr && sizeof(void*) == 8 ? reinterpret_cast<ReadClock>(function)
                                                   : &clock_gettime;
}

}  // namespace

HitGate::HitGate() : read_clock_(fastest_clock_gettime()) {}

void HitGate::open_until(Time until, const Loop& loop) {
  // In this order, so that a pause between the readings can only shorten the time.
  const int64_t monotonic_ns = now_ns(CLOCK_MONOTONIC_COARSE);
  const int64_t wall_ns = now_ns(CLOCK_REALTIME_COARSE);
  const int64_t left_ns = (until - loop.now() - kCoarseness).count();
  wall_until_ns_.store(wall_ns + left_ns, std::memory_order_relaxed);
  monotonic_until_ns_.store(left_ns > 0 ? monotonic_ns + left_ns : 0);
}

}  // namespace epocharray
