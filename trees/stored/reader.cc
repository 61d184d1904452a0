// The StoredTreeReader of sweep.h.
#include "trees/sweep.h"

namespace epocharray::trees {

StoredTreeReader::StoredTreeReader(const Tree& tree, bool with_summaries)
    : tree_(tree), summary_bytes_(with_summaries ? tree.nodes.summary_bytes() : 0) {}

void StoredTreeReader::read_nodes(std::uint64_t first, std::span<Node> nodes,
                                  std::byte* summaries) {
  tree_.nodes.get(first, nodes, summary_bytes_ > 0 ? summaries : nullptr);
}

std::span<const Point> StoredTreeReader::read_points(const Node& leaf) {
  if (leaf.points.end <= tree_.points.block_of(leaf.points.begin).end) {
    leaf_ = tree_.points.read(leaf.points);
    return leaf_.span();
  }
  straddling_leaf_.resize(leaf.points.size());
  tree_.points.get(leaf.points.begin, straddling_leaf_);
  return straddling_leaf_;
}

std::pair<const RawArray&, Range> StoredTreeReader::contents_of(const Node& node) const {
  if (node.is_leaf()) return {tree_.points, node.points};
  return {tree_.nodes.array(), {node.children, node.children + 2}};
}

bool StoredTreeReader::has_contents(const Node& node) {
  const auto [array, range] = contents_of(node);
  return array.cached(range.begin) && array.cached(range.end - 1);
}

bool StoredTreeReader::request_contents(const Node& node) {
  const auto [array, range] = contents_of(node);
  if (has_contents(node)) {
    // A use, so that they are still there when they are wanted.
    array.read({range.begin, range.begin + 1});
    array.read({range.end - 1, range.end});
    return true;
  }
  array.prefetch(range);
  return false;
}

}  // namespace epocharray::trees
