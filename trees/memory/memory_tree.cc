#include "trees/memory_tree.h"

#include "trees/memory/local_tree.h"

namespace epocharray::trees {

MemoryTree::MemoryTree(std::span<const Point> points, const TreeShape& shape,
                       std::uint32_t min_leaf_points, const Space& space)
    : nodes_(1),
      summaries_(shape.summary_bytes()),
      summary_bytes_(shape.summary_bytes()),
      space_(space) {
  points_.reserve(points.size());
  sources_.reserve(points.size());
  add_subtree(0, points, shape, min_leaf_points);
}

/// Node 2 i joins part i, whose root is the next node, with all later parts.
MemoryTree::MemoryTree(std::span<const Point> points, std::span<const std::size_t> cuts,
                       const TreeShape& shape, const Space& space)
    : nodes_(2 * cuts.size() + 1),
      summaries_(nodes_.size() * shape.summary_bytes()),
      summary_bytes_(shape.summary_bytes()),
      space_(space) {
  points_.reserve(points.size());
  sources_.reserve(points.size());
  for (std::size_t part = 0; part < cuts.size(); ++part)
    add_subtree(2 * part + 1, points.first(cuts[part]).subspan(points_.size()), shape, 1);
  add_subtree(2 * cuts.size(), points.subspan(points_.size()), shape, 1);
  for (std::uint64_t second = 2 * cuts.size(); second > 0; second -= 2) {
    const std::uint64_t first = second - 1, parent = second - 2;
    nodes_[parent] = join_nodes(nodes_[first], nodes_[second], first);
    if (shape.summarizer == nullptr) continue;
    shape.summarizer->of_parent(nodes_[parent], {nodes_[first], summary(first)},
                                {nodes_[second], summary(second)}, summary(parent));
  }
}

void MemoryTree::add_subtree(std::uint64_t index, std::span<const Point> points,
                             const TreeShape& shape, std::uint32_t min_leaf_points) {
  const std::uint64_t first_point = points_.size(), shift = nodes_.size() - 1;
  std::vector<std::uint64_t> workspace(LocalTree::kWorkspaceWords * points.size());
  LocalTree tree;
  const auto append = [&](std::span<const Point> leaf) {
    points_.insert(points_.end(), leaf.begin(), leaf.end());
    std::ranges::transform(leaf, std::back_inserter(sources_), source_of);
  };
  tree.build(points, workspace, shape, append, min_leaf_points);
  const auto moved = [&](Node node) {
    node.points = {first_point + node.points.begin, first_point + node.points.end};
    if (!node.is_leaf()) node.children += shift;
    return node;
  };
  nodes_[index] = moved(tree.nodes()[0]);
  std::ranges::transform(tree.nodes().subspan(1), std::back_inserter(nodes_), moved);
  std::ranges::copy(tree.summaries().first(summary_bytes_), summary(index));
  std::ranges::copy(tree.summaries().subspan(summary_bytes_), std::back_inserter(summaries_));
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
