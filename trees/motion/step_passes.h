// The passes that a step can be made of.
#pragma once

#include "trees/motion.h"
#include "trees/sort/disk_budget.h"
#include "trees/stored/derived_points.h"

namespace epocharray::trees {

/// Strays make the buckets' boxes overlap. At this share of strays, the overlap would slow the next
/// force computation by as much as a full sort costs.
inline constexpr double kMaxStrayShare = 0.1;
/// Nine buckets in ten have at most this many times the mean number of points.
inline constexpr double kUsualBucketShare = 1.15;

/// The rank that holds the bucket's points, or -1 if it is empty.
int home_of(const Tree& tree, std::uint64_t bucket);
/// A name for the points of the tree after `old`, which no tree of its history has.
std::string name_after(const Tree& old);

/// A step after its kick. Usually the kick's pass has also written the moved points, as `next` or
/// as `settled`. Otherwise it has only changed the velocities in `old`, or only written a log, and
/// the drift is still to be done.
struct SavedStep {
  Step step;
  Tree old;
  std::optional<Tree> next;  ///< It lacks the nodes above the buckets (NodeArray::put_top).
  std::optional<PointSet> settled;
  double stray_share = 0;  ///< The share of the points in `next` that are strays.
  History history = {};    ///< If the step is logged, it is the last one in this.

  bool is_logged() const { return !history.steps.empty(); }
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
  const ForceKick* forces = nullptr;  ///< The same kick, if it can be logged.

  /// The budget for `move_into_tree` or `move_into_set`. Measuring it takes a small phase.
  DiskBudget budget(bool wants_to_log = false) const;

  /// Kicks and drifts, and sorts the points into `next`. The tree must have a migration, and
  /// `buckets` must be that migration's `next_buckets`. If the step is logged, the points of `next`
  /// are derived.
  PassResults move_into_tree(const DiskBudget& budget, const Buckets& buckets) const;
  /// Kicks and drifts, and stores the points in their old order as `settled`.
  PassResults move_into_set(const DiskBudget& budget) const;
  /// Only kicks. If a rebuild is to follow, it gives the tree a migration, unless too many points
  /// migrate.
  PassResults kick_in_place(double& migrant_share) const;
  /// Only writes the log, and discards nothing.
  PassResults kick_into_log() const;
};

}  // namespace epocharray::trees
