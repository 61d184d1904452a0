// A leaf's points and the boxes of its groups, in float32 and relative to the leaf's centre.
#pragma once

#include "trees/knn/simd/floats.h"

namespace epocharray::trees {
namespace {

// Lengths are scaled so that the source tree is about kTreeSize across. Then no squared distance
// overflows, and those that underflow are 30 orders of magnitude below the tree's size.
constexpr double kTreeSize = 0x1p50;
/// Leaves that are larger or farther apart than this are left to the exact search.
constexpr double kLongestLength = 0x1p56;
/// Fills up a leaf's last group. Its distance from anything is beyond every bound.
constexpr Triple kNowhere{0x1p62f};

/// One bit for each group of a leaf.
using GroupSet = std::uint64_t;
constexpr std::size_t kMaxGroups = kMaxLeafPoints / kGroupPoints;
static_assert(kMaxGroups <= 64);

constexpr std::size_t groups_for(std::size_t points) {
  return (points + kGroupPoints - 1) / kGroupPoints;
}

inline Triple relative(double x, double y, double z, const Position& origin, double scale) {
  using Doubles = double __attribute__((vector_size(32)));
  const Doubles from{origin[0], origin[1], origin[2]};
  return __builtin_convertvector((Doubles{x, y, z} - from) * scale, Triple);
}

inline Triple relative(const Position& position, const Position& origin, double scale) {
  return relative(position[0], position[1], position[2], origin, scale);
}

struct FloatBox {
  Triple low, high;
};

/// From a vector's worth of boxes to one box.
inline Floats squared_gaps(const Floats (&low)[3], const Floats (&high)[3], const FloatBox& box) {
  Floats sum{};
#pragma GCC unroll 3
  for (int axis = 0; axis < 3; ++axis) {
    const Floats gap = kGreater(low[axis] - box.high[axis], box.low[axis] - high[axis]);
    sum = square_plus(at_least_zero(gap), sum);
  }
  return sum;
}

/// The boxes of a leaf's groups.
class FloatBoxes {
 public:
  /// Also stores the converted points in `positions`.
  template <class P>
  void assign(std::span<const P> leaf, const Position centre, double scale, Triple* positions) {
    boxes_.resize(groups_for(leaf.size()));
    rows_.resize((size() + kWidth - 1) / kWidth);
    for (std::size_t group = 0, i = 0; group < size(); ++group) {
      FloatBox box{Triple{} + INFINITY, Triple{} - INFINITY};
      for (const std::size_t end = std::min<std::size_t>(i + kGroupPoints, leaf.size()); i < end;) {
        const P& point = leaf[i];
        const Triple at =
            relative(point.position[0], point.position[1], point.position[2], centre, scale);
        box = {kLesser(box.low, at), kGreater(box.high, at)};
        positions[i++] = at;
      }
      set(group, box);
    }
  }

  std::size_t size() const { return boxes_.size(); }
  const FloatBox& operator[](std::size_t group) const { return boxes_[group]; }

  /// The groups whose squared gap from `box` is below their bound. `bounds(first)` returns the
  /// bounds of a vector's worth of groups, starting at group `first`.
  GroupSet near(const FloatBox& box, auto bounds) const {
    GroupSet chosen = 0;
    for (std::size_t first = 0; const Row& row : rows_) {
      chosen |= GroupSet{below(squared_gaps(row.low, row.high, box), bounds(first))} << first;
      first += kWidth;
    }
    return chosen & ~GroupSet{0} >> (64 - size());
  }

 private:
  struct Row {
    Floats low[3], high[3];
  };

  void set(std::size_t group, const FloatBox& box) {
    boxes_[group] = box;
    Row& row = rows_[group / kWidth];
#pragma GCC unroll 3
    for (int axis = 0; axis < 3; ++axis) {
      row.low[axis][group % kWidth] = box.low[axis];
      row.high[axis][group % kWidth] = box.high[axis];
    }
  }

  std::vector<FloatBox> boxes_;
  std::vector<Row> rows_;  // The same, side by side in the lanes of vectors.
};

/// The source leaves that a run has visited recently, and copies of the groups that it has used.
/// The copies let it measure a neighbour exactly after the traversal has left that leaf.
class SourceLeaves {
 public:
  using GroupNumber = std::uint16_t;
  static constexpr GroupNumber kNoCopy = 0xffff;

  struct Leaf {
    FloatBoxes boxes;
    std::vector<Triple> positions;    ///< In whole groups.
    std::vector<GroupNumber> copies;  ///< For each group, the number of its copy, or kNoCopy.
  };

  void start(double scale) {
    scale_ = scale;
    leaves_.clear();
    copies_.clear();
    copies_.reserve(kMostCopies * kGroupPoints);
  }

  /// Valid until the next call.
  Leaf& get(const Source& source, std::span<const SourcePoint> points) {
    return leaves_.get(source.index, source.slot, [&](Leaf& leaf) {
      leaf.copies.assign(groups_for(points.size()), kNoCopy);
      leaf.positions.resize(leaf.copies.size() * kGroupPoints);
      std::fill(leaf.positions.end() - kGroupPoints, leaf.positions.end(), kNowhere);
      leaf.boxes.assign(points, source.node.box.centre(), scale_, leaf.positions.data());
    });
  }

  /// Returns kNoCopy if there is no more room.
  GroupNumber copy(Leaf& leaf, std::size_t group, std::span<const SourcePoint> points) {
    const std::size_t number = copies_.size() / kGroupPoints;
    if (leaf.copies[group] != kNoCopy || number == kMostCopies) return leaf.copies[group];
    const std::span rest = points.subspan(group * kGroupPoints);
    copies_.insert(copies_.end(), rest.begin(),
                   rest.begin() + std::min<std::size_t>(kGroupPoints, rest.size()));
    copies_.resize((number + 1) * kGroupPoints);
    return leaf.copies[group] = number;
  }
  const SourcePoint& point(GroupNumber copy, std::size_t place) const {
    return copies_[copy * kGroupPoints + place];
  }

 private:
  /// So many copies take 2.3 MiB. A batch of the main job needs less than half of that.
  static constexpr std::size_t kMostCopies = 4096;

  double scale_ = 1;
  LeafCache<Leaf, 127> leaves_;
  std::vector<SourcePoint> copies_;
};

}  // namespace
}  // namespace epocharray::trees
