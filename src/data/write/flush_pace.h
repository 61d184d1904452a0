#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "io/loop.h"

namespace epocharray {

/// How fast a worker's flushes of whole blocks have lately gone. It outlasts epochs, and is only a
/// hint.
class FlushPace {
 public:
  /// For a stretch of time during which blocks were waiting for their flush.
  void note_flushed(uint64_t blocks, Duration time) {
    const double rate = static_cast<double>(blocks) / std::chrono::duration<double>(time).count();
    blocks_per_s_ = (blocks_per_s_.value_or(rate) + rate) / 2;
  }
  /// How many blocks can be flushed in this time. There is no limit until the rate is known.
  size_t blocks_in(std::chrono::duration<double> time) const {
    return blocks_per_s_ ? static_cast<size_t>(*blocks_per_s_ * time.count()) : SIZE_MAX;
  }

  /// For a replica on another machine.
  void note_answer(WorkerId replica, Duration wait) {
    const auto known = std::ranges::find(latest_, replica, &Answer::replica);
    if (known != latest_.end()) {
      latest_.erase(known);
    } else if (latest_.size() == kReplicasCompared) {
      latest_.erase(latest_.begin());
    }
    latest_.push_back({replica, wait});
  }
  /// The median wait for the other replicas that have answered last, or zero if none has.
  Duration usual_wait_beside(WorkerId replica) const {
    std::vector<Duration> waits;
    for (const Answer& answer : latest_) {
      if (answer.replica != replica) waits.push_back(answer.wait);
    }
    std::ranges::sort(waits);
    return waits.empty() ? Duration() : waits[(waits.size() - 1) / 2];
  }

 private:
  static constexpr size_t kReplicasCompared = 6;
  struct Answer {
    WorkerId replica;
    Duration wait;
  };

  std::optional<double> blocks_per_s_;
  std::vector<Answer> latest_;  // Oldest first.
};

}  // namespace epocharray
