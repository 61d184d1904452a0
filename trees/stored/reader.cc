// The StoredTreeReader of sweep.h.
#include "trees/sweep.h"

namespace epocharray::trees {
namespace {

bool is_in_one_block(const RawArray& array, Range range) {
  const std::uint64_t block = array.records_per_block();
  return range.begin % block + range.size() <= block;
}

bool is_cached(const RawArray& array, Range range) {
  return array.cached(range.begin) &&
         (is_in_one_block(array, range) || array.cached(range.end - 1));
}

}  // namespace

StoredTreeReader::StoredTreeReader(const Tree& tree, bool with_summaries)
    : tree_(tree), summary_bytes_(with_summaries ? tree.nodes.summary_bytes() : 0) {}

void StoredTreeReader::read_nodes(std::uint64_t first, std::span<Node> nodes,
                                  std::byte* summaries) {
  tree_.nodes.get(first, nodes, summary_bytes_ > 0 ? summaries : nullptr);
}

std::span<const SourcePoint> StoredTreeReader::read_sources(const Node& leaf) {
  const Array<SourcePoint>& sources = tree_.points.sources();
  if (is_in_one_block(sources, leaf.points)) {
    leaf_ = sources.read(leaf.points);
    return leaf_.span();
  }
  straddling_leaf_.resize(leaf.points.size());
  sources.get(leaf.points.begin, straddling_leaf_);
  return straddling_leaf_;
}

std::span<const Point> StoredTreeReader::read_points(const Node& leaf) {
  reads_states_ = true;
  whole_points_.resize(leaf.points.size());
  tree_.points.get(leaf.points.begin, whole_points_);
  return whole_points_;
}

bool StoredTreeReader::all_contents(const Node& node, auto test) const {
  if (!node.is_leaf()) return test(tree_.nodes.array(), {node.children, node.children + 2});
  const bool has_sources = test(tree_.points.sources(), node.points);
  return (!reads_states_ || test(tree_.points.states(), node.points)) && has_sources;
}

bool StoredTreeReader::has_contents(const Node& node) { return all_contents(node, is_cached); }

bool StoredTreeReader::request_contents(const Node& node) {
  return all_contents(node, [](const RawArray& array, Range range) {
    if (!is_cached(array, range)) {
      // A traversal will want the blocks' other nodes and leaves too.
      array.prefetch({array.block_of(range.begin).begin, array.block_of(range.end - 1).end});
      return false;
    }
    // A use, so that they are still there when they are wanted.
    array.read({range.begin, range.begin + 1});
    if (!is_in_one_block(array, range)) array.read({range.end - 1, range.end});
    return true;
  });
}

}  // namespace epocharray::trees
