#include "trees/local_tree.h"

#include <bit>
#include <cmath>
#include <cstring>
#include <numeric>

#include "base/check.h"
#include "trees/leaf_order.h"

namespace epocharray::trees {
namespace {

constexpr int kAxisBits = 10;
constexpr std::uint32_t kCellsPerAxis = 1u << kAxisBits;
constexpr std::size_t kPrefetchAhead = 16;

/// Each number with two zero bits put between any two of its own.
constexpr auto kSpread = [] {
  std::array<std::uint32_t, kCellsPerAxis> table{};
  for (std::uint32_t value = 0; value < kCellsPerAxis; ++value) {
    for (int bit = 0; bit < kAxisBits; ++bit) table[value] |= (value >> bit & 1) << (3 * bit);
  }
  return table;
}();

/// Morton keys in a box, whose bits always halve the widest axis that is left. So each axis is
/// stretched to a power of two of cells: a common scale would leave slivers along the far faces.
class Grid {
 public:
  static bool can_divide(const Box& box) {
    return kCellsPerAxis / box.width(box.widest_axis()) < kInfinity;
  }

  explicit Grid(const Box& box) : low_(box.low) {
    const double widest = box.width(box.widest_axis());
    for (int axis = 0; axis < 3; ++axis) {
      const double cells = std::ceil(box.width(axis) / widest * kCellsPerAxis);
      if (cells > 1) scale_[axis] = (std::bit_ceil(unsigned(cells)) - 0.001) / box.width(axis);
      if (scale_[axis] == kInfinity) scale_[axis] = 0;
    }
    std::array<int, 3> axes{0, 1, 2};
    std::ranges::sort(axes, {}, [&](int axis) { return std::pair(-scale_[axis], axis); });
    for (int place = 0; place < 3; ++place) shift_[axes[place]] = place;
  }

  std::uint64_t key(const Position& position) const {
    std::uint32_t key = 0;
    for (int axis = 0; axis < 3; ++axis) {
      key |= kSpread[static_cast<int>((position[axis] - low_[axis]) * scale_[axis])]
             << shift_[axis];
    }
    return key;
  }

 private:
  Position low_;
  std::array<double, 3> scale_{};
  std::array<int, 3> shift_{};  // The axis with the longest cells has the highest bit of three.
};

std::uint32_t key_of(std::uint64_t entry) { return entry >> 32; }
std::uint32_t index_of(std::uint64_t entry) { return static_cast<std::uint32_t>(entry); }

/// Sorts by key, in three passes of ten bits.
void sort_entries(std::span<std::uint64_t> entries, std::span<std::uint64_t> spare) {
  if (entries.size() < 256) return std::sort(entries.begin(), entries.end());
  const auto digit = [](std::uint64_t entry, int pass) {
    return key_of(entry) >> (pass * kAxisBits) & (kCellsPerAxis - 1);
  };
  std::array<std::array<std::uint32_t, kCellsPerAxis>, 3> next{};
  for (const std::uint64_t entry : entries) {
    for (int pass = 0; pass < 3; ++pass) ++next[pass][digit(entry, pass)];
  }
  std::span<std::uint64_t> from = entries, to = spare.first(entries.size());
  for (int pass = 0; pass < 3; ++pass) {
    std::exclusive_scan(next[pass].begin(), next[pass].end(), next[pass].begin(), 0u);
    for (const std::uint64_t entry : from) to[next[pass][digit(entry, pass)]++] = entry;
    std::swap(from, to);
  }
  std::ranges::copy(from, entries.begin());
}

}  // namespace

/// Sorts by Morton keys of 30 bits, and cuts where the highest bit changes. Points that share a
/// key get new keys from their own box, so no range of scales exhausts the bits.
class LocalTree::Builder {
 public:
  std::span<const Point> points;
  std::span<std::uint64_t> order;
  std::span<std::uint64_t> spare;
  std::uint32_t leaf_points;
  std::uint32_t min_leaf_points;
  std::vector<Node>& nodes;

  Node subtree(Range range) {
    if (range.size() <= leaf_points) return leaf(range);
    const auto entries = order.subspan(range.begin, range.size());
    if (key_of(entries.front()) == key_of(entries.back())) assign_keys(entries);
    const std::uint64_t middle =
        range.begin +
        std::clamp<std::size_t>(cut(entries), min_leaf_points, entries.size() - min_leaf_points);
    const std::uint64_t children = nodes.size();
    nodes.resize(children + 2);
    const Node first = subtree({range.begin, middle});
    const Node second = subtree({middle, range.end});
    nodes[children] = first;
    nodes[children + 1] = second;
    return join_nodes(first, second, children);
  }

 private:
  // Not inlined, to keep its buffer out of the frames of the recursion.
  [[gnu::noinline]] Node leaf(Range range) {
    Node node{.points = range};
    std::array<Position, kMaxLeafPoints> positions;
    for (std::uint64_t place = range.begin; place < range.end; ++place) {
      __builtin_prefetch(
          &points[index_of(order[std::min(place + kPrefetchAhead, order.size() - 1)])]);
      const Point& point = points[index_of(order[place])];
      node.box.include(point.position);
      node.min_id = std::min(node.min_id, point.id);
      positions[place - range.begin] = point.position;
    }
    order_leaf(std::span(positions).first(range.size()), node.box,
               order.subspan(range.begin, range.size()));
    return node;
  }

  static std::size_t cut(std::span<const std::uint64_t> entries) {
    const std::uint32_t bit = std::bit_floor(key_of(entries.front()) ^ key_of(entries.back()));
    return std::ranges::partition_point(
               entries, [bit](std::uint64_t entry) { return (key_of(entry) & bit) == 0; }) -
           entries.begin();
  }

  /// Afterwards the entries are sorted, and the first and the last have different keys.
  void assign_keys(std::span<std::uint64_t> entries) const {
    Box box;
    for (const std::uint64_t entry : entries) box.include(points[index_of(entry)].position);
    if (!Grid::can_divide(box)) return assign_keys_by_id(entries);
    const Grid grid(box);
    for (std::uint64_t& entry : entries) {
      entry = grid.key(points[index_of(entry)].position) << 32 | index_of(entry);
    }
    sort_entries(entries, spare);
  }

  void assign_keys_by_id(std::span<std::uint64_t> entries) const {
    std::ranges::sort(entries, {}, [&](std::uint64_t entry) { return points[index_of(entry)].id; });
    for (std::uint64_t rank = 0; rank < entries.size(); ++rank) {
      entries[rank] = rank << 32 | index_of(entries[rank]);
    }
  }
};

void LocalTree::build(std::span<const Point> points, std::span<std::uint64_t> workspace,
                      std::uint32_t leaf_points, std::uint32_t min_leaf_points) {
  EA_CHECK(points.size() <= std::numeric_limits<std::uint32_t>::max());
  EA_CHECK(workspace.size() >= kWorkspaceWords * points.size());
  EA_CHECK(leaf_points <= kMaxLeafPoints);
  EA_CHECK(min_leaf_points >= 1 && 2 * min_leaf_points <= leaf_points + 1);
  order_ = workspace.first(points.size());
  std::iota(order_.begin(), order_.end(), std::uint64_t{0});
  summaries_.clear();
  nodes_.assign(1, Node{});
  Builder builder{points,      order_,          workspace.subspan(points.size()),
                  leaf_points, min_leaf_points, nodes_};
  const Node root = builder.subtree({0, points.size()});
  nodes_[0] = root;
}

void LocalTree::arrange(std::span<const Point> points, std::size_t first,
                        std::span<Point> into) const {
  for (std::size_t i = 0; i < into.size(); ++i) {
    __builtin_prefetch(&points[origin(std::min(first + i + kPrefetchAhead, order_.size() - 1))]);
    into[i] = points[origin(first + i)];
  }
}

void LocalTree::summarize(std::span<const Point> points, const Summarizer& summarizer) {
  const std::size_t bytes = summarizer.summary_bytes();
  summaries_.assign(nodes_.size() * bytes, std::byte{0});
  if (points.empty()) return;
  std::vector<Point> leaf_points;
  const auto summarize_subtree = [&](const auto& self, std::size_t index) -> Summarizer::Child {
    const Node& node = nodes_[index];
    std::byte* summary = &summaries_[index * bytes];
    if (node.is_leaf()) {
      leaf_points.resize(node.points.size());
      arrange(points, node.points.begin, leaf_points);
      summarizer.of_leaf(node, leaf_points, summary);
    } else {
      const Summarizer::Child first = self(self, node.children);
      summarizer.of_parent(node, first, self(self, node.children + 1), summary);
    }
    return {node, summary};
  };
  summarize_subtree(summarize_subtree, 0);
}

Node join_nodes(const Node& first, const Node& second, std::uint64_t children) {
  Node parent{first.box,
              {first.points.begin, second.points.end},
              children,
              std::min(first.min_id, second.min_id)};
  parent.box.include(second.box);
  return parent;
}

MemoryTree::MemoryTree(std::span<const Point> points, const TreeShape& shape)
    : points_(points.size()),
      summary_bytes_(shape.summarizer ? shape.summarizer->summary_bytes() : 0) {
  std::vector<std::uint64_t> workspace(LocalTree::kWorkspaceWords * points.size());
  tree_.build(points, workspace, shape.leaf_points);
  tree_.arrange(points, 0, points_);
  if (shape.summarizer) tree_.summarize(points, *shape.summarizer);
}

void MemoryTree::read_nodes(std::uint64_t first, std::span<Node> nodes, std::byte* summaries) {
  std::ranges::copy(tree_.nodes().subspan(first, nodes.size()), nodes.begin());
  std::ranges::copy(
      tree_.summaries().subspan(first * summary_bytes_, nodes.size() * summary_bytes_), summaries);
}

std::span<const Point> MemoryTree::read_points(const Node& leaf) {
  return std::span(points_).subspan(leaf.points.begin, leaf.points.size());
}

}  // namespace epocharray::trees
