// Moving a tree's points, and sorting them again at the cost of little more than one rewrite.
#pragma once

#include "trees/sweep.h"

namespace epocharray::trees {

struct SavedStep;

/// A step that has been computed and saved, but not yet applied to the tree's points.
struct Motion {
  std::shared_ptr<const SavedStep> step;  ///< Opaque.
  PassResults results;                    ///< With the kick's own reductions.
  /// The share of the points that leave their bucket, if a rebuild is to follow. If there are too
  /// many, the counting stops early, and this is an estimate.
  double leaver_share = 0;
};

/// Gives the batch's points their new velocities. These start as the present ones.
using Kick = std::function<void(const Batch& batch, std::span<Velocity> velocities)>;

/// What will be done with a Motion.
enum class Then { rebuild, settle };

/// A sweep in which every point gets a new velocity, with which it is to drift for `dt`. The tree
/// does not change. Throws UnusableRow if a point would get a coordinate that is not usable.
Motion kick_and_drift(Job& job, const std::string& name, const Tree& tree, double dt, Then then,
                      const Kick& kick);

/// Applies the motion, and makes the tree of the moved points. Both arguments are consumed.
Tree rebuild(Job& job, Tree tree, Motion motion);
/// Applies the motion, and leaves the points in their old order. Both arguments are consumed.
PointSet settle(Job& job, Tree tree, Motion motion);

}  // namespace epocharray::trees
