// Moving a tree's points, and sorting them again in the same pass that computes their forces.
#pragma once

#include "trees/sweep.h"

namespace epocharray::trees {

struct SavedStep;

/// A step that has been computed and saved. `rebuild` or `settle` completes it.
struct Motion {
  std::shared_ptr<const SavedStep> step;  ///< Opaque.
  PassResults results;                    ///< With the kick's own reductions.
  /// The share of the points that change their bucket, if a rebuild is to follow. If there are too
  /// many, the counting stops early, and this is an estimate.
  double migrant_share = 0;
};

/// A step would have given some points coordinates that are not usable. The old velocities of the
/// others are gone by then, so their step is complete, and no point is lost: `motion` can be used
/// like any other, or dropped. In it the refused points have their old velocities and results, and
/// have either not moved, or drifted with those.
class RefusedStep : public UnusableRow {
 public:
  RefusedStep(const UnusableRow& cause, Motion motion)
      : UnusableRow(cause), motion_(std::move(motion)) {}
  const Motion& motion() const { return motion_; }

 private:
  Motion motion_;
};

/// A point of a batch that is to be kicked.
struct ActivePoint {
  std::uint32_t place;  ///< In the batch's `points`.
  PointState state;     ///< It starts as the present one.
};

/// Gives the active points their new velocities, and any results. Every point of the tree is active
/// in exactly one batch. It may also be in one more, where it must be ignored.
using Kick = std::function<void(const Batch& batch, std::span<ActivePoint> active)>;

/// What will be done with a Motion.
enum class Then { rebuild, settle };

struct Step {
  double dt = 0;  ///< How long the points drift.
  Then then = Then::rebuild;
  /// The `dt` of the following step, if a rebuild will follow that too. See `build_tree`. It
  /// need only be a guess.
  std::optional<double> next_dt = std::nullopt;
  /// How many bytes of each point the kick fills for the first time. The disks need room for them.
  std::uint32_t filled_bytes = 0;
};

/// A pass in which every point gets a new velocity, and drifts with it, around the box if
/// space is periodic. It consumes the tree: from
/// its start only the nodes and the SourcePoints can be read, and those until the Motion is used.
/// Throws RefusedStep if a point would get a coordinate that is not usable.
Motion kick_and_drift(Job& job, const std::string& name, const Tree& tree, const Step& step,
                      const Kick& kick);

/// Completes the tree of the moved points.
Tree rebuild(Job& job, const Motion& motion);
/// Returns the moved points, in their old order. The step must have been made for that.
PointSet settle(Job& job, const Motion& motion);
/// Drops the points instead.
void drop(const Motion& motion);

}  // namespace epocharray::trees
