// The boxes of the groups of a leaf, which the tree does not store.
//
// Compiled once for each instruction set, as reals.h is.
#pragma once

#include "trees/simd/metric.h"

namespace epocharray::trees {
namespace {

constexpr std::size_t kMaxGroups = kMaxLeafPoints / kGroupPoints;
/// One bit for each group of a leaf.
using GroupSet = std::uint64_t;
static_assert(kMaxGroups <= 64);

template <class P>
std::span<const P> group_of(std::span<const P> leaf, std::size_t group) {
  const std::size_t first = group * kGroupPoints;
  return leaf.subspan(first, std::min<std::size_t>(kGroupPoints, leaf.size() - first));
}

/// The boxes of a leaf's groups, side by side in the lanes of vectors.
class GroupBoxes {
 public:
  template <class P>
  void assign(std::span<const P> leaf) {
    count_ = (leaf.size() + kGroupPoints - 1) / kGroupPoints;
    rows_.resize((count_ + kLanes - 1) / kLanes);
    for (std::size_t group = 0; group < count_; ++group) set(group, group_of(leaf, group));
  }

  std::size_t size() const { return count_; }

  Box operator[](std::size_t group) const {
    const Row& row = rows_[group / kLanes];
    const std::size_t lane = group % kLanes;
    return {{row.low[0][lane], row.low[1][lane], row.low[2][lane]},
            {row.high[0][lane], row.high[1][lane], row.high[2][lane]}};
  }

  /// Calls visit(first group, gaps) with the squared_gap() from `box` to a vector's worth of
  /// groups at a time, and gathers the masks that it returns.
  GroupSet select(const auto& metric, const Box& box, auto visit) const {
    GroupSet chosen = 0;
    for (std::size_t first = 0; const Row& row : rows_) {
      Reals sum{};
#pragma GCC unroll 3
      for (int axis = 0; axis < 3; ++axis) {
        const Reals least = greater(
            greater(row.low[axis] - box.high[axis], box.low[axis] - row.high[axis]), Reals{});
        const Reals greatest =
            greater(row.high[axis] - box.low[axis], box.high[axis] - row.low[axis]);
        const Reals gap = metric.at_least(least, greatest, axis);
        sum += gap * gap;
      }
      chosen |= GroupSet{bits_of(visit(first, sum))} << first;
      first += kLanes;
    }
    return count_ == 64 ? chosen : chosen & ((GroupSet{1} << count_) - 1);
  }

 private:
  struct Row {
    Reals low[3], high[3];
  };

  template <class P>
  void set(std::size_t group, std::span<const P> points) {
    // (x, y) and (y, z), each in one load.
    using Pair = double __attribute__((vector_size(16)));
    Pair low[2] = {{kInfinity, kInfinity}, {kInfinity, kInfinity}}, high[2] = {-low[0], -low[0]};
    for (const P& point : points) {
#pragma GCC unroll 2
      for (int i = 0; i < 2; ++i) {
        const Pair at{point.position[i], point.position[i + 1]};
        low[i] = at < low[i] ? at : low[i];
        high[i] = at > high[i] ? at : high[i];
      }
    }
    Row& row = rows_[group / kLanes];
#pragma GCC unroll 3
    for (int axis = 0; axis < 3; ++axis) {
      row.low[axis][group % kLanes] = low[axis / 2][axis > 0];
      row.high[axis][group % kLanes] = high[axis / 2][axis > 0];
    }
  }

  std::size_t count_ = 0;
  std::vector<Row> rows_;
};

/// A small direct-mapped cache of the GroupBoxes of recently visited source leaves. Not
/// thread-safe.
class LeafGroups {
 public:
  /// Needed whenever the tree may have changed.
  void clear() { boxes_.clear(); }

  /// Valid until the next call.
  const GroupBoxes& boxes(const Source& leaf, std::span<const SourcePoint> points) {
    return boxes_.get(leaf.index, leaf.slot, [&](GroupBoxes& boxes) { boxes.assign(points); });
  }

 private:
  LeafCache<GroupBoxes, 512> boxes_;
};

}  // namespace
}  // namespace epocharray::trees
