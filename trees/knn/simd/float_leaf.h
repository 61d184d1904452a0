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

  /// The first `count` points in the order of the widest axis of their `box`, so that each vector's
  /// worth is compact. Sets the place that each had here.
  FloatGroup sorted(std::size_t count, const FloatBox& box, std::uint8_t* places) const {
    const auto width = [&](int axis) { return box.high[axis] - box.low[axis]; };
    int axis = width(1) > width(0);
    axis = width(2) > width(axis) ? 2 : axis;
    Integers keys[kVectorsPerGroup], ranks[kVectorsPerGroup] = {};
    for (std::size_t i = 0; i < kVectorsPerGroup; ++i) {
      const Integers place = lane_numbers() + static_cast<int>(i * kWidth);
      const Integers depth = Integers(vector(position[axis], i) - box.low[axis]) & INT32_MAX;
      keys[i] =
          ((place < static_cast<int>(count) ? depth : INT32_MAX) & -int{kGroupPoints}) | place;
    }
    for (const Integers others : keys) {
      for (std::size_t lane = 0; lane < kWidth; ++lane) {
        for (std::size_t i = 0; i < kVectorsPerGroup; ++i) ranks[i] -= keys[i] > others[lane];
      }
    }
    FloatGroup result;
    for (std::size_t i = 0; i < kGroupPoints; ++i) {
      const int rank = ranks[i / kWidth][i % kWidth];
      for (int a = 0; a < 3; ++a) result.position[a][rank] = position[a][i];
      places[rank] = std::min(i, count - 1);
    }
    return result;
  }

  alignas(Floats) float position[3][kGroupPoints];

 private:
  [[gnu::always_inline]] void convert(auto point_of, const Position centre, double scale) {
#pragma GCC unroll 4
    for (std::size_t first = 0; first < kGroupPoints; first += kWidth) {
      const auto low = load_points([&](std::size_t i) { return point_of(first + i); });
      const auto high = load_points([&](std::size_t i) { return point_of(first + kLanes + i); });
#pragma GCC unroll 3
      for (int axis = 0; axis < 3; ++axis) {
        const Floats at = narrowed((low.position[axis] - centre[axis]) * scale,
                                   (high.position[axis] - centre[axis]) * scale);
        std::memcpy(&position[axis][first], &at, sizeof at);
      }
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
  [[gnu::always_inline]] FloatBox operator[](std::size_t group) const {
    const float* lane = rows_[0].low[0].lanes + group + group / kWidth * 5 * kWidth;
    return {{lane[0], lane[kWidth], lane[2 * kWidth]},
            {lane[3 * kWidth], lane[4 * kWidth], lane[5 * kWidth]}};
  }

  /// The groups whose squared gap from `box` is below their bound. `bounds(first)` returns the
  /// bounds of a vector's worth of groups, starting at group `first`.
  GroupSet near(const FloatBox& box, auto bounds) const {
    GroupSet chosen = 0;
    for (std::size_t first = 0; const Row& row : rows_) {
      chosen |= GroupSet{below(squared_gaps(row, box), bounds(first))} << first;
      first += kWidth;
    }
    return chosen & all();
  }

  /// About the `count` groups whose centres are nearest to the point.
  GroupSet nearest(const Triple& point, std::size_t count) const {
    if (count >= size_) return all();
    Integers keys[kMaxGroups / kWidth];  // Distances whose lowest bits are the group's number.
    for (int i = 0; const Row& row : rows_) {
      Floats sum = squared_gaps(row, {point, point}) * 16;
      for (int axis = 0; axis < 3; ++axis)
        sum = square_plus(row.low[axis].get() + row.high[axis].get() - 2 * point[axis], sum);
      const Integers groups = lane_numbers() + i * int{kWidth};
      keys[i++] = groups < static_cast<int>(size_) ? (Integers(sum) & -int{kMaxGroups}) | groups
                                                   : INT32_MAX;
    }
    GroupSet chosen = 0;
    for (int last = -1; count > 0; --count) {
      Integers least = Integers{} + INT32_MAX;
      for (const Integers key : std::span(keys, rows_.size()))
        least = key > last ? kLesser(key, least) : least;
      last = fold(least, kLesser);
      chosen |= GroupSet{1} << last % kMaxGroups;
    }
    return chosen;
  }

 private:
  struct Row {
    StoredFloats low[3], high[3];
  };

  static Floats squared_gaps(const Row& row, const FloatBox& box) {
    Floats sum{};
#pragma GCC unroll 3
    for (int axis = 0; axis < 3; ++axis) {
      const Floats gap =
          greater(row.low[axis].get() - box.high[axis], box.low[axis] - row.high[axis].get());
      sum = square_plus(greater(gap, Floats{}), sum);
    }
    return sum;
  }

  GroupSet all() const { return ~GroupSet{0} >> (64 - size_); }

  std::size_t size_ = 0;
  std::vector<Row> rows_;
};

/// The source leaves that a run has visited recently, and copies of the groups that it has used.
/// The copies let it measure a neighbour exactly after the traversal has left that leaf.
class SourceLeaves {
 public:
  /// Of a point's copy.
  using PointNumber = std::uint16_t;

  struct Leaf {
    FloatBoxes boxes;
    /// The spare places of the last are infinitely far away.
    std::vector<FloatGroup> groups;
    /// For each group, the number of its first point's copy, or kNoCopy.
    std::array<PointNumber, kMaxGroups> copies;
    std::optional<std::uint64_t> releases;  ///< How many had come before those copies.
  };

  void start(double scale) {
    scale_ = scale;
    leaves_.clear();
    used_copies_ = kept_copies_ = 0;
  }

  /// Valid until the next call.
  Leaf& get(const Source& source, std::span<const SourcePoint> points) {
    Leaf& found = leaves_.get(source.index, source.slot, [&](Leaf& leaf) {
      leaf.releases.reset();
      if (leaf.groups.size() < groups_for(points.size())) {
        leaf.groups = std::vector<FloatGroup>(groups_for(points.size()));
      }
      leaf.boxes.assign(points, source.node.box.centre(), scale_, leaf.groups.data());
      auto& last = leaf.groups[leaf.boxes.size() - 1].position[0];
      std::fill(last + (points.size() - 1) % kGroupPoints + 1, std::end(last), INFINITY);
    });
    if (std::exchange(found.releases, releases_) != releases_) found.copies.fill(kNoCopy);
    return found;
  }

  /// The number of the copy of the group's first point, or nothing if there is no more room.
  [[gnu::always_inline]] std::optional<PointNumber> copy(Leaf& leaf, std::size_t group,
                                                         std::span<const SourcePoint> points) {
    if (leaf.copies[group] == kNoCopy) [[unlikely]] {
      if (used_copies_ == kMostCopies) return std::nullopt;
      leaf.copies[group] = make_copy(points.subspan(group * kGroupPoints));
    }
    return leaf.copies[group];
  }
  /// Keeps all copies so far until the end of the run.
  void keep_copies() { kept_copies_ = used_copies_; }
  /// Says that no other copies are needed any more. Their memory is reused while it is still in
  /// the processor's cache.
  void release_copies() {
    if (used_copies_ - kept_copies_ < kWarmCopies) return;
    used_copies_ = kept_copies_;
    ++releases_;
  }
  /// A copy that this run has not made holds an arbitrary point.
  const PointHead* copy_of(PointNumber point) const { return &copies_[point]; }

 private:
  /// So many copies take 2 MiB. A batch whose leaves all wait for blocks needs half of that.
  static constexpr std::size_t kMostCopies = 1 << 16;
  /// Up to so many are kept for the next leaves.
  static constexpr std::size_t kWarmCopies = 4096;
  /// No group starts here.
  static constexpr PointNumber kNoCopy = 1;

  struct alignas(sizeof(PointHead)) Copy : PointHead {};

  [[gnu::noinline]] PointNumber make_copy(std::span<const SourcePoint> points) {
    PointHead* to = &copies_[used_copies_];
    for (const SourcePoint& point :
         points.first(std::min<std::size_t>(kGroupPoints, points.size())))
      std::memcpy(to++, &point, sizeof(PointHead));
    return std::exchange(used_copies_, used_copies_ + kGroupPoints);
  }

  double scale_ = 1;
  LeafCache<Leaf, 251> leaves_;
  const std::unique_ptr<Copy[]> copies_ = std::make_unique_for_overwrite<Copy[]>(kMostCopies);
  std::size_t used_copies_ = 0, kept_copies_ = 0;
  std::uint64_t releases_ = 0;
};

}  // namespace
}  // namespace epocharray::trees
