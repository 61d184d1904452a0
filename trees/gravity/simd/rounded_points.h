// A leaf's points in float32.
#pragma once

#include "trees/gravity/simd/columns.h"

namespace epocharray::trees::gravity {
namespace {

/// Sets the columns `mass` and `position` to the points in the solver's units, as seen from the
/// centre of `cell`, times `factors` for the mass and each axis. Massless copies of the last point
/// fill them up to `padded`, a multiple of kWidth. Calls meanwhile(place) for each point.
EA_INLINE inline void round_points(std::span<const SourcePoint> points, int padded,
                                   const Cell& cell, const Units& units, FourDoubles factors,
                                   float* mass, float (*position)[kLeafPoints],
                                   const auto& meanwhile) {
  const FourDoubles scale{units.mass, units.length, units.length, units.length};
  const FourDoubles centre{0, cell.centre[0], cell.centre[1], cell.centre[2]};
  FourFloats rows[kLeafPoints];
  for (std::size_t i = 0; i < points.size(); ++i) {
    static_assert(offsetof(SourcePoint, position) == sizeof(double));
    FourDoubles row = load<FourDoubles>(&points[i]);
    row[0] = points[i].mass;  // In place of the id.
    rows[i] = __builtin_convertvector((row * scale - centre) * factors, FourFloats);
    meanwhile(i);
  }
  FourFloats padding = rows[points.size() - 1];
  padding[0] = 0;
  std::fill(rows + points.size(), rows + padded, padding);
  for (int place = 0; place < padded; place += kWidth) {
    Register some[4];
    load_columns([&](int lane) EA_INLINE { return &rows[place + lane]; }, some);
    __builtin_memcpy(mass + place, &some[0], sizeof(Register));
    unroll<0, 3>([&](auto i) EA_INLINE {
      __builtin_memcpy(position[i] + place, &some[1 + i], sizeof(Register));
    });
  }
}

}  // namespace
}  // namespace epocharray::trees::gravity
