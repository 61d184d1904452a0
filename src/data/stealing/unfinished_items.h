// How a parallel loop that takes several phases (Job::for_each) survives a failure.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "data/stealing/assignment.h"

namespace epocharray {

/// At each of the loop's syncs, every worker lists the items that it has not finished, and the
/// lists are saved with the phase. A worker goes on with its own items as long as the generation
/// lasts. Only a new generation deals out the listed ones afresh.
class UnfinishedItems {
 public:
  /// What a worker adds to the phase's results. One that has no unfinished item need add nothing.
  static std::string list(std::vector<Range> unfinished);

  /// A phase of the loop was saved, now or before a replay. These are all its lists, end to end.
  void note_saved(std::string_view lists);
  /// As of the last save.
  uint64_t count() const { return saved_ ? saved_->size() : 0; }

  /// This worker has run out of items, and leaves the phase's body. If others have some left, it
  /// will enter the body again in the next phase.
  void note_ran_out(Generation generation) { ran_out_in_ = generation; }
  /// This worker's items when it enters the body. `machine_starts` is as in Roster.
  Assignment first_share(const Items& items, Generation generation, int rank,
                         std::span<const int> machine_starts);

 private:
  std::optional<std::vector<uint32_t>> saved_;  // In ascending order.
  std::optional<Generation> ran_out_in_;
};

}  // namespace epocharray
