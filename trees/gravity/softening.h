// How the pulls on the targets of one kind are softened, in the solver's units.
#pragma once

#include "trees/gravity/cell.h"

namespace epocharray::trees::gravity {

/// The spline is Newtonian from this many softening lengths on.
inline constexpr double kSplineReach = 2.8;

/// The lengths of the pairs between a target of one kind and the mass of a cell.
struct Mix {
  float length;  ///< Their rms, which stands in for all of them.
  float largest;
  float scatter;  ///< The standard deviation of their squares. 0 if there is only one.
};

struct Softening {
  Kernel kernel;
  bool has_kinds;  ///< Whether sources may have larger lengths than the targets.
  int kind;        ///< The targets'.
  double own;      ///< Their length.
  /// For a pair with a source of each kind.
  std::array<float, Settings::kMostLengths> with_kind;

  float with(const Cell& source) const {
    return has_kinds ? source.mixes[kind].length : with_kind[0];
  }
  float largest_with(const Cell& source) const {
    return has_kinds ? source.mixes[kind].largest : with_kind[0];
  }
  float with(const Bunch& source, int point) const {
    return with_kind[has_kinds ? source.kinds[point] : 0];
  }
};

}  // namespace epocharray::trees::gravity
