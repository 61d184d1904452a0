// The box around points that come a vector at a time.
//
// Compiled once for each instruction set: include it after simd/target_begin.h.
#pragma once

#include "trees/simd/points_in_lanes.h"

namespace epocharray::trees {
namespace {

class BoxInLanes {
 public:
  [[gnu::always_inline]] BoxInLanes() {
#pragma GCC unroll 3
    for (int axis = 0; axis < 3; ++axis) {
      low_[axis] = broadcast(kInfinity);
      high_[axis] = broadcast(-kInfinity);
    }
  }

  [[gnu::always_inline]] void include(const PointsInLanes& points) {
#pragma GCC unroll 3
    for (int axis = 0; axis < 3; ++axis) {
      low_[axis] = lesser(low_[axis], points.position[axis]);
      high_[axis] = greater(high_[axis], points.position[axis]);
    }
  }

  /// Adding zero turns -0 into 0. Otherwise a face's sign could depend on the number of lanes.
  [[gnu::always_inline]] Box result() const {
    Box box;
#pragma GCC unroll 3
    for (int axis = 0; axis < 3; ++axis) {
#pragma GCC unroll 8
      for (std::size_t lane = 0; lane < kLanes; ++lane) {
        box.low[axis] = std::min(box.low[axis], low_[axis][lane] + 0.0);
        box.high[axis] = std::max(box.high[axis], high_[axis][lane] + 0.0);
      }
    }
    return box;
  }

 private:
  Reals low_[3], high_[3];
};

}  // namespace
}  // namespace epocharray::trees
