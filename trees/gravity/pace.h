// What limits a body's step besides its acceleration. It needs no job.
#pragma once

#include "trees/gravity/leapfrog.h"
#include "trees/node.h"

namespace epocharray::trees::gravity {

/// Each is a *steepness*: like an acceleration over a softening, it is one over a squared time.
struct Pace {
  /// What its own steps must follow, even where the pulls cancel (surroundings.h).
  double local = 0;
  /// The squared rate of its passages, or of a quicker one (flyby.h). The other body may be slow,
  /// so this limits the steps of all.
  double flyby = 0;
};

/// The velocity of the centre of mass, scaled as a Point's. Speeds count from it. Any other frame
/// is safe too, but may cost steps: the second form gives 0 until the run knows its momentum.
Velocity64 frame_of(std::span<const Point> all_points);
Velocity64 frame_of(const Leapfrog& leapfrog, TreeReader& tree);

/// For some of the tree's points. All are 0 if the steps are fixed.
std::vector<Pace> paces_of(std::span<const Point> points, std::span<const Force> forces,
                           TreeReader& tree, const Leapfrog& leapfrog, const Velocity64& frame);

}  // namespace epocharray::trees::gravity
