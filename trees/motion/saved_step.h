// What a kick leaves in the store for the rebuild or the settling: the inside of a Motion.
#pragma once

#include "trees/exchange/runs.h"
#include "trees/tree.h"

namespace epocharray::trees {

/// It has either `settled` or `velocities`, and only the latter can come with `leavers`.
struct SavedStep {
  double dt = 0;
  /// The moved points themselves, if they are to be settled and the disks had room for them beside
  /// the tree. That saves a pass, and the disks have time for them while the kick computes.
  std::optional<PointSet> settled;
  /// The new velocities. A record is one number and not three, so that a batch fills whole blocks.
  std::optional<Array<float>> velocities;
  /// Copies of the points that leave their bucket, already moved, by their new buckets. Without
  /// them, a rebuild is a full sort.
  std::optional<Runs> leavers;
  std::optional<Buckets>
      next_buckets;  ///< With their sizes after the step, if there are `leavers`.

  /// Where the points' velocities lie.
  static Range floats_of(Range points) { return {3 * points.begin, 3 * points.end}; }

  /// Collective.
  void give_up_leavers();
  /// Collective. Drops the velocities and the leavers.
  void drop_side_arrays() const;
};

/// The point after a step of `dt` with that velocity.
inline Point moved(Point point, const Velocity& velocity, double dt) {
  point.velocity = velocity;
  drift(point, dt);
  return point;
}

/// Collective. The empty array for the tree's points after a step.
PointSet new_moved_points(Job& job, const Tree& tree);

}  // namespace epocharray::trees
