// Registers of float64, and softened distances in either precision.
#pragma once

#include "trees/gravity/simd/columns.h"
#include "trees/gravity/spline.h"

namespace epocharray::trees::gravity {
namespace {

using Doubles = double __attribute__((vector_size(EA_VECTOR_BITS / 8)));
constexpr int kDoubles = EA_VECTOR_BITS / 64;
constexpr Mask kAllDoubles = first_lanes(kDoubles);

/// The lanes where a <= b, which is false if either is not a number.
EA_INLINE inline Mask at_most(Doubles a, Doubles b) {
#if EA_VECTOR_BITS == 512
  return _mm512_cmp_pd_mask(a, b, _CMP_LE_OQ);
#elif EA_VECTOR_BITS == 256
  return _mm256_movemask_pd(_mm256_cmp_pd(a, b, _CMP_LE_OQ));
#else
  return (a[0] <= b[0]) | (a[1] <= b[1]) << 1;
#endif
}

/// 1 / sqrt(x) to the last bits. It is 0 for 0, since coincident points ignore each other.
EA_INLINE inline Doubles full_inverse_root(Doubles x) {
#if EA_VECTOR_BITS == 512
  // From 14 bits to 56, by the series of (1 - e)^(-1/2).
  const Doubles y = _mm512_maskz_rsqrt14_pd(_mm512_cmp_pd_mask(x, Doubles{}, _CMP_GT_OQ), x);
  const Doubles e = 1 - x * y * y;
  return y + y * e * (0.5 + e * (0.375 + e * 0.3125));
#elif EA_VECTOR_BITS == 256
  return x > 0 ? 1 / Doubles(_mm256_sqrt_pd(x)) : 0;
#else
  return x > 0 ? 1 / Doubles{std::sqrt(x[0]), std::sqrt(x[1])} : 0;
#endif
}

/// Here `x` must be positive.
EA_INLINE inline Register full_inverse_root(Register x) { return inverse_root<true>(x); }

EA_INLINE inline double total(Register values) { return trees::fold(values, kAdd); }
EA_INLINE inline double total(Doubles values) {
  double sum = values[0];
  unroll<1, kDoubles>([&](auto lane) EA_INLINE { sum += values[int{lane}]; });
  return sum;
}

EA_INLINE inline void store_rounded(Doubles values, float* to) {
  using Floats = float __attribute__((vector_size(sizeof(Doubles) / 2)));
  const Floats rounded = __builtin_convertvector(values, Floats);
  __builtin_memcpy(to, &rounded, sizeof rounded);
}

/// The points of a leaf as columns, padded to a whole Register with massless copies of the last.
template <class Real>
struct PointColumns {
  /// Waiting for memory takes most of the time, so this also prefetches some `upcoming` points.
  /// Those are not read, and need no longer be valid.
  EA_INLINE void assign(std::span<const SourcePoint> points,
                        std::span<const SourcePoint> upcoming = {}) {
    const auto set = [&](int place, const SourcePoint& point, Real point_mass) EA_INLINE {
      unroll<0, 3>([&](auto i) EA_INLINE { position[i][place] = point.position[i]; });
      mass[place] = point_mass;
    };
    EA_CHECK(points.size() <= kLeafPoints);
    count = points.size();
    const auto prefetch = [&](std::size_t place)
                              EA_INLINE { __builtin_prefetch(upcoming.data() + place, 0, 2); };
    for (std::size_t place = 0; place < points.size(); ++place) {
      set(place, points[place], points[place].mass);
      if (place < upcoming.size()) prefetch(place);
    }
    for (std::size_t place = points.size(); place < upcoming.size(); ++place) prefetch(place);
    for (int place = count; place % kWidth != 0; ++place) set(place, points.back(), 0);
  }

  int count;
  alignas(64) Real position[3][kLeafPoints], mass[kLeafPoints];
};

/// The softened distances of a register of pairs.
template <class Vector>
struct Distance {
  using Real = decltype(element_of(Vector{}));

  EA_INLINE Distance(Kernel kernel, Vector squared, Real length) {
    if (kernel == Kernel::plummer) {
      inverse = full_inverse_root(squared + length * length);
      return;
    }
    inverse = full_inverse_root(squared);
    const Real reach = kSplineReach * length;
    is_within_spline = reach > 0 && at_most(squared, reach * reach - Vector{}) != 0;
    if (!is_within_spline) return;
    q = squared * inverse / reach;
    inverse = q < 1 ? 1 / reach : inverse;
  }

  Vector inverse;  ///< Of r, as fields.h or spline.h define it.
  Vector q{};      ///< As SplineFactors takes it, if the spline reaches any lane.
  bool is_within_spline = false;
};

}  // namespace
}  // namespace epocharray::trees::gravity
