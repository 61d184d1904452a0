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
/// lasts. The listed items are assigned afresh only in a new generation.
class UnfinishedItems {
 public:
  /// Encodes what a worker adds to the phase's results. A worker without unfinished items need add
  /// nothing.
  static std::string list(std::vector<Range> unfinished);

  /// Notes that a phase of the loop was saved, either just now or in the run that is being
  /// replayed. `lists` has all workers' lists, back to back.
  void note_saved(std::string_view lists);
  /// How many items were unfinished at the last save.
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
