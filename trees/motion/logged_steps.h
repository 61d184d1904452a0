// Steps that save only their forces with two copies. README.md has the whole picture.
#pragma once

#include "trees/motion/step_passes.h"

namespace epocharray::trees {

/// Whether the old tree's points are derived from a history that this step can extend.
bool goes_on_with_history(const StepPasses& passes);
/// Whether a history may begin with this step, if the disks have room.
bool may_begin_history(const StepPasses& passes);

/// DiskBudget::with_log, for this step's log.
std::optional<DiskBudget> budget_with_log(const StepPasses& passes, const DiskBudget& budget);
/// Collective. Takes the step with a log, into `buckets`, and writes the next tree with one copy.
/// Returns nothing, and has done nothing, if there is no room for that.
std::optional<PassResults> try_derived_tree(const StepPasses& passes, const DiskBudget& budget,
                                            const Buckets& buckets);
/// Collective. Takes a step that `goes_on_with_history`. It writes another derived tree; or points
/// with two copies, which ends the history; or, if there is no room for either, only its log.
PassResults extend_history(const StepPasses& passes);

/// These are collective, and for a step that was logged. Each drops the old tree.
///
/// Replays the history into a tree with two copies, unless the step has written a derived one.
/// Returns nothing, and has done nothing, if the points need a full sort.
std::optional<Tree> rebuild_logged(Job& job, const SavedStep& saved);
PointSet settle_logged(Job& job, const SavedStep& saved);
void drop_logged(const SavedStep& saved);

}  // namespace epocharray::trees
