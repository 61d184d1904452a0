// The passes that a step can be made of.
#pragma once

#include "trees/motion.h"
#include "trees/sort/disk_budget.h"

namespace epocharray::trees {

/// A step after its kick. Usually the kick's pass has also written the moved points, as `next` or
/// as `settled`. Otherwise it has only changed the velocities in `old`, and the drift is still to
/// be done.
struct SavedStep {
  Step step;
  Tree old;
  std::optional<Tree> next;  ///< It lacks the nodes above the buckets (NodeArray::put_top).
  std::optional<PointSet> settled;
  double stray_share = 0;  ///< The share of the points in `next` that are strays.
};

/// The passes of one step. Each function is collective, runs one pass over the tree, and returns
/// that pass's results. A pass discards the states that it has read. If there is no kick, it
/// discards the sources too.
struct StepPasses {
  Job& job;
  std::string name;
  SavedStep& saved;  ///< `old` is the input, and the rest is filled in.
  /// May be empty. Its traversals read the sources of any bucket, so those must stay to the end.
  Kick kick;

  /// The budget for `move_into_tree` or `move_into_set`. Measuring it takes a small phase.
  DiskBudget budget() const;

  /// Kicks and drifts, and sorts the points into `next`. The tree must have a migration, and
  /// `buckets` must be that migration's `next_buckets`.
  PassResults move_into_tree(const DiskBudget& budget, const Buckets& buckets) const;
  /// Kicks and drifts, and stores the points in their old order as `settled`.
  PassResults move_into_set(const DiskBudget& budget) const;
  /// Only kicks. If a rebuild is to follow, it gives the tree a migration, unless too many points
  /// migrate.
  PassResults kick_in_place(double& migrant_share) const;
};

}  // namespace epocharray::trees
