// A whole tree in memory, for small sets of points and for tests. It needs no job.
#pragma once

#include <vector>

#include "trees/node.h"

namespace epocharray::trees {

/// It has its own sorted copy of the points. Any number of threads may read it.
class MemoryTree : public TreeReader {
 public:
  /// Every leaf gets at least `min_leaf_points`, unless it is the root. That number must be at most
  /// half of `shape.leaf_points`. The points must lie within the `space`.
  MemoryTree(std::span<const Point> points, const TreeShape& shape,
             std::uint32_t min_leaf_points = 1, const Space& space = {});
  /// The same, but no node mixes the points before one of the `cuts` with those from there on,
  /// except those that join the parts. The cuts ascend, and leave no part empty.
  MemoryTree(std::span<const Point> points, std::span<const std::size_t> cuts,
             const TreeShape& shape, const Space& space);

  std::span<Point> points() { return points_; }
  std::span<const Node> nodes() const { return nodes_; }

  const Space& space() const override { return space_; }
  std::size_t summary_bytes() const override { return summary_bytes_; }
  void read_nodes(std::uint64_t first, std::span<Node> nodes, std::byte* summaries) override;
  std::span<const SourcePoint> read_sources(const Node& leaf) override;
  std::span<const Point> read_points(const Node& leaf) override;
  bool has_contents(const Node&) override { return true; }
  bool request_contents(const Node& node) override { return has_contents(node); }
  bool keep_subtree(const Node& node) override { return has_contents(node); }

 private:
  /// Makes the node of that index, which exists, the root of a tree of these points.
  void add_subtree(std::uint64_t index, std::span<const Point> points, const TreeShape& shape,
                   std::uint32_t min_leaf_points);
  std::byte* summary(std::uint64_t index) { return summaries_.data() + index * summary_bytes_; }

  std::vector<Point> points_;
  std::vector<SourcePoint> sources_;
  std::vector<Node> nodes_;
  std::vector<std::byte> summaries_;
  std::size_t summary_bytes_;
  Space space_;
};

}  // namespace epocharray::trees
