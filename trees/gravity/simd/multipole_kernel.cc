// The multipole of some points, with a point in each lane. Compiled once for each instruction set.
#include <cmath>

#include "trees/gravity/multipole.h"

#include "trees/simd/target_begin.h"

#include "trees/gravity/operators.h"
#include "trees/simd/points_in_lanes.h"

namespace epocharray::trees::gravity {
namespace {

using Floats = float __attribute__((vector_size(kLanes * sizeof(float))));

template <class Vector>
auto sum_of(Vector lanes) {
  auto sum = lanes[0];
  unroll<1, kLanes>([&](auto lane) EA_INLINE { sum += lanes[int{lane}]; });
  return sum;
}

/// Calls `visit(offsets, masses)` for a vector of points at a time, with their positions relative
/// to `origin`. Lanes beyond the last point repeat it, without its mass.
EA_INLINE inline void for_each_vector(std::span<const Point> points, const Position origin,
                                      auto visit) {
  const auto take = [&](auto point_of, std::size_t count) EA_INLINE {
    PointsInLanes some = load_points(point_of);
    unroll<0, 3>([&](auto axis) EA_INLINE { some.position[axis] -= origin[axis]; });
    Floats masses;
    unroll<0, kLanes>(
        [&](auto i) EA_INLINE { masses[int{i}] = std::size_t{i} < count ? point_of(i)->mass : 0; });
    visit(some.position, __builtin_convertvector(masses, Reals));
  };
  const Point* next = points.data();
  std::size_t left = points.size();
  for (; left >= kLanes; left -= kLanes, next += kLanes) {
    take([&](std::size_t i) { return next + i; }, kLanes);
  }
  if (left > 0) take([&](std::size_t i) { return next + std::min(i, left - 1); }, left);
}

double radius_around(std::span<const Point> points, const Position& centre) {
  Reals farthest{};
  for_each_vector(points, centre, [&](const Reals(&at)[3], Reals) EA_INLINE {
    farthest = greater(farthest, at[0] * at[0] + at[1] * at[1] + at[2] * at[2]);
  });
  double most = 0;
  for (std::size_t lane = 0; lane < kLanes; ++lane) most = std::max(most, farthest[lane]);
  return std::sqrt(most);
}

std::array<float, kMoments> moments_of(std::span<const Point> points, const Multipole& cell) {
  const double per_radius = 1 / cell.radius, per_mass = 1 / cell.mass;
  const Position residual = cell.residual.value_or(Position{});
  Floats sums[kMoments] = {};
  for_each_vector(points, cell.centre, [&](const Reals(&at)[3], Reals masses) EA_INLINE {
    Floats offset[3];
    unroll<0, 3>([&](auto axis) EA_INLINE {
      offset[axis] = __builtin_convertvector((residual[axis] - at[axis]) * per_radius, Floats);
    });
    const Floats share = __builtin_convertvector(masses * per_mass, Floats);
    unroll<0, kMoments>([&](auto i)
                            EA_INLINE { sums[i] += share * monomial<kFirstMoment + i>(offset); });
  });
  std::array<float, kMoments> moments;
  for (int i = 0; i < kMoments; ++i) moments[i] = sum_of(sums[i]);
  return moments;
}

Multipole summarize(std::span<const Point> points) {
  // Sums are relative to one of the points, so that identical ones get a radius of exactly zero.
  const Position& origin = points.front().position;
  Reals masses{}, first_moments[3] = {};
  for_each_vector(points, origin, [&](const Reals(&at)[3], Reals mass) EA_INLINE {
    masses += mass;
    unroll<0, 3>([&](auto axis) EA_INLINE { first_moments[axis] += mass * at[axis]; });
  });
  Multipole result{.centre = origin, .mass = sum_of(masses)};
  Position shift{};
  for (int axis = 0; axis < 3 && result.mass > 0; ++axis) {
    shift[axis] = sum_of(first_moments[axis]) / result.mass;
    result.centre[axis] += shift[axis];
  }
  result.radius = radius_around(points, result.centre);
  if (result.radius == 0) return result;
  if (result.radius <= kHeapSize * largest_coordinate(result.centre)) {
    Position& residual = result.residual.emplace();
    for (int axis = 0; axis < 3; ++axis) {
      residual[axis] = (origin[axis] - result.centre[axis]) + shift[axis];
    }
  }
  if (result.mass > 0) result.moments = moments_of(points, result);
  return result;
}

}  // namespace
}  // namespace epocharray::trees::gravity

#include "trees/simd/target_end.h"

namespace epocharray::trees::gravity {

template <>
Multipole multipole_with<EA_VECTOR_BITS>(std::span<const Point> points) {
  return summarize(points);
}

}  // namespace epocharray::trees::gravity
