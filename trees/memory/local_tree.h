// Building a tree over points that fit in memory: the subtree of a bucket, or a small set.
#pragma once

#include <functional>
#include <vector>

#include "trees/node.h"

namespace epocharray::trees {

/// Cuts space in halves, so that cells stay close to cubes however the points cluster. Coincident
/// points are cut by id. Children come after their parent. The nodes down to the Cells come first,
/// and then those below each Cell are consecutive.
///
/// One object can build many trees in turn, and then reuses its memory. Not thread-safe.
class LocalTree {
 public:
  /// Raise it with any change of the order in which `build` gives the points. A run that may have
  /// to sort lost buckets again declares it, so no resume mixes two orders. Version 0.3 and older
  /// declared none, and have the order 1.
  static constexpr int kOrderVersion = 1;

  /// The workspace of `build`, in words for each point.
  static constexpr std::size_t kWorkspaceWords = 2;
  static constexpr std::size_t kWorkspaceBytes = kWorkspaceWords * sizeof(std::uint64_t);

  /// Receives the points of each leaf in turn, and so all points in the tree's order.
  using LeafSink = std::function<void(std::span<const Point> points)>;

  /// A node of a few thousand points, before its inside has been sorted.
  struct Cell {
    Range points;  ///< In the tree's order.
    Box box;       ///< The box of a sample of its points.
  };
  /// Receives all cells, in order, before the first leaf is made.
  using CellSink = std::function<void(std::span<const Cell> cells)>;

  /// Builds the nodes and their summaries. Every leaf gets at least `min_leaf_points`, unless it is
  /// the root. That number must be at most half of `shape.leaf_points`.
  void build(std::span<const Point> points, std::span<std::uint64_t> workspace,
             const TreeShape& shape, const LeafSink& sink, std::uint32_t min_leaf_points = 1,
             const CellSink& cell_sink = nullptr);

  std::span<const Node> nodes() const { return nodes_; }
  std::span<const std::byte> summaries() const { return summaries_; }

 private:
  class Builder;

  std::vector<Node> nodes_;
  std::vector<std::byte> summaries_;
};

/// The parent of two nodes whose points are adjacent, and which lie at `children`.
Node join_nodes(const Node& first, const Node& second, std::uint64_t children);

}  // namespace epocharray::trees
