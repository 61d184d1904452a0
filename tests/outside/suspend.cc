// Linked into the client, this imitates a suspended host, whose monotonic clocks miss its sleep.
// The driver writes the missed nanoseconds into the file $OUTSIDE_SLEEP while the process is
// stopped.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <time.h>

#include <atomic>
#include <cstdint>
#include <cstdlib>

extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  static const auto real =
      reinterpret_cast<decltype(&clock_gettime)>(dlsym(RTLD_NEXT, "clock_gettime"));
  static const auto& slept = *static_cast<const std::atomic<int64_t>*>(
      mmap(nullptr, 8, PROT_READ, MAP_SHARED, open(std::getenv("OUTSIDE_SLEEP"), O_RDONLY), 0));
  if (clock != CLOCK_MONOTONIC && clock != CLOCK_MONOTONIC_COARSE && clock != CLOCK_MONOTONIC_RAW) {
    return real(clock, time);
  }
  int64_t missed;
  do {
    missed = slept;
    real(clock, time);
  } while (missed != slept);
  constexpr int64_t kSecond = 1'000'000'000;
  const int64_t now = time->tv_sec * kSecond + time->tv_nsec - missed;
  *time = {now / kSecond, now % kSecond};
  return 0;
}
