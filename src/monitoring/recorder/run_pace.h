#pragma once

#include <algorithm>
#include <optional>

#include "io/context.h"

namespace epocharray {

/// Estimates the rest of a run from what its program says it has done. Recent work counts most,
/// since the steps of a simulation get slower or faster as it goes on.
class RunPace {
 public:
  /// Work that was only replayed took no time, and says nothing about the rest.
  void note(Time now, double done, double total, bool was_replayed) {
    if (noted_at_ && !was_replayed && done > done_) {
      recent_s_ = kMemory * recent_s_ + (now - *noted_at_) / std::chrono::duration<double>(1);
      recent_work_ = kMemory * recent_work_ + (done - done_);
    }
    noted_at_ = now;
    done_ = done;
    total_ = total;
  }

  double fraction_done() const { return total_ > 0 ? std::clamp(done_ / total_, 0.0, 1.0) : 0; }
  std::optional<double> seconds_left(Time now) const {
    if (recent_work_ == 0) return std::nullopt;
    const double since_s = (now - *noted_at_) / std::chrono::duration<double>(1);
    return std::max(0.0, (total_ - done_) * recent_s_ / recent_work_ - since_s);
  }

 private:
  static constexpr double kMemory = 0.98;

  std::optional<Time> noted_at_;
  double done_ = 0;
  double total_ = 0;
  double recent_s_ = 0;
  double recent_work_ = 0;
};

}  // namespace epocharray
