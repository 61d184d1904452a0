#include "trees/memory_tree.h"

#include "trees/memory/local_tree.h"

namespace epocharray::trees {

MemoryTree::MemoryTree(std::span<const Point> points, const TreeShape& shape,
                       std::uint32_t min_leaf_points, const Space& space)
    : summary_bytes_(shape.summary_bytes()), space_(space) {
  std::vector<std::uint64_t> workspace(LocalTree::kWorkspaceWords * points.size());
  points_.reserve(points.size());
  LocalTree tree;
  const auto append = [&](std::span<const Point> leaf) {
    points_.insert(points_.end(), leaf.begin(), leaf.end());
  };
  tree.build(points, workspace, shape, append, min_leaf_points);
  sources_.resize(points_.size());
  std::ranges::transform(points_, sources_.begin(), source_of);
  nodes_.assign(tree.nodes().begin(), tree.nodes().end());
  summaries_.assign(tree.summaries().begin(), tree.summaries().end());
}

void MemoryTree::read_nodes(std::uint64_t first, std::span<Node> nodes, std::byte* summaries) {
  std::ranges::copy(std::span(nodes_).subspan(first, nodes.size()), nodes.begin());
  std::ranges::copy(
      std::span(summaries_).subspan(first * summary_bytes_, nodes.size() * summary_bytes_),
      summaries);
}

std::span<const SourcePoint> MemoryTree::read_sources(const Node& leaf) {
  return std::span(sources_).subspan(leaf.points.begin, leaf.points.size());
}

std::span<const Point> MemoryTree::read_points(const Node& leaf) {
  return std::span(points_).subspan(leaf.points.begin, leaf.points.size());
}

}  // namespace epocharray::trees
