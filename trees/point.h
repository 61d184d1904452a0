// The record that everything in trees/ works on, and the geometry of boxes around it.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <limits>
#include <span>

#include "trees/dataflow.h"

namespace epocharray::trees {

using Position = std::array<double, 3>;
using Velocity = std::array<float, 3>;

/// Beyond this, squared distances would overflow.
inline constexpr double kMaxCoordinate = 1e150;
inline constexpr double kInfinity = std::numeric_limits<double>::infinity();

/// What a search for neighbours leaves in a point.
struct Neighbourhood {
  float kth_distance;
  std::uint32_t checksum;  ///< Of the neighbours' ids.

  friend bool operator==(const Neighbourhood&, const Neighbourhood&) = default;
};

struct Point {
  static constexpr char kRecordType[] =
      "[('id', '<u8'), ('position', '<f8', (3,)), ('velocity', '<f4', (3,)), ('mass', '<f4'), "
      "('kth_distance', '<f4'), ('neighbour_checksum', '<u4'), ('user', '<u8')]";

  std::uint64_t id;  ///< Unique within a set, and below 2^53: the row that the point came from.
  Position position;
  Velocity velocity;
  float mass;
  Neighbourhood neighbourhood;
  std::uint64_t user;  ///< Carried along, for a client's own result.
};
static_assert(sizeof(Point) == 64);

/// A product that is rounded before anything is added to it. Otherwise a compiler could fuse the
/// multiplication with the addition and round only once, and a user's code would get other results
/// than the library's.
inline double rounded_product(double a, double b) {
  double product = a * b;
#if defined(__x86_64__) && (defined(__FMA__) || defined(__FMA4__) || defined(__AVX512F__))
  __asm__("" : "+x"(product));
#elif defined(__aarch64__)
  __asm__("" : "+w"(product));
#elif !defined(__x86_64__)
  __asm__("" : "+m"(product));
#endif
  return product;
}

/// The part of a point that a search or a force needs of other points. It is packed, so `position`
/// can be indexed, but no reference may be bound to it.
struct [[gnu::packed]] alignas(4) SourcePoint {
  static constexpr char kRecordType[] =
      "[('id', '<u8'), ('position', '<f8', (3,)), ('mass', '<f4')]";

  std::uint64_t id;
  double position[3];
  float mass;

  Position where() const { return {position[0], position[1], position[2]}; }
};

/// The rest of a point, which is what a kick may change.
struct PointState {
  static constexpr char kRecordType[] =
      "[('velocity', '<f4', (3,)), ('kth_distance', '<f4'), ('neighbour_checksum', '<u4'), "
      "('user', '<u8')]";

  Velocity velocity;
  Neighbourhood neighbourhood;
  [[gnu::packed]] std::uint64_t user;
};
static_assert(sizeof(SourcePoint) + sizeof(PointState) == sizeof(Point));

/// A point of a batch that is to be kicked.
struct ActivePoint {
  std::uint32_t place;  ///< The point's index in the batch's `points`.
  PointState state;     ///< Starts as the point's present state.
};

inline SourcePoint source_of(const Point& point) {
  return {point.id, {point.position[0], point.position[1], point.position[2]}, point.mass};
}
inline PointState state_of(const Point& point) {
  return {point.velocity, point.neighbourhood, point.user};
}
inline Point join(const SourcePoint& source, const PointState& state) {
  return {source.id, source.where(), state.velocity, source.mass, state.neighbourhood, state.user};
}

inline void drift(Point& point, double dt) {
  for (int axis = 0; axis < 3; ++axis)
    point.position[axis] += rounded_product(point.velocity[axis], dt);
}

/// False also for a NaN.
inline bool is_usable(const Position& position) {
  unsigned usable = 1;
  for (const double x : position) usable &= unsigned{__builtin_fabs(x) <= kMaxCoordinate};
  return usable != 0;
}

inline double squared_distance(const Position& a, const Position& b) {
  const double x = a[0] - b[0], y = a[1] - b[1], z = a[2] - b[2];
  return rounded_product(x, x) + rounded_product(y, y) + rounded_product(z, z);
}

/// Closed and axis-aligned. The default one is empty, and infinitely far from everything.
struct Box {
  Position low{kInfinity, kInfinity, kInfinity};
  Position high{-kInfinity, -kInfinity, -kInfinity};

  void include(const Box& other) {
    for (int axis = 0; axis < 3; ++axis) {
      low[axis] = std::min(low[axis], other.low[axis]);
      high[axis] = std::max(high[axis], other.high[axis]);
    }
  }
  void include(const Position& position) { include(Box{position, position}); }

  /// Whether a position is inside it, and not on a face.
  bool surrounds(const Position& position) const {
    unsigned inside = 1;
    for (int axis = 0; axis < 3; ++axis) {
      inside &= unsigned{position[axis] > low[axis]} & unsigned{position[axis] < high[axis]};
    }
    return inside != 0;
  }

  double width(int axis) const { return high[axis] - low[axis]; }
  int widest_axis() const {
    const int axis = width(1) > width(0) ? 1 : 0;
    return width(2) > width(axis) ? 2 : axis;
  }
  Position centre() const {
    return {(low[0] + high[0]) / 2, (low[1] + high[1]) / 2, (low[2] + high[2]) / 2};
  }
  double squared_diagonal() const { return squared_distance(low, high); }
};

inline constexpr Box kUsableBox{{-kMaxCoordinate, -kMaxCoordinate, -kMaxCoordinate},
                                {kMaxCoordinate, kMaxCoordinate, kMaxCoordinate}};

inline Box box_of(std::span<const Point> points) {
  Box box;
  for (const Point& point : points) box.include(point.position);
  return box;
}

/// Never more than squared_distance() of a point in `a` and a point in `b`, rounding included.
inline double squared_gap(const Box& a, const Box& b) {
  double sum = 0;
  for (int axis = 0; axis < 3; ++axis) {
    const double gap = std::max(a.low[axis], b.low[axis]) - std::min(a.high[axis], b.high[axis]);
    const double apart = (gap + __builtin_fabs(gap)) / 2;  // max(gap, 0), without a branch.
    sum += rounded_product(apart, apart);
  }
  return sum;
}

}  // namespace epocharray::trees
