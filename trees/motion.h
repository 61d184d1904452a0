// Moving a tree's points, and sorting them again at the cost of little more than one rewrite.
#pragma once

#include "trees/runs.h"
#include "trees/sweep.h"

namespace epocharray::trees {

/// A step that has been computed and saved, but not yet applied to the tree's points.
struct Motion {
  double dt = 0;
  /// The moved points themselves, if they are to be settled and the disks had room for them beside
  /// the tree. While the kick computes, the disks have time for them too.
  std::optional<PointSet> settled;
  /// Or else the new velocities, three numbers for each point: so a batch's fill whole blocks.
  std::optional<Array<float>> velocities;
  /// Copies of the points that leave their bucket, already moved. None if there were too many.
  std::optional<Runs> leavers;
  double leaver_share = 0;
  std::vector<std::uint64_t> bucket_sizes;  ///< After the step, if there are `leavers`.
  PassResults results;                      ///< With the kick's own reductions.

  // For the functions below.
  static Range floats_of(Range points) { return {3 * points.begin, 3 * points.end}; }
  void give_up_leavers();
  void drop_side_arrays() const;
};

/// Collective. The empty array for the tree's points after a step.
PointSet new_moved_points(Job& job, const Tree& tree);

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
