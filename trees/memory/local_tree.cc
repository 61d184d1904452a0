#include "trees/memory/local_tree.h"

#include <bit>
#include <cmath>
#include <deque>
#include <numeric>
#include <optional>

#include "base/check.h"
#include "trees/memory/key_partition.h"
#include "trees/memory/leaf_order.h"
#include "trees/memory/morton_grid.h"

namespace epocharray::trees {
namespace {

constexpr std::size_t kCellBoxSamples = 32;
constexpr std::uint64_t kCellPoints = 4096;
static_assert(kCellPoints >= kMaxLeafPoints);
/// A grid is laid over the box of a sample, which saves a pass over the points. It is laid again if
/// their true box turns out wider on some axis, by more than this share of its widest side.
constexpr std::size_t kGridSamples = 2048;
constexpr double kMostOverhang = 0.1;

/// How many of the keys' lowest bits it takes to include all in which they differ. That is known to
/// be at most `most`, and the first few keys usually show that it is no less.
int count_differing_bits(std::span<const std::uint32_t> keys, int most) {
  constexpr std::size_t kAtOnce = 16;
  std::uint32_t differing = 0;
  for (auto left = keys; !left.empty() && differing < (1u << most) / 2;) {
    const std::size_t count = std::min(kAtOnce, left.size());
    for (const std::uint32_t key : left.first(count)) differing |= key ^ keys[0];
    left = left.subspan(count);
  }
  return std::bit_width(differing);
}

/// Reorders `count` rows so that the `wanted` lowest keys come first. The keys differ only in their
/// lowest `bits`.
void select_lowest(KeyColumns rows, std::size_t count, std::size_t wanted, int bits) {
  for (Range open{0, count}; bits-- > 0;) {
    const std::size_t middle =
        open.begin + partition_by_bit(rows.from(open.begin), open.size(), bits);
    (middle <= wanted ? open.begin : open.end) = middle;
  }
}

KeyColumns columns_in(std::span<std::uint64_t> workspace, std::size_t rows) {
  auto* const words = new (workspace.data()) std::uint32_t[2 * rows];
  return {words, words + rows};
}

}  // namespace

/// Cuts where the highest bit of a Morton key changes, and sorts by no more of its bits than that
/// needs. Points that share a key get new keys from their own box, so no range of scales exhausts
/// the bits.
///
/// A point is fetched from memory twice: for its key, and for its leaf. While a leaf's points are
/// in the processor's cache, they are ordered, summarized and handed on.
class LocalTree::Builder {
 public:
  /// There must be at least one point.
  Builder(LocalTree& tree, std::span<const Point> points, std::span<std::uint64_t> workspace,
          const TreeShape& shape, const LeafSink& sink, std::uint32_t min_leaf_points)
      : nodes_(tree.nodes_),
        summaries_(tree.summaries_),
        points_(points),
        columns_(columns_in(workspace, points.size())),
        shape_(shape),
        sink_(sink),
        min_leaf_points_(min_leaf_points),
        summary_bytes_(shape.summary_bytes()),
        ordered_(shape.leaf_points) {}

  void run(const CellSink& cell_sink) {
    std::iota(columns_.indices, columns_.indices + points_.size(), 0u);
    behind_ = points_.front().position;
    Cuts cells, leaves;
    cut({.range = {0, points_.size()}}, kCellPoints, cells);
    if (cell_sink) cell_sink(describe(cells.subtrees));
    behind_ = points_.front().position;
    cut(cells.subtrees[0], shape_.leaf_points, leaves);
    // Cutting stays a cell ahead, so that the last leaf of a cell knows which points come next.
    for (std::size_t next = 1; !leaves.subtrees.empty(); ++next) {
      Cuts later;
      if (next < cells.subtrees.size()) cut(cells.subtrees[next], shape_.leaf_points, later);
      make_leaves(leaves, later);
      leaves = std::move(later);
    }
    for (const std::uint64_t parent : cells.parents) join_children(parent);
  }

 private:
  /// A subtree that is yet to be made.
  struct Subtree {
    std::uint64_t index = 0;
    Range range;            ///< Its rows of the columns.
    int unsorted_bits = 0;  ///< Its keys differ only in so many of their lowest bits.
    const MortonGrid* grid = nullptr;
    Position centre{};  ///< Of its part of the grid.
    /// About where the leaves after this subtree lie, if any do.
    std::optional<Position> ahead = {};
  };
  struct Cuts {
    std::vector<Subtree> subtrees;       ///< In the tree's order.
    std::vector<std::uint64_t> parents;  ///< The nodes above them. Each comes after its children.
  };

  KeyColumns rows_of(const Subtree& subtree) const { return columns_.from(subtree.range.begin); }
  std::span<std::uint32_t> keys_of(const Subtree& subtree) const {
    return {rows_of(subtree).keys, subtree.range.size()};
  }
  std::span<std::uint32_t> indices_of(const Subtree& subtree) const {
    return {rows_of(subtree).indices, subtree.range.size()};
  }
  std::byte* summary(std::uint64_t index) { return &summaries_[index * summary_bytes_]; }

  void cut(const Subtree& subtree, std::uint64_t most_points, Cuts& cuts) {
    if (subtree.range.size() <= most_points) {
      behind_ = subtree.centre;
      return cuts.subtrees.push_back(subtree);
    }
    for (const Subtree& child : add_children(subtree)) cut(child, most_points, cuts);
    cuts.parents.push_back(subtree.index);
  }

  std::array<Subtree, 2> add_children(const Subtree& parent) {
    std::array<Subtree, 2> children = split(parent);
    auto& [earlier, later] = children;
    if (jumps(later, earlier, parent.ahead) < jumps(earlier, later, parent.ahead)) {
      std::swap(earlier, later);
    }
    earlier.ahead = later.centre;
    earlier.index = nodes_[parent.index].children = nodes_.size();
    later.index = earlier.index + 1;
    nodes_.resize(nodes_.size() + 2);
    summaries_.resize(nodes_.size() * summary_bytes_);
    return children;
  }

  /// Two children are ordered so that the path through the leaves makes the shorter jumps. Plain
  /// Morton order jumps across the box at every level, and a block that holds such a jump is read
  /// by the neighbours of both its ends.
  double jumps(const Subtree& first, const Subtree& second,
               const std::optional<Position>& ahead) const {
    return std::sqrt(squared_distance(behind_, first.centre)) +
           (ahead ? std::sqrt(squared_distance(second.centre, *ahead)) : 0);
  }

  /// Reorders the rows, so that the half with the lower keys comes first.
  std::array<Subtree, 2> split(Subtree whole) {
    int bits = count_differing_bits(keys_of(whole), whole.unsorted_bits);
    if (bits == 0) {
      whole.grid = &grids_.emplace_back(assign_keys(indices_of(whole), keys_of(whole)));
      bits = count_differing_bits(keys_of(whole), MortonGrid::kKeyBits);
      EA_CHECK(bits > 0);
    }
    const std::size_t count = whole.range.size();
    const std::size_t low = partition_by_bit(rows_of(whole), count, bits - 1);
    const auto taken = std::clamp<std::size_t>(low, min_leaf_points_, count - min_leaf_points_);
    if (taken != low) select_lowest(rows_of(whole), count, taken, bits);
    whole.unsorted_bits = taken == low ? bits - 1 : bits;

    std::array halves{whole, whole};
    halves[0].range.end = halves[1].range.begin = whole.range.begin + taken;
    for (Subtree& half : halves) half.centre = whole.grid->centre(keys_of(half)[0], bits - 1);
    return halves;
  }

  /// Gives the points new keys, of which at least two differ.
  MortonGrid assign_keys(std::span<std::uint32_t> indices, std::span<std::uint32_t> keys) const {
    const Box guess = box_of_sample(indices, kGridSamples);
    const Box box = MortonGrid(guess).assign_keys(points_.data(), indices, keys.data());
    const auto is_near = [&](int axis) {
      return box.width(axis) - guess.width(axis) <= kMostOverhang * box.width(box.widest_axis());
    };
    if (MortonGrid::can_divide(guess) && is_near(0) && is_near(1) && is_near(2)) {
      return MortonGrid(guess);
    }
    if (MortonGrid::can_divide(box)) {
      MortonGrid(box).assign_keys(points_.data(), indices, keys.data());
    } else {
      std::ranges::sort(indices, {}, [&](std::uint32_t index) { return points_[index].id; });
      std::iota(keys.begin(), keys.end(), 0u);
    }
    return MortonGrid(box);
  }

  Box box_of_sample(std::span<const std::uint32_t> indices, std::size_t least_samples) const {
    const std::size_t stride = std::max<std::size_t>(1, indices.size() / least_samples);
    Box box;
    for (std::size_t i = 0; i < indices.size(); i += stride)
      box.include(points_[indices[i]].position);
    return box;
  }

  std::vector<Cell> describe(std::span<const Subtree> subtrees) const {
    std::vector<Cell> cells;
    for (std::uint64_t first = 0; const Subtree& subtree : subtrees) {
      cells.push_back({{first, first + subtree.range.size()},
                       box_of_sample(indices_of(subtree), kCellBoxSamples)});
      first += subtree.range.size();
    }
    return cells;
  }

  void make_leaves(const Cuts& leaves, const Cuts& later) {
    for (std::span<const Subtree> left = leaves.subtrees; !left.empty(); left = left.subspan(1)) {
      const auto next = left.size() > 1 ? left.subspan(1) : std::span(later.subtrees);
      ScatteredLeaf leaf{points_.data(), indices_of(left[0])};
      if (!next.empty()) leaf.upcoming = indices_of(next[0]);
      make_leaf(left[0].index, leaf);
    }
    for (const std::uint64_t parent : leaves.parents) join_children(parent);
  }

  void make_leaf(std::uint64_t index, const ScatteredLeaf& leaf) {
    const auto ordered = std::span(ordered_).first(leaf.indices.size());
    Node& node = nodes_[index] = order_leaf(leaf, ordered.data());
    node.points = {placed_, placed_ + ordered.size()};
    placed_ = node.points.end;
    if (shape_.summarizer) shape_.summarizer->of_leaf(node, ordered, summary(index));
    sink_(ordered);
  }

  void join_children(std::uint64_t index) {
    const std::uint64_t first = nodes_[index].children, second = first + 1;
    nodes_[index] = join_nodes(nodes_[first], nodes_[second], first);
    if (shape_.summarizer == nullptr) return;
    shape_.summarizer->of_parent(nodes_[index], {nodes_[first], summary(first)},
                                 {nodes_[second], summary(second)}, summary(index));
  }

  std::vector<Node>& nodes_;
  std::vector<std::byte>& summaries_;
  const std::span<const Point> points_;
  const KeyColumns columns_;
  const TreeShape& shape_;
  const LeafSink& sink_;
  const std::uint32_t min_leaf_points_;
  const std::size_t summary_bytes_;
  std::deque<MortonGrid> grids_;
  std::vector<Point> ordered_;
  std::uint64_t placed_ = 0;  // The points of the leaves so far.
  Position behind_{};         // The centre of the latest subtree that was cut off.
};

void LocalTree::build(std::span<const Point> points, std::span<std::uint64_t> workspace,
                      const TreeShape& shape, const LeafSink& sink, std::uint32_t min_leaf_points,
                      const CellSink& cell_sink) {
  EA_CHECK(points.size() <= std::size_t{1} << MortonGrid::kKeyBits);
  EA_CHECK(workspace.size() >= kWorkspaceWords * points.size());
  EA_CHECK(shape.leaf_points <= kMaxLeafPoints);
  EA_CHECK(min_leaf_points >= 1 && 2 * min_leaf_points <= shape.leaf_points + 1);
  nodes_.assign(1, {});
  summaries_.assign(shape.summary_bytes(), {});
  if (points.empty()) return;
  const std::size_t likely_nodes = 4 * points.size() / shape.leaf_points;
  nodes_.reserve(likely_nodes);
  summaries_.reserve(likely_nodes * shape.summary_bytes());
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
