#include "trees/memory/local_tree.h"

#include <bit>
#include <cmath>
#include <cstring>
#include <numeric>
#include <optional>

#include "base/check.h"
#include "trees/memory/leaf_order.h"

namespace epocharray::trees {
namespace {

constexpr int kAxisBits = 10;
constexpr std::uint32_t kCellsPerAxis = 1u << kAxisBits;
constexpr std::size_t kPrefetchAhead = 32;
constexpr std::size_t kFarAhead = 64;  // In loops that do next to nothing with each point.
constexpr std::uint64_t kCentreSamples = 4;
constexpr std::uint64_t kBoxSamples = 16;
constexpr std::uint64_t kCellPoints = 4096;
static_assert(kCellPoints >= kMaxLeafPoints);

/// For each number, its bits with two zero bits between each two of them, as Morton keys need.
constexpr auto kSpread = [] {
  std::array<std::uint32_t, kCellsPerAxis> table{};
  for (std::uint32_t value = 0; value < kCellsPerAxis; ++value) {
    for (int bit = 0; bit < kAxisBits; ++bit) table[value] |= (value >> bit & 1) << (3 * bit);
  }
  return table;
}();

/// Morton keys in a box. Each bit of a key halves the widest axis that is left. For that, each axis
/// has its own scale, which gives it a power of two of cells. A common scale would leave slivers
/// along the far faces.
class Grid {
 public:
  static bool can_divide(const Box& box) {
    return kCellsPerAxis / box.width(box.widest_axis()) < kInfinity;
  }

  explicit Grid(const Box& box) {
    const double widest = box.width(box.widest_axis());
    for (int index = 0; Axis & axis : axes_) {
      const double width = box.width(index), cells = std::ceil(width / widest * kCellsPerAxis);
      axis = {index, box.low[index]};
      if (cells > 1) axis.scale = (std::bit_ceil(unsigned(cells)) - 0.001) / width;
      if (axis.scale == kInfinity) axis.scale = 0;
      ++index;
    }
    std::ranges::sort(axes_, {},
                      [](const Axis& axis) { return std::pair(-axis.scale, axis.index); });
  }

  std::uint64_t key(const Position& position) const {
    const auto bits = [&](const Axis& axis) {
      return kSpread[static_cast<std::int64_t>((position[axis.index] - axis.low) * axis.scale)];
    };
    return bits(axes_[0]) + 2 * bits(axes_[1]) + 4 * bits(axes_[2]);
  }

 private:
  struct Axis {
    int index = 0;
    double low = 0, scale = 0;
  };

  std::array<Axis, 3> axes_;  // The last has the longest cells, and the highest bit of three.
};

/// A Box that grows in registers: (x, y) and (y, z), each in one load.
class TightBox {
 public:
  void include(const Position& position) {
    for (int i = 0; i < 2; ++i) {
      const Pair at{position[i], position[i + 1]};
      low_[i] = at < low_[i] ? at : low_[i];
      high_[i] = at > high_[i] ? at : high_[i];
    }
  }
  Box result() const {
    return {{low_[0][0], low_[0][1], low_[1][1]}, {high_[0][0], high_[0][1], high_[1][1]}};
  }

 private:
  using Pair = double __attribute__((vector_size(16)));
  Pair low_[2] = {{kInfinity, kInfinity}, {kInfinity, kInfinity}};
  Pair high_[2] = {-low_[0], -low_[0]};
};

std::uint32_t key_of(std::uint64_t entry) { return entry >> 32; }
std::uint32_t index_of(std::uint64_t entry) { return static_cast<std::uint32_t>(entry); }

/// One step of a radix sort, for entries whose keys differ only in their lowest `bits`. It sorts
/// them by the highest of those bits, and takes about as many bits as leave a leaf's worth of
/// entries with each value. Returns the number of bits that remain unsorted.
int sort_by_next_bits(std::span<std::uint64_t> entries, int bits, std::span<std::uint64_t> scratch,
                      std::vector<std::uint32_t>& next) {
  const int left = std::max(0, bits - std::clamp<int>(std::bit_width(entries.size()) - 3, 3, 15));
  const std::uint32_t mask = (1u << (bits - left)) - 1;
  const auto digit = [=](std::uint64_t entry) { return entry >> (32 + left) & mask; };
  next.assign(mask + 1, 0);
  for (const std::uint64_t entry : entries) ++next[digit(entry)];
  std::exclusive_scan(next.begin(), next.end(), next.begin(), 0u);
  for (const std::uint64_t entry : entries) scratch[next[digit(entry)]++] = entry;
  std::ranges::copy(scratch.first(entries.size()), entries.begin());
  return left;
}

}  // namespace

/// Cuts where the highest bit of a Morton key changes, and sorts by no more of its 30 bits than
/// that needs. Points that share a key get new keys from their own box, so no range of scales
/// exhausts the bits.
///
/// A leaf's points are fetched from memory once: while they are in the processor's cache, they are
/// ordered, summarized and handed on.
class LocalTree::Builder {
 public:
  Builder(LocalTree& tree, std::span<const Point> points, std::span<std::uint64_t> workspace,
          const TreeShape& shape, const LeafSink& sink, std::uint32_t min_leaf_points)
      : nodes_(tree.nodes_),
        summaries_(tree.summaries_),
        points_(points),
        order_(workspace.first(points.size())),
        scratch_(workspace.subspan(points.size())),
        shape_(shape),
        sink_(sink),
        min_leaf_points_(min_leaf_points),
        summary_bytes_(shape.summary_bytes()),
        gathered_(shape.leaf_points),
        ordered_(shape.leaf_points) {}

  void run(const CellSink& cell_sink) {
    std::iota(order_.begin(), order_.end(), std::uint64_t{0});
    nodes_.clear();
    summaries_.clear();
    add_nodes(1);
    if (points_.empty()) return;
    behind_ = points_.front().position;
    std::vector<Subtree> cells;
    std::vector<std::uint64_t> parents;
    cut_into_cells({.range = {0, points_.size()}}, cells, parents);
    if (cell_sink) cell_sink(describe(cells));
    behind_ = points_.front().position;
    for (const Subtree& cell : cells) make_subtree(cell);
    for (const std::uint64_t parent : parents) join_children(parent);
  }

 private:
  struct Half {
    Range range;
    Position centre{};  // Roughly.
  };
  /// A subtree that is yet to be made.
  struct Subtree {
    std::uint64_t index = 0;
    Range range;  ///< Of `order_`. Sorted by key, except for the lowest `unsorted_bits`.
    int unsorted_bits = 0;
    /// About where the leaves after this subtree lie, if any do.
    std::optional<Position> ahead = {};
  };

  /// Returns the index of the first.
  std::uint64_t add_nodes(std::size_t count) {
    nodes_.resize(nodes_.size() + count);
    summaries_.resize(nodes_.size() * summary_bytes_);
    return nodes_.size() - count;
  }
  std::byte* summary(std::uint64_t index) { return &summaries_[index * summary_bytes_]; }

  /// Each of the `parents` comes after its children.
  void cut_into_cells(const Subtree& subtree, std::vector<Subtree>& cells,
                      std::vector<std::uint64_t>& parents) {
    if (subtree.range.size() <= kCellPoints) {
      behind_ = half(subtree.range).centre;
      return cells.push_back(subtree);
    }
    for (const Subtree& child : split(subtree)) cut_into_cells(child, cells, parents);
    parents.push_back(subtree.index);
  }

  std::vector<Cell> describe(std::span<const Subtree> subtrees) const {
    std::vector<Cell> cells;
    std::uint64_t first = 0;
    for (const Subtree& subtree : subtrees) {
      const Range range = subtree.range;
      Cell& cell = cells.emplace_back(Range{first, first + range.size()});
      for (std::uint64_t i = 0; i < kBoxSamples; ++i) {
        const std::uint64_t place = range.begin + range.size() * i / kBoxSamples;
        cell.box.include(points_[index_of(order_[place])].position);
      }
      first = cell.points.end;
    }
    return cells;
  }

  void make_subtree(const Subtree& subtree) {
    if (subtree.range.size() <= shape_.leaf_points) return make_leaf(subtree.index, subtree.range);
    for (const Subtree& child : split(subtree)) make_subtree(child);
    join_children(subtree.index);
  }

  /// Adds the subtree's two children to the nodes, and returns them.
  std::array<Subtree, 2> split(const Subtree& subtree) {
    const Range range = subtree.range;
    const auto entries = order_.subspan(range.begin, range.size());
    int unsorted_bits = subtree.unsorted_bits;
    while ((key_of(entries.front()) ^ key_of(entries.back())) >> unsorted_bits == 0) {
      unsorted_bits = unsorted_bits == 0
                          ? assign_keys(entries)
                          : sort_by_next_bits(entries, unsorted_bits, scratch_, counts_);
    }
    const std::uint64_t middle =
        range.begin +
        std::clamp<std::size_t>(cut(entries), min_leaf_points_, entries.size() - min_leaf_points_);
    const std::uint64_t first = add_nodes(2);
    nodes_[subtree.index].children = first;
    const auto [earlier, later] =
        order_halves(half({range.begin, middle}), half({middle, range.end}), subtree.ahead);
    return {Subtree{first, earlier.range, unsorted_bits, later.centre},
            Subtree{first + 1, later.range, unsorted_bits, subtree.ahead}};
  }

  void join_children(std::uint64_t index) {
    const std::uint64_t first = nodes_[index].children, second = first + 1;
    nodes_[index] = join_nodes(nodes_[first], nodes_[second], first);
    if (shape_.summarizer == nullptr) return;
    shape_.summarizer->of_parent(nodes_[index], {nodes_[first], summary(first)},
                                 {nodes_[second], summary(second)}, summary(index));
  }

  Half half(Range range) const {
    Half half{range};
    for (std::uint64_t i = 0; i < kCentreSamples; ++i) {
      const std::uint64_t place = range.begin + range.size() * (2 * i + 1) / (2 * kCentreSamples);
      const Position& position = points_[index_of(order_[place])].position;
      for (int axis = 0; axis < 3; ++axis) half.centre[axis] += position[axis] / kCentreSamples;
    }
    return half;
  }

  /// Orders two halves so that the path through the leaves makes the shorter jumps. Plain Morton
  /// order jumps across the box at every level, and a block that holds such a jump is read by the
  /// neighbours of both its ends.
  std::pair<Half, Half> order_halves(const Half& a, const Half& b,
                                     const std::optional<Position>& ahead) const {
    const auto jumps = [&](const Half& earlier, const Half& later) {
      return std::sqrt(squared_distance(behind_, earlier.centre)) +
             (ahead ? std::sqrt(squared_distance(later.centre, *ahead)) : 0);
    };
    return jumps(b, a) < jumps(a, b) ? std::pair(b, a) : std::pair(a, b);
  }

  void make_leaf(std::uint64_t index, Range range) {
    Node node{.points = {placed_, placed_ + range.size()}};
    placed_ = node.points.end;
    TightBox box;
    std::uint64_t min_id = node.min_id;
    Point* gathered = gathered_.data();
    const Point* const points = points_.data();
    const std::span<const std::uint64_t> order = order_;
    for (std::uint64_t place = range.begin; place < range.end; ++place) {
      __builtin_prefetch(
          &points[index_of(order[std::min(place + kPrefetchAhead, order.size() - 1)])]);
      const Point& point = points[index_of(order[place])];
      box.include(point.position);
      min_id = std::min(min_id, point.id);
      *gathered++ = point;
    }
    node.box = box.result();
    node.min_id = min_id;
    const auto ordered = std::span(ordered_).first(range.size());
    order_leaf(std::span(gathered_).first(range.size()), node.box, ordered);
    nodes_[index] = node;
    behind_ = node.box.centre();
    if (shape_.summarizer) shape_.summarizer->of_leaf(node, ordered, summary(index));
    sink_(ordered);
  }

  static std::size_t cut(std::span<const std::uint64_t> entries) {
    const std::uint32_t bit = std::bit_floor(key_of(entries.front()) ^ key_of(entries.back()));
    return std::ranges::partition_point(
               entries, [bit](std::uint64_t entry) { return (key_of(entry) & bit) == 0; }) -
           entries.begin();
  }

  Box box_around(std::span<const std::uint64_t> entries) const {
    TightBox box;
    for (std::size_t i = 0; i < entries.size(); ++i) {
      __builtin_prefetch(&points_[index_of(entries[std::min(i + kFarAhead, entries.size() - 1)])]);
      box.include(points_[index_of(entries[i])].position);
    }
    return box.result();
  }

  /// Gives the entries new keys, of which at least two differ. Returns the number of low bits by
  /// which the entries are not yet sorted.
  int assign_keys(std::span<std::uint64_t> entries) {
    const Box box = box_around(entries);
    if (!Grid::can_divide(box)) {
      assign_keys_by_id(entries);
      return 0;
    }
    const Grid grid(box);
    // Backwards: the last points are still cached.
    for (std::size_t i = entries.size(); i-- > 0;) {
      __builtin_prefetch(&points_[index_of(entries[i - std::min(i, kFarAhead)])]);
      entries[i] = grid.key(points_[index_of(entries[i])].position) << 32 | index_of(entries[i]);
    }
    return 3 * kAxisBits;
  }

  void assign_keys_by_id(std::span<std::uint64_t> entries) const {
    std::ranges::sort(entries, {},
                      [&](std::uint64_t entry) { return points_[index_of(entry)].id; });
    for (std::uint64_t rank = 0; rank < entries.size(); ++rank) {
      entries[rank] = rank << 32 | index_of(entries[rank]);
    }
  }

  std::vector<Node>& nodes_;
  std::vector<std::byte>& summaries_;
  const std::span<const Point> points_;
  // Each entry has a cell's key in its high half, and a point's index in the low one.
  const std::span<std::uint64_t> order_;
  const std::span<std::uint64_t> scratch_;
  const TreeShape& shape_;
  const LeafSink& sink_;
  const std::uint32_t min_leaf_points_;
  const std::size_t summary_bytes_;
  std::vector<std::uint32_t> counts_;
  std::vector<Point> gathered_;
  std::vector<Point> ordered_;
  std::uint64_t placed_ = 0;  // The points of the leaves so far.
  Position behind_{};         // The centre of the latest leaf.
};

void LocalTree::build(std::span<const Point> points, std::span<std::uint64_t> workspace,
                      const TreeShape& shape, const LeafSink& sink, std::uint32_t min_leaf_points,
                      const CellSink& cell_sink) {
  EA_CHECK(points.size() <= std::numeric_limits<std::uint32_t>::max());
  EA_CHECK(workspace.size() >= kWorkspaceWords * points.size());
  EA_CHECK(shape.leaf_points <= kMaxLeafPoints);
  EA_CHECK(min_leaf_points >= 1 && 2 * min_leaf_points <= shape.leaf_points + 1);
  Builder(*this, points, workspace, shape, sink, min_leaf_points).run(cell_sink);
}

Node join_nodes(const Node& first, const Node& second, std::uint64_t children) {
  Node parent{first.box,
              {first.points.begin, second.points.end},
              children,
              std::min(first.min_id, second.min_id)};
  parent.box.include(second.box);
  return parent;
}

}  // namespace epocharray::trees
