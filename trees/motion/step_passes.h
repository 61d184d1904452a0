// The passes that a step can be made of.
#pragma once

#include "trees/motion.h"
#include "trees/sort/disk_budget.h"

namespace epocharray::trees {

/// Mostly the kick has written the moved points itself, as `next` or as `settled`. If it has not,
/// it has changed the velocities in `old`, and the drift is still to be done.
struct SavedStep {
  Step step;
  Tree old;
  std::optional<Tree> next;  ///< It lacks its top.
  std::optional<PointSet> settled;
  double stray_share = 0;  ///< Of the points in `next`.
};

/// Each of its calls is collective, runs one pass over the tree, and returns that pass's results.
/// A pass discards what it has read of the states, and without a kick of the sources too.
struct StepPasses {
  Job& job;
  std::string name;
  SavedStep& saved;  ///< `old` is the input, and the rest is filled in.
  /// May be empty. Its traversals read the sources of any bucket, so those must stay to the end.
  Kick kick;

  /// For the first two passes. It takes a small phase.
  DiskBudget budget() const;

  /// Kicks and drifts, and sorts the points into `next`. The tree must have a migration,
  /// and `buckets` must come from that.
  PassResults move_into_tree(const DiskBudget& budget, const Buckets& buckets) const;
  /// Kicks and drifts, and stores the points in their old order as `settled`.
  PassResults move_into_set(const DiskBudget& budget) const;
  /// Only kicks. If a rebuild is to follow, it gives the tree a migration, unless that is too
  /// large.
  PassResults kick_in_place(double& migrant_share) const;
};

}  // namespace epocharray::trees
