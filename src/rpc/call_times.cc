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
  ++(is_answered_ ? calls.ended : calls.cancelled);
  (is_answered_ ? calls.taken : calls.given_up) += times_.clock() - began_;
}

std::vector<CallTimes::Reading> CallTimes::take(Duration long_open) {
  std::vector<Reading> readings;
  const Duration now = clock();
  for (int index = 0; index < std::ssize(calls_); ++index) {
    Calls& calls = calls_[index];
    int count = std::exchange(calls.ended, 0);
    Duration total = std::exchange(calls.taken, {});
    const auto add_if_longer = [&](int unanswered, Duration ages) {
      if (ages <= unanswered * (count > 0 ? total / count : long_open)) return;
      count += unanswered;
      total += ages;
    };
    add_if_longer(calls.open, calls.open * now - calls.beginnings);
    add_if_longer(std::exchange(calls.cancelled, 0), std::exchange(calls.given_up, {}));
    if (count > 0)
      readings.push_back({index / kKinds, static_cast<Kind>(index % kKinds), count, total / count});
  }
  return readings;
}

}  // namespace epocharray
