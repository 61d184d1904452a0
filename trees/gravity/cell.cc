#include "trees/gravity/cell.h"

#include <cmath>

#include "trees/gravity/operators.h"
#include "trees/gravity/tuning.h"

namespace epocharray::trees::gravity {
namespace {

/// One light point far from the others can give a cell any skew.
constexpr float kMostSkew = 10;

/// The higher moments of a ball of points average out, but those of a needle or a sheet don't.
/// `needle` and `sheet` are 1 for those shapes, and fall off steeply for others.
float shape_penalty(const float* moments, float trace) {
  const float xx = moments[kMoment<0, 0>], yy = moments[kMoment<1, 1>], zz = moments[kMoment<2, 2>];
  const float xy = moments[kMoment<0, 1>], xz = moments[kMoment<0, 2>], yz = moments[kMoment<1, 2>];
  const float squares = xx * xx + yy * yy + zz * zz + 2 * (xy * xy + xz * xz + yz * yz);
  const float determinant = xx * (yy * zz - yz * yz) - xy * (xy * zz - 2 * yz * xz) - yy * xz * xz;
  const float per_trace = 1 / (trace + 1e-10f);
  const float needle = power<8>(squares * power<2>(per_trace));
  const float sheet = power<8>(std::clamp(1 - 27 * determinant * power<3>(per_trace), 0.1f, 1.0f));
  float third_squares = 0;
  unroll<kMoment<0, 0, 0>, kMoments>([&](auto i) { third_squares += moments[i] * moments[i]; });
  const float skew = third_squares * power<3>(per_trace);
  return 1 + tuning::kNeedleWeight * needle + tuning::kSheetWeight * sheet +
         tuning::kFlatWeight * power<8>(std::max(sheet, 0.1f)) +
         tuning::kSkewWeight * std::min(skew, kMostSkew) +
         tuning::kRegularWeight * tuning::kRegularSkew / (tuning::kRegularSkew + skew);
}

}  // namespace

void Cell::complete(const float* __restrict moments) {
  constexpr int kThird = kMoment<0, 0, 0>;
  unroll<0, kMoments>([&](auto i) { weighted[i] = (i < kThird ? 3.0f : -7.5f) * moments[i]; });
  trace = moments[kMoment<0, 0>] + moments[kMoment<1, 1>] + moments[kMoment<2, 2>];
  unroll<0, 3>([&](auto i) {
    third_traces[i] =
        (moments[kMoment<i, 0, 0>] + moments[kMoment<i, 1, 1>] + moments[kMoment<i, 2, 2>]) * 1.5f;
  });
  divisible = group == nullptr && radius > 0;
  spread = radius * std::sqrt(trace);
  error_coefficient = std::sqrt(mass) * shape_penalty(moments, trace);
}

}  // namespace epocharray::trees::gravity
