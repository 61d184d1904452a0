// A leaf's points and the boxes of its groups, in float32 and relative to the leaf's centre.
#pragma once

#include "trees/knn/simd/floats.h"
#include "trees/simd/points_in_lanes.h"

namespace epocharray::trees {
namespace {

// Lengths are scaled so that the source tree is about kTreeSize across. Then no squared distance
// overflows, and those that underflow are 30 orders of magnitude below the tree's size.
constexpr double kTreeSize = 0x1p50;
/// Leaves that are larger or farther apart than this are left to the exact search.
constexpr double kLongestLength = 0x1p56;
/// A test by dot products rounds by less than this share of the squares that go into it.
constexpr float kDotRounding = 0x1p-20f;

/// One bit for each group of a leaf.
using GroupSet = std::uint64_t;
constexpr std::size_t kMaxGroups = kMaxLeafPoints / kGroupPoints;
static_assert(kMaxGroups <= 64);

constexpr std::size_t groups_for(std::size_t points) {
  return (points + kGroupPoints - 1) / kGroupPoints;
}

using Triple = std::array<float, 3>;

inline Triple relative(const Position& position, const Position& origin, double scale) {
  const auto along = [&](int axis) { return float((position[axis] - origin[axis]) * scale); };
  return {along(0), along(1), along(2)};
}

struct FloatBox {
  Triple low, high;
};

constexpr std::size_t kVectorsPerGroup = kGroupPoints / kWidth;

/// The points of a group. If they are fewer, the last is repeated.
struct FloatGroup {
  template <class P>
  void assign(std::span<const P> points, const Position& centre, double scale) {
    const P* const first = points.data();
    if (points.size() >= kGroupPoints) {
      return convert([=](std::size_t i) { return first + i; }, centre, scale);
    }
    const std::size_t last = points.size() - 1;
    convert([=](std::size_t i) { return first + std::min(i, last); }, centre, scale);
    std::fill(half_square + points.size(), std::end(half_square), INFINITY);
  }

  static Floats vector(const float (&row)[kGroupPoints], std::size_t index) {
    Floats result;
    std::memcpy(&result, row + index * kWidth, sizeof result);
    return result;
  }

  /// The least or the greatest coordinate.
  float extreme(int axis, auto choose) const {
    Floats all = vector(position[axis], 0);
    for (std::size_t i = 1; i < kVectorsPerGroup; ++i) all = choose(all, vector(position[axis], i));
    return fold(all, choose);
  }

  alignas(Floats) float position[3][kGroupPoints];
  /// Slightly less than half of each squared distance from the centre. Infinite for a repetition.
  float half_square[kGroupPoints];

 private:
  [[gnu::always_inline]] void convert(auto point_of, const Position centre, double scale) {
#pragma GCC unroll 4
    for (std::size_t first = 0; first < kGroupPoints; first += kWidth) {
      const auto low = load_points([&](std::size_t i) { return point_of(first + i); });
      const auto high = load_points([&](std::size_t i) { return point_of(first + kLanes + i); });
      Floats square{};
#pragma GCC unroll 3
      for (int axis = 0; axis < 3; ++axis) {
        const Floats at = narrowed((low.position[axis] - centre[axis]) * scale,
                                   (high.position[axis] - centre[axis]) * scale);
        std::memcpy(&position[axis][first], &at, sizeof at);
        square = square_plus(at, square);
      }
      square *= (1 - kDotRounding) / 2;
      std::memcpy(&half_square[first], &square, sizeof square);
    }
  }
};

/// The boxes of a leaf's groups, side by side in the lanes of vectors.
class FloatBoxes {
 public:
  /// Also stores the converted points in `groups`.
  template <class P>
  void assign(std::span<const P> leaf, const Position& centre, double scale, FloatGroup* groups) {
    size_ = groups_for(leaf.size());
    rows_.resize((size_ + kWidth - 1) / kWidth);
    for (std::size_t group = 0; group < size_; ++group) {
      groups[group].assign(leaf.subspan(group * kGroupPoints), centre, scale);
      Row& row = rows_[group / kWidth];
#pragma GCC unroll 3
      for (int axis = 0; axis < 3; ++axis) {
        row.low[axis].lanes[group % kWidth] = groups[group].extreme(axis, kLesser);
        row.high[axis].lanes[group % kWidth] = groups[group].extreme(axis, kGreater);
      }
    }
  }

  std::size_t size() const { return size_; }
  FloatBox operator[](std::size_t group) const {
    const auto& [low, high] = rows_[group / kWidth];
    const std::size_t lane = group % kWidth;
    return {{low[0].lanes[lane], low[1].lanes[lane], low[2].lanes[lane]},
            {high[0].lanes[lane], high[1].lanes[lane], high[2].lanes[lane]}};
  }

  /// The groups whose squared gap from `box` is below their bound. `bounds(first)` returns the
  /// bounds of a vector's worth of groups, starting at group `first`.
  GroupSet near(const FloatBox& box, auto bounds) const {
    GroupSet chosen = 0;
    for (std::size_t first = 0; const Row& row : rows_) {
      Floats sum{};
#pragma GCC unroll 3
      for (int axis = 0; axis < 3; ++axis) {
        const Floats gap =
            greater(row.low[axis].get() - box.high[axis], box.low[axis] - row.high[axis].get());
        sum = square_plus(greater(gap, Floats{}), sum);
      }
      chosen |= GroupSet{below(sum, bounds(first))} << first;
      first += kWidth;
    }
    return chosen & ~GroupSet{0} >> (64 - size_);
  }

 private:
  struct Row {
    StoredFloats low[3], high[3];
  };

  std::size_t size_ = 0;
  std::vector<Row> rows_;
};

/// The source leaves that a run has visited recently, and copies of the groups that it has used.
/// The copies let it measure a neighbour exactly after the traversal has left that leaf.
class SourceLeaves {
 public:
  using GroupNumber = std::uint16_t;
  static constexpr GroupNumber kNoCopy = 0xffff;

  struct Leaf {
    FloatBoxes boxes;
    std::vector<FloatGroup> groups;
    /// For each group, the number of its copy, or kNoCopy.
    std::array<GroupNumber, kMaxGroups> copies;
  };

  void start(double scale) {
    scale_ = scale;
    leaves_.clear();
    used_copies_ = 0;
  }

  /// Valid until the next call.
  Leaf& get(const Source& source, std::span<const SourcePoint> points) {
    return leaves_.get(source.index, source.slot, [&](Leaf& leaf) {
      leaf.copies.fill(kNoCopy);
      if (leaf.groups.size() < groups_for(points.size())) {
        leaf.groups = std::vector<FloatGroup>(groups_for(points.size()));
      }
      leaf.boxes.assign(points, source.node.box.centre(), scale_, leaf.groups.data());
    });
  }

  /// Returns kNoCopy if there is no more room.
  GroupNumber copy(Leaf& leaf, std::size_t group, std::span<const SourcePoint> points) {
    if (leaf.copies[group] != kNoCopy || used_copies_ == kMostCopies) return leaf.copies[group];
    const std::span rest = points.subspan(group * kGroupPoints);
    PointHead* to = copies_[used_copies_].points;
    for (const SourcePoint& point : rest.first(std::min<std::size_t>(kGroupPoints, rest.size()))) {
      std::memcpy(to++, &point, sizeof(PointHead));
    }
    return leaf.copies[group] = used_copies_++;
  }
  /// A copy that this run has not made holds arbitrary points.
  const PointHead* points_of(GroupNumber copy) const { return copies_[copy].points; }

 private:
  /// So many copies take 2 MiB. A batch of the main job needs about half of that.
  static constexpr std::size_t kMostCopies = 4096;

  struct alignas(64) Copy {
    PointHead points[kGroupPoints];
  };

  double scale_ = 1;
  LeafCache<Leaf, 127> leaves_;
  const std::unique_ptr<Copy[]> copies_ = std::make_unique_for_overwrite<Copy[]>(kMostCopies);
  std::size_t used_copies_ = 0;
};

}  // namespace
}  // namespace epocharray::trees
