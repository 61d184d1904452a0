#pragma once

#include <vector>

#include "io/loop.h"

namespace epocharray {

/// How long this worker's calls for data have lately taken, by machine and by kind of call.
class CallTimes {
 public:
  enum class Kind { write, read, small_read };
  static constexpr int kKinds = 3;

  struct Reading {
    int machine = 0;
    Kind kind{};
    int calls = 0;
    Duration mean{};
  };

  /// Times one call, also one that is cancelled.
  class Timer {
   public:
    Timer(CallTimes& times, int machine, Kind kind);
    Timer(const Timer&) = delete;
    ~Timer();

   private:
    CallTimes& times_;
    const size_t index_;
    const Duration began_;
  };

  CallTimes(const Loop& loop, int machines) : loop_(loop), calls_(size_t(machines) * kKinds) {}

  /// The calls that have ended since the last `take`. Those that are still open count with their
  /// age if that shows more: if it is above the mean of the others, or above `long_open`.
  std::vector<Reading> take(Duration long_open);

 private:
  struct Calls {
    int open = 0;
    int ended = 0;
    Duration beginnings{};  // The sum, over the open calls.
    Duration taken{};       // The sum, over the ended calls.
  };

  Duration clock() const { return loop_.now() - origin_; }

  const Loop& loop_;
  const Time origin_ = loop_.now();
  std::vector<Calls> calls_;
};

}  // namespace epocharray
