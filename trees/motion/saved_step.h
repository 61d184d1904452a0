// What a kick leaves in the store for the rebuild or the settling: the inside of a Motion.
#pragma once

#include "trees/motion.h"

namespace epocharray::trees {

/// Mostly the kick has written the moved points itself, as `next` or as `settled`. If it has not,
/// it has changed the velocities in `old`, and the drift is still to be done.
struct SavedStep {
  Step step;
  Tree old;
  std::optional<Tree> next;  ///< It lacks its top.
  std::optional<PointSet> settled;
  double stray_share = 0;  ///< Of the points in `next`.
};

}  // namespace epocharray::trees
