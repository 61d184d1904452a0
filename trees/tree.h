// A tree in arrays, and how to build one. README.md has the whole picture.
#pragma once

#include "trees/load.h"
#include "trees/passes/layout.h"
#include "trees/stored/node_array.h"

namespace epocharray::trees {

/// A handle: a copy refers to the same arrays. Inside a phase, any thread may read through it.
struct Tree {
  std::string name;
  Layout layout;
  TreeShape shape;
  Buckets buckets;
  Array<Point> points;  ///< In the order of the leaves.
  NodeArray nodes;
  std::uint64_t node_bytes = 0;  ///< Of the nodes and summaries that are in use.
  /// Results that supersede those in `points`. Writing them apart saves a rewrite of the points;
  /// the next rewrite that is due anyway takes them in.
  std::optional<Array<Neighbourhood>> neighbourhoods;

  /// A copy of points, with their latest results.
  void get(std::uint64_t first, std::span<Point> into) const;
  void prefetch(Range range) const;
  /// Those that `get` reads.
  std::vector<RawArray> point_arrays() const;
  /// Collective. Drops all of its arrays.
  void drop() const;
};

/// Sorts the points and builds their tree. Their arrays are consumed.
Tree build_tree(Job& job, LoadedPoints points, const TreeShape& shape = {});

}  // namespace epocharray::trees
