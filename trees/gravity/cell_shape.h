// What follows from a cell's moments, for one Cell and for a register of cells alike.
#pragma once

#include "trees/gravity/operators.h"
#include "trees/gravity/tuning.h"

namespace epocharray::trees::gravity {
namespace {

/// One light point far from the others can give a cell any skew.
constexpr float kMostSkew = 10;

/// The higher moments of a ball of points average out, but those of a needle or a sheet don't.
/// `needle` and `sheet` are 1 for those shapes, and fall off steeply for others.
template <class T>
EA_INLINE inline T shape_penalty(const T* moments, const T& trace) {
  const auto floored = [](T x, float least) EA_INLINE { return x > least ? x : T{} + least; };
  const auto capped = [](T x, float most) EA_INLINE { return x < most ? x : T{} + most; };
  const T xx = moments[kMoment<0, 0>], yy = moments[kMoment<1, 1>], zz = moments[kMoment<2, 2>];
  const T xy = moments[kMoment<0, 1>], xz = moments[kMoment<0, 2>], yz = moments[kMoment<1, 2>];
  const T squares = xx * xx + yy * yy + zz * zz + 2 * (xy * xy + xz * xz + yz * yz);
  const T determinant = xx * (yy * zz - yz * yz) - xy * (xy * zz - 2 * yz * xz) - yy * xz * xz;
  const T per_trace = 1 / (trace + 1e-10f);
  const T needle = power<8>(squares * power<2>(per_trace));
  const T sheet = power<8>(capped(floored(1 - 27 * determinant * power<3>(per_trace), 0.1f), 1));
  T third_squares{};
  unroll<kMoment<0, 0, 0>, kMoments>([&](auto i)
                                         EA_INLINE { third_squares += moments[i] * moments[i]; });
  const T skew = third_squares * power<3>(per_trace);
  return 1 + tuning::kNeedleWeight * needle + tuning::kSheetWeight * sheet +
         tuning::kFlatWeight * power<8>(floored(sheet, 0.1f)) +
         tuning::kSkewWeight * capped(skew, kMostSkew) +
         tuning::kRegularWeight * tuning::kRegularSkew / (tuning::kRegularSkew + skew);
}

/// Sets the members that follow from the mass, the radius and the moments. `root` takes a square
/// root.
template <class T>
EA_INLINE inline void set_shape(auto& cell, const T* __restrict moments, const auto& root) {
  cell.trace = moments[kMoment<0, 0>] + moments[kMoment<1, 1>] + moments[kMoment<2, 2>];
  unroll<0, 3>([&](auto i) EA_INLINE {
    cell.third_traces[i] =
        (moments[kMoment<i, 0, 0>] + moments[kMoment<i, 1, 1>] + moments[kMoment<i, 2, 2>]) * 1.5f;
  });
  unroll<0, kMoments>([&](auto i) EA_INLINE {
    constexpr Powers k = powers_at(kFirstMoment + i);
    constexpr int odd_axes = k.of[0] % 2 + k.of[1] % 2 + k.of[2] % 2;
    constexpr int odd = k.of[1] % 2 + k.of[2] % 2 * 2;
    T weighted = (k.rank() == 2 ? 3.0f : -7.5f) * moments[i];
    if constexpr (odd_axes == 0) weighted -= cell.trace;
    if constexpr (odd_axes == 1) weighted += float{k.of[odd]} * cell.third_traces[odd];
    cell.weighted[i] = weighted;
  });
  cell.spread = cell.radius * root(cell.trace);
  cell.error_coefficient = root(cell.mass) * shape_penalty(moments, cell.trace);
}

}  // namespace
}  // namespace epocharray::trees::gravity
