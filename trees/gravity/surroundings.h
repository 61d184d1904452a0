// What the masses around a body do to it. Unlike its acceleration, these measures can't cancel.
#pragma once

#include "trees/gravity/clumps.h"
#include "trees/gravity/multipole.h"

namespace epocharray::trees::gravity {

/// The greatest pull of a softened mass, in units of mass / softening^2. The spline's is a little
/// less than this, which is Plummer's.
inline constexpr double kPeakPull = 0.385;

/// A search for the bodies of one leaf. G is 1. In a box, only the nearest image of a source
/// counts. Near sources count exactly, and far ones roughly.
///
/// A source has a mass m, a distance r and a softened distance s = sqrt(r^2 + softening^2). The
/// results are *steepnesses*: like an acceleration over a softening, one over a squared time.
struct Surroundings {
  template <class T>
  using Column = std::array<T, kLeafPoints>;

  std::span<const Point> points;
  /// The place of the first among the Bodies.
  std::size_t first_place = 0;
  Column<double> softenings;  ///< Above 0.
  /// Sources that can't raise a result above the body's floor may be left out.
  Column<double> floors;
  /// The same for `encounter`, whose floor may be so many times lower.
  Column<double> margins;
  /// A step lasts the root of this over the steepness. If it is 0, no `encounter` is wanted.
  double step_factor = 0;

  /// The greatest of three: m r / s^3 / softening of any one source; m / s^3 of a far clump; and
  /// the sum of m softening^2 / s^5, which is the squared frequency within a core. The last two
  /// are multiplied by kPeakPull, so a chance encounter needs no shorter step at the very centre of
  /// a softened mass than beside it.
  Column<double> local;
  /// The greatest pull of either body of a pair on the other, over the softening, as close as they
  /// will come within a step that suits that pull.
  Column<double> encounter;
};

/// Fills in the results. It is defined for the widths of simd/instruction_set.h.
template <int VectorBits>
void search_with(Surroundings& around, Clumps& clumps, Velocities& velocities,
                 const Settings& settings);

}  // namespace epocharray::trees::gravity
