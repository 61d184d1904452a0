// A part of a Tree that is kept out of tree.h, since it needs headers that are not installed.
#pragma once

#include "dataflow/shuffle/runs.h"
#include "trees/tree.h"

namespace epocharray::trees {

/// A step's log has the name of the points before it, and this.
inline constexpr char kLogSuffix[] = ".force_log";

/// A step whose forces are saved in a log (motion/force_log.h).
struct LoggedStep {
  /// The tree before it. Its buckets and its migration stay, and its points if it is the base.
  /// Without a migration, every point stays in its bucket.
  Tree from;
  Buckets to;                ///< With the sizes after the step.
  Array<std::uint64_t> log;  ///< Has a region for each bucket.
};

/// The logged steps since the *base*: the last tree whose points have two copies.
struct History {
  std::vector<LoggedStep> steps;

  const Tree& base() const { return steps.front().from; }
  const Buckets& buckets() const { return steps.back().to; }
  /// The base's points, the migrants and the logs.
  std::vector<RawArray> large_arrays() const;
  /// All that a replay reads. The last is the last step's log.
  std::vector<RawArray> arrays() const;
  /// Collective. Drops them, except the planes and the sizes after the last step.
  void drop() const;
};

/// What a tree keeps if its points are derived arrays. They are made from the runs of a load
/// (sort/derived_points.h), or from a history (motion/replay.h). If the input can be read again,
/// the runs have records only during a remake (sort/reload.h).
struct DerivedPoints {
  std::optional<Runs> runs;
  RawArray states;  ///< The derived ones, even if a copy has replaced them in the tree.
  History history = {};
};

/// It has no steps unless the tree's points are derived from it.
const History& history_of(const Tree& tree);

}  // namespace epocharray::trees
