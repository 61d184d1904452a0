#include "platform/loop/spin_gauge.h"

#include <algorithm>
#include <ctime>
#include <system_error>

#include "base/hash.h"
#include "base/threads.h"

namespace epocharray {
namespace {

double seconds_on(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return double(time.tv_sec) + double(time.tv_nsec) / 1e9;
}

double spin(double length_s, const std::stop_token& stop) {
  constexpr int kStepsPerLap = 10'000;
  const double began_s = seconds_on(CLOCK_MONOTONIC);
  const double process_before_s = seconds_on(CLOCK_PROCESS_CPUTIME_ID);
  volatile uint64_t state = 1;
  double laps = 0;
  do {
    for (int step = 0; step < kStepsPerLap; ++step) state = scramble(state);
    ++laps;
  } while (seconds_on(CLOCK_MONOTONIC) < began_s + length_s && !stop.stop_requested());
  const double cores = (seconds_on(CLOCK_PROCESS_CPUTIME_ID) - process_before_s) /
                       (seconds_on(CLOCK_MONOTONIC) - began_s);
  const double own_s = seconds_on(CLOCK_THREAD_CPUTIME_ID);
  return own_s > 0 ? laps / own_s * std::min(cores, 1.0) : 0;
}

}  // namespace

void SpinGauge::start(Duration length) {
  if (is_running_.exchange(true)) return;
  rate_ = 0;
  const NoSignals no_signals;
  try {
    thread_ = std::jthread([this, length](const std::stop_token& stop) {
      rate_ = spin(std::chrono::duration<double>(length).count(), stop);
      is_running_ = false;
    });
  } catch (const std::system_error&) {
    is_running_ = false;  // No more threads may be started, so there is no result.
  }
}

}  // namespace epocharray
