// The space that points live in: open, or a periodic box.
#pragma once

#include <cmath>

#include "trees/point.h"

namespace epocharray::trees {

/// The greatest squared distance whose root is at most `radius`, which must not be negative.
/// `radius * radius` may be less, and would miss a pair whose distance is just the radius.
inline double squared_limit(double radius) {
  double limit = radius * radius;
  while (limit < kInfinity && std::sqrt(limit) <= radius) limit = std::nextafter(limit, kInfinity);
  while (limit > 0 && std::sqrt(limit) > radius) limit = std::nextafter(limit, 0);
  return limit;
}

/// In a periodic box every coordinate lies in [0, length), and two points are as far apart as their
/// nearest images. The functions below expect such coordinates. They round as SciPy's cKDTree does
/// with `boxsize`, and in open space they equal those of point.h.
class Space {
 public:
  /// Open.
  Space() = default;
  /// A periodic box. Throws UsageError unless the lengths are positive and at most kMaxCoordinate.
  explicit Space(const Position& lengths);
  static Space cube(double length) { return Space({length, length, length}); }

  bool periodic() const { return lengths_[0] < kInfinity; }
  /// Infinite in open space.
  const Position& lengths() const { return lengths_; }
  double length(int axis) const { return lengths_[axis]; }
  double shortest_length() const { return std::ranges::min(lengths_); }

  /// Whether `wrap` would leave a usable position as it is.
  bool contains(const Position& position) const {
    if (!periodic()) return true;
    unsigned inside = 1;
    for (int axis = 0; axis < 3; ++axis) {
      inside &= unsigned{position[axis] >= 0} & unsigned{position[axis] < lengths_[axis]};
    }
    return inside != 0;
  }

  /// The part of `box` whose inside is usable, and needs no wrapping.
  Box clip(Box box) const {
    const Box all = periodic() ? Box{{0, 0, 0}, lengths_} : kUsableBox;
    for (int axis = 0; axis < 3; ++axis) {
      box.low[axis] = std::max(box.low[axis], all.low[axis]);
      box.high[axis] = std::min(box.high[axis], all.high[axis]);
    }
    return box;
  }

  /// The image inside the box. A position that is not usable is returned as it is.
  Position wrap(Position position) const {
    if (!periodic() || !is_usable(position)) return position;
    for (int axis = 0; axis < 3; ++axis) {
      double& x = position[axis];
      if (x < 0 || x >= lengths_[axis]) [[unlikely]]
        x = wrap_from_outside(x, lengths_[axis]);
    }
    return position;
  }

  /// From the nearest image of `b` to `a`: at most half a length along each axis.
  Position difference(const Position& a, const Position& b) const {
    Position result;
    for (int axis = 0; axis < 3; ++axis) {
      const double d = a[axis] - b[axis], length = lengths_[axis];
      result[axis] = d > length / 2 ? d - length : d < -length / 2 ? d + length : d;
    }
    return result;
  }

  double squared_distance(const Position& a, const Position& b) const {
    return sum_of_squares([&](int axis) {
      const double d = std::fabs(a[axis] - b[axis]);
      return std::min(d, lengths_[axis] - d);
    });
  }

  /// Never more than squared_distance() of a point in `a` and a point in `b`, rounding included.
  /// Neither box may be empty.
  double squared_gap(const Box& a, const Box& b) const {
    return sum_of_squares([&](int axis) {
      return std::min(least_apart(a, b, axis), lengths_[axis] - most_apart(a, b, axis));
    });
  }

  /// Never less than squared_distance() of a point in `a` and a point in `b`, rounding included.
  double squared_span(const Box& a, const Box& b) const {
    return sum_of_squares([&](int axis) {
      const double length = lengths_[axis];
      return std::min({most_apart(a, b, axis), length - least_apart(a, b, axis), length / 2});
    });
  }

  /// False if every pair of a point in `a` and a point in `b` is as far apart as in open space.
  bool may_wrap(const Box& a, const Box& b) const {
    if (!periodic()) return false;
    unsigned wraps = 0;
    for (int axis = 0; axis < 3; ++axis) wraps |= most_apart(a, b, axis) > lengths_[axis] / 2;
    return wraps != 0;
  }

  friend bool operator==(const Space&, const Space&) = default;

 private:
  static double wrap_from_outside(double x, double length);

  static double least_apart(const Box& a, const Box& b, int axis) {
    return std::max(std::max(a.low[axis] - b.high[axis], b.low[axis] - a.high[axis]), 0.0);
  }
  static double most_apart(const Box& a, const Box& b, int axis) {
    return std::max(a.high[axis] - b.low[axis], b.high[axis] - a.low[axis]);
  }
  static double sum_of_squares(auto along) {
    const double x = along(0), y = along(1), z = along(2);
    return rounded_product(x, x) + rounded_product(y, y) + rounded_product(z, z);
  }

  Position lengths_{kInfinity, kInfinity, kInfinity};
};

/// A point that leaves a periodic box comes back in through the opposite face.
inline void drift(Point& point, double dt, const Space& space) {
  drift(point, dt);
  if (space.periodic()) point.position = space.wrap(point.position);
}

}  // namespace epocharray::trees
