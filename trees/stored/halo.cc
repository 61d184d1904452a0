#include "trees/stored/halo.h"

namespace epocharray::trees {
namespace {

/// A stretch's halo takes about three times its own bytes, and those of a few are held at once.
constexpr std::uint64_t kCacheBytesPerStretchPoint = 2048;
constexpr std::uint64_t kMostStretchPoints = 1 << 17;
constexpr std::uint64_t kLeastStretchPoints = 1 << 15;
constexpr std::uint64_t kStretchesAhead = 2;
constexpr std::size_t kRememberedStretches = 64;
constexpr std::uint64_t kUnopenedPoints = 1024;

}  // namespace

HaloPrefetcher::HaloPrefetcher(const Tree& tree, double reach, std::uint64_t cache_bytes)
    : tree_(tree),
      reach_(reach),
      stretch_points_(std::min(kMostStretchPoints, cache_bytes / kCacheBytesPerStretchPoint)) {}

void HaloPrefetcher::advance(std::span<const Range> later) {
  if (stretch_points_ < kLeastStretchPoints) return;
  const Node root = tree_.nodes.get(0);
  for (std::uint64_t left = kStretchesAhead * stretch_points_; const Range points : later) {
    const std::uint64_t count = std::min(left, points.size());
    if (count > 0) find_stretches(root, {points.begin, points.begin + count});
    left -= count;
  }
  for (Stretch& stretch : stretches_) explore(stretch);
}

void HaloPrefetcher::find_stretches(const Node& node, Range points) {
  if (node.points.end <= points.begin || node.points.begin >= points.end) return;
  if (node.points.size() > stretch_points_) {
    std::array<Node, 2> children;
    if (!read_children(node, children)) return;
    for (const Node& child : children) find_stretches(child, points);
    return;
  }
  const auto is_same = [&](const Stretch& known) {
    return known.target.points.begin == node.points.begin;
  };
  if (std::ranges::any_of(stretches_, is_same)) return;
  if (stretches_.size() == kRememberedStretches) stretches_.pop_front();
  stretches_.push_back({node, {tree_.nodes.get(0)}});
}

void HaloPrefetcher::explore(Stretch& stretch) {
  const Range own = stretch.target.points;
  std::vector<Node> open = std::exchange(stretch.unopened, {});
  std::vector<Range> wanted;
  while (!open.empty()) {
    const Node node = open.back();
    open.pop_back();
    std::array<Node, 2> children;
    if (node.is_leaf() || node.points.size() <= kUnopenedPoints) {
      // The sweep itself reads ahead in the stretch's own points.
      if (node.points.begin < own.begin || node.points.end > own.end) wanted.push_back(node.points);
    } else if (read_children(node, children)) {
      for (const Node& child : {children[1], children[0]}) {
        if (is_near(stretch.target, child)) open.push_back(child);
      }
    } else {
      stretch.unopened.push_back(node);
    }
  }
  if (!wanted.empty()) tree_.points.sources().prefetch(wanted);
}

bool HaloPrefetcher::is_near(const Node& target, const Node& source) const {
  return tree_.space.squared_gap(target.box, source.box) <=
         reach_ * reach_ * source.box.squared_diagonal() / 4;
}

bool HaloPrefetcher::read_children(const Node& node, std::array<Node, 2>& children) const {
  const RawArray& array = tree_.nodes.array();
  if (!array.cached(node.children) || !array.cached(node.children + 1)) {
    array.prefetch({node.children, node.children + 2});
    return false;
  }
  tree_.nodes.get(node.children, children, nullptr);
  return true;
}

}  // namespace epocharray::trees
