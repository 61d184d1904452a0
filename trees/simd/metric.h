// Distances along one axis, for a vector's worth of pairs, in open space and in a periodic box.
// They round as those of Space do. Their signs mean nothing, since they are about to be squared.
//
// Compiled once for each instruction set, as reals.h is. Include trees/space.h before
// simd/target_begin.h.
#pragma once

#include "trees/simd/reals.h"

namespace epocharray::trees {
namespace {

struct OpenMetric {
  /// The distance between two points, from the difference of their coordinates.
  Reals apart(Reals difference, int) const { return difference; }
  /// Bounds of that distance for two intervals, from the least and the greatest difference between
  /// their points.
  Reals at_least(Reals least, Reals, int) const { return least; }
  Reals at_most(Reals, Reals greatest, int) const { return greatest; }
};

struct PeriodicMetric {
  Position lengths;

  Reals apart(Reals difference, int axis) const {
    return at_least(difference, magnitude(difference), axis);
  }
  Reals at_least(Reals least, Reals greatest, int axis) const {
    return lesser(magnitude(least), lengths[axis] - greatest);
  }
  Reals at_most(Reals least, Reals greatest, int axis) const {
    return lesser(lesser(greatest, lengths[axis] - least), broadcast(lengths[axis] / 2));
  }
};

/// Calls `use` with the cheapest metric that is right for the points of the two boxes. Even in a
/// periodic box, that is nearly always the open one.
[[gnu::always_inline]] inline auto with_metric(const Space& space, const Box& a, const Box& b,
                                               auto use) {
  if (!space.may_wrap(a, b)) [[likely]]
    return use(OpenMetric{});
  return use(PeriodicMetric{space.lengths()});
}

}  // namespace
}  // namespace epocharray::trees
