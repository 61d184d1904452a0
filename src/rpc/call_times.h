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

  /// Times one call. If it is destroyed before `note_answer`, the call was cancelled.
  class Timer {
   public:
    Timer(CallTimes& times, int machine, Kind kind);
    Timer(const Timer&) = delete;
    ~Timer();
    void note_answer() { is_answered_ = true; }

   private:
    CallTimes& times_;
    const size_t index_;
    const Duration began_;
    bool is_answered_ = false;
  };

  CallTimes(const Loop& loop, int machines) : loop_(loop), calls_(size_t(machines) * kKinds) {}

  /// The calls that have been answered since the last `take`. Those that are still open, or were
  /// cancelled, would have taken longer than their age. So they count with it only if that shows
  /// more: if it is above the mean of the others, or above `long_open`.
  std::vector<Reading> take(Duration long_open);

 private:
  struct Calls {
    int open = 0;
    int ended = 0;
    int cancelled = 0;
    Duration beginnings{};  // The sum, over the open calls.
    Duration taken{};       // The sum, over the ended calls.
    Duration given_up{};    // The sum, over the cancelled calls.
  };

  Duration clock() const { return loop_.now() - origin_; }

  const Loop& loop_;
  const Time origin_ = loop_.now();
  std::vector<Calls> calls_;
};

}  // namespace epocharray
