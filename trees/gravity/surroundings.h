// What the masses around a body do to it. Unlike its acceleration, these measures can't cancel.
#pragma once

#include "trees/gravity/settings.h"
#include "trees/node.h"

namespace epocharray::trees::gravity {

/// The greatest pull of a softened mass, in units of mass / softening^2. The spline's is a little
/// less than this, which is Plummer's.
inline constexpr double kPeakPull = 0.385;

/// Each other body has a mass m, a distance r and a softened distance s = sqrt(r^2 + softening^2).
/// In a box, only its nearest image counts. Near bodies count exactly, and far ones roughly.
struct Surroundings {
  double core = 0;  ///< The sum of m softening^2 / s^5: the squared frequency within a core.
  double pull = 0;  ///< The greatest m r / s^3 / softening, or m / s^3 of a far clump.

  /// Like an acceleration over a softening. A body at the very centre of a softened mass counts
  /// that mass's greatest pull, so a chance encounter needs no shorter step there than beside it.
  double steepness() const { return std::max(pull, kPeakPull * core); }
};

/// For some of the tree's points, which must all be softened. Masses that can't raise a point's
/// steepness above its `floor` may be left out. It is cheapest if the points are in the tree's
/// order.
std::vector<Surroundings> surroundings_of(std::span<const Point> points,
                                          std::span<const double> floors, TreeReader& tree,
                                          const Settings& settings);

}  // namespace epocharray::trees::gravity
