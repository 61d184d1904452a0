// A tree in arrays, and how to build one. README.md has the whole picture.
#pragma once

#include "dataflow/passes/layout.h"
#include "trees/load.h"
#include "trees/stored/node_array.h"
#include "trees/stored/point_columns.h"

namespace epocharray::trees {

class Migration;
struct DerivedPoints;

/// A handle: a copy refers to the same arrays. Inside a phase, any thread may read through it.
struct Tree {
  std::string name;
  Layout layout;
  Space space;
  TreeShape shape;
  Buckets buckets;
  PointColumns points;  ///< In the order of the leaves.
  NodeArray nodes;
  std::uint64_t node_bytes = 0;  ///< Of the nodes and summaries that are in use.
  /// Results that supersede those in `points`. Keeping them in their own array saves a rewrite of
  /// the points. The next pass that rewrites the points anyway merges them in.
  std::optional<Array<Neighbourhood>> neighbourhoods;
  /// Lets the next step take one pass. The tree is complete without it.
  std::shared_ptr<const Migration> migration;
  std::shared_ptr<const DerivedPoints> derived;  ///< Null if the points have two copies.

  /// Copies the points from index `first` on, with their latest results.
  void get(std::uint64_t first, std::span<Point> into) const;
  void prefetch(Range range) const;
  /// Collective. Drops all of its arrays.
  void drop() const;
  /// Collective. Drops all but the planes between the buckets, which the next tree takes over.
  void drop_all_but_planes() const;
  /// Collective. The next step will take two passes.
  void drop_migration();
};

/// Throws UsageError unless both trees are in the same space, so that their points can be compared.
void check_same_space(const Tree& a, const Tree& b);

/// A promise that a tree will be used up soon: by a search that then drops it, or by one step. It
/// will not be saved or described, and will not outlive the present step of a Job::loop.
///
/// Such a tree's points get one copy if the disks have room to keep the runs meanwhile. That halves
/// what the sort writes (journal/derived-arrays.md).
struct ShortLife {
  /// How many bytes of each point the step fills for the first time, if there is a `next_dt`.
  std::uint32_t filled_bytes = 0;
};

/// Sorts the points and builds their tree. Their arrays are consumed.
///
/// If a step with a rebuild is to follow (motion.h), give its `dt` as `next_dt`. The points that
/// are heading for other buckets are then sent there in advance, which saves that step a pass.
Tree build_tree(Job& job, LoadedPoints points, const TreeShape& shape = {},
                std::optional<double> next_dt = std::nullopt,
                std::optional<ShortLife> life = std::nullopt);

}  // namespace epocharray::trees
