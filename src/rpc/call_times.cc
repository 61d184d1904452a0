#include "rpc/call_times.h"

#include <utility>

namespace epocharray {

CallTimes::Timer::Timer(CallTimes& times, int machine, Kind kind)
    : times_(times), index_(machine * kKinds + static_cast<int>(kind)), began_(times.clock()) {
  ++times_.calls_[index_].open;
  times_.calls_[index_].beginnings += began_;
}

CallTimes::Timer::~Timer() {
  Calls& calls = times_.calls_[index_];
  --calls.open;
  calls.beginnings -= began_;
  ++calls.ended;
  calls.taken += times_.clock() - began_;
}

std::vector<CallTimes::Reading> CallTimes::take(Duration long_open) {
  std::vector<Reading> readings;
  const Duration now = clock();
  for (int index = 0; index < std::ssize(calls_); ++index) {
    Calls& calls = calls_[index];
    int count = std::exchange(calls.ended, 0);
    Duration total = std::exchange(calls.taken, {});
    const Duration ages = calls.open * now - calls.beginnings;
    if (ages > calls.open * (count > 0 ? total / count : long_open)) {
      count += calls.open;
      total += ages;
    }
    if (count > 0)
      readings.push_back({index / kKinds, static_cast<Kind>(index % kKinds), count, total / count});
  }
  return readings;
}

}  // namespace epocharray
