// Which holders are slow, and what counts as slow.
#pragma once

#include <vector>

#include "io/loop.h"
#include "rpc/roster.h"

namespace epocharray {

/// How long fetches have lately taken, from each machine and overall. The machine that owns a
/// popular region is asked for more than its network can send, although no one block is hot. Its
/// backups are spread over many machines, so those who notice the wait can go there.
class FetchTimes {
 public:
  explicit FetchTimes(const Roster& roster) : roster_(roster), by_machine_(roster.machines()) {}

  /// How long a block took, from whichever holder. `typical` is a running mean of that.
  void record_block(Duration wait) { typical_ += (wait - typical_) / 16; }
  Duration typical() const { return typical_; }

  /// Also for a fetch that was given up: it would have taken at least that long.
  void record_answer(WorkerId holder, Duration wait) {
    Duration& mean = of(holder);
    mean = mean == Duration::zero() ? wait : mean + (wait - mean) / 4;
  }

  /// Each yes makes `holder` seem a little quicker, so that it is tried again in the end.
  bool should_avoid(WorkerId holder, WorkerId other) {
    const Duration elsewhere = of(other) == Duration::zero() ? typical_ : of(other);
    if (of(holder) <= 2 * elsewhere + kNegligible) return false;
    of(holder) -= of(holder) / 32;
    return true;
  }

 private:
  /// Not worth giving up the owner's cache, and its runs of adjacent blocks, for less.
  static constexpr Duration kNegligible = std::chrono::milliseconds(5);

  Duration& of(WorkerId worker) { return by_machine_[roster_.member(worker).machine]; }

  const Roster& roster_;
  std::vector<Duration> by_machine_;
  Duration typical_{};
};

}  // namespace epocharray
