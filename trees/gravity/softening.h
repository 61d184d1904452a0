// How the pulls on the targets of one kind are softened, in the solver's units.
#pragma once

#include "trees/gravity/cell.h"

namespace epocharray::trees::gravity {

/// The spline is Newtonian from this many softening lengths on.
inline constexpr double kSplineReach = 2.8;

struct Softening {
  Kernel kernel;
  bool has_kinds;  ///< Whether there are several kinds.
  int kind;        ///< The kind of the targets.
  /// The length for a pair with a source of each kind.
  std::array<double, Settings::kMostLengths> with_kind;
  /// Multipoles are taken as Newtonian while the square of softening / r is below this.
  float newtonian = 0;

  double own() const { return with_kind[kind]; }
  double with(const Cell& source) const { return with_kind[source.kind]; }
};

}  // namespace epocharray::trees::gravity
