// Velocities in float64, for steps whose kicks are too small for a Point's float32 to show.
//
// A Point keeps the nearest float32, which is enough for predicting where it will go. What that
// lacks, the *remainders*, takes the place of `neighbourhood.checksum` and `user`. So the
// remainders travel wherever the point does. Zeros there mean that the float32 is exact.
#pragma once

#include <bit>
#include <cmath>

#include "trees/space.h"

namespace epocharray::trees {

using Velocity64 = std::array<double, 3>;
/// For each axis, the bits of the float64 less those of its float32 as a float64, times
/// kRemainderScale.
using Remainders = std::array<std::int32_t, 3>;

/// Blocks are compressed by leaving out the bits that don't vary. The sign makes all high bits
/// vary, so the bits that a remainder does not need are the low ones.
inline constexpr std::int64_t kRemainderScale = 4;

inline Velocity nearest_float32(const Velocity64& velocity) {
  return {float(velocity[0]), float(velocity[1]), float(velocity[2])};
}

/// A component that is beyond the normal range of float32 has no remainder.
inline Remainders remainders_of(const Velocity64& velocity) {
  const auto remainder_of = [](double part) {
    const auto nearest = static_cast<float>(part);
    const std::int64_t lacking =
        std::bit_cast<std::int64_t>(part) - std::bit_cast<std::int64_t>(double{nearest});
    return std::isnormal(nearest) ? static_cast<std::int32_t>(lacking * kRemainderScale) : 0;
  };
  return {remainder_of(velocity[0]), remainder_of(velocity[1]), remainder_of(velocity[2])};
}

[[gnu::always_inline]] inline Velocity64 with_remainders(const Velocity& nearest,
                                                         const Remainders& remainders) {
  const auto part = [&](int axis) {
    const std::int64_t lacking =
        std::isnormal(nearest[axis]) ? remainders[axis] / kRemainderScale : 0;
    return std::bit_cast<double>(std::bit_cast<std::int64_t>(double{nearest[axis]}) + lacking);
  };
  return {part(0), part(1), part(2)};
}

/// For a Point or a PointState.
template <class AnyPoint = Point>
[[gnu::always_inline]] inline Velocity64 velocity64_of(const AnyPoint& point) {
  return with_remainders(point.velocity,
                         {std::int32_t(point.neighbourhood.checksum), std::int32_t(point.user),
                          std::int32_t(point.user >> 32)});
}

void set_velocity64(auto& point, const Velocity64& velocity) {
  const auto [x, y, z] = remainders_of(velocity);
  point.velocity = nearest_float32(velocity);
  point.neighbourhood.checksum = x;
  point.user = std::uint32_t(y) | std::uint64_t{std::uint32_t(z)} << 32;
}

/// Rounds a velocity that has just had a kick, whose largest component is `kick`. The error is at
/// most 2^-24 of the kick, as that of a force in float32 is. So the remainders take only as much
/// disk as the kicks need: none if those are as large as the velocity, and one more bit for each
/// factor of two that they are smaller.
inline Velocity64 rounded_to_kick(const Velocity64& velocity, double kick) {
  constexpr int kMantissaBits = std::numeric_limits<double>::digits - 1;
  constexpr int kRemainderBits =
      std::numeric_limits<double>::digits - std::numeric_limits<float>::digits;
  const auto exponent = [](double x) {
    return int(std::bit_cast<std::uint64_t>(std::abs(x)) >> kMantissaBits);
  };
  const auto round = [&](double part) {
    if (!std::isnormal(part)) return part;
    const int needless =
        std::clamp(kRemainderBits + exponent(kick) - exponent(part), 0, kRemainderBits);
    const std::uint64_t unit = std::uint64_t{1} << needless;
    return std::bit_cast<double>((std::bit_cast<std::uint64_t>(part) + unit / 2) & -unit);
  };
  return {round(velocity[0]), round(velocity[1]), round(velocity[2])};
}

/// As `drift`, for a point that has remainders.
inline void drift64(Point& point, double dt, const Space& space) {
  const Velocity64 velocity = velocity64_of(point);
  for (int axis = 0; axis < 3; ++axis) point.position[axis] += rounded_product(velocity[axis], dt);
  if (space.periodic()) point.position = space.wrap(point.position);
}

}  // namespace epocharray::trees
