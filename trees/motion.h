// Moving a tree's points, and sorting them again in the same pass that computes their forces.
#pragma once

#include "trees/kick_law.h"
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

/// Thrown if a step would have given some points coordinates that are not usable. By then the old
/// velocities of all other points have been overwritten, so the step is completed for those, and no
/// point is lost: `motion` can be used like any other Motion, or dropped. The refused points keep
/// their old velocities and results. Each has either not moved, or has drifted with its old
/// velocity.
class RefusedStep : public UnusableRow {
 public:
  RefusedStep(const UnusableRow& cause, Motion motion)
      : UnusableRow(cause), motion_(std::move(motion)) {}
  const Motion& motion() const { return motion_; }

 private:
  Motion motion_;
};

/// Gives the active points their new velocities, and any results. Every point of the tree is active
/// in exactly one batch. A point may also appear in a second batch without being active there, and
/// the kick must then ignore it.
using Kick = std::function<void(const Batch& batch, std::span<ActivePoint> active)>;

/// A kick that changes only the velocities, by a law. A step can then save just the accelerations
/// with two copies, and derive the moved points from them. For that it rounds them first.
struct ForceKick {
  KickLaw law;
  /// The bound on the rms of |error| / |acceleration|. The rounding takes up to an eighth of it.
  double accuracy = 0;
  /// Finds the acceleration of each active point.
  std::function<void(const Batch& batch, std::span<const ActivePoint> active,
                     std::span<Acceleration> into)>
      pull;
  /// Is shown the accelerations that the law is about to apply. May be empty.
  std::function<void(const Batch& batch, std::span<const ActivePoint> active,
                     std::span<const Acceleration> accelerations)>
      witness = nullptr;

  /// The same kick without a log.
  Kick unlogged() const;
};

/// What will be done with a Motion.
enum class Then {
  rebuild,
  settle,
  /// As `settle`, for a set that need not be an array of whole points. If the disks have room, the
  /// step then writes the new positions and velocities, and leaves the ids, the masses and
  /// unchanged results where they are. That writes a quarter less, but reading the set reads the
  /// old points too.
  read
};

/// Whether the velocities have remainders (remainders.h), which the drift then uses too.
enum class StepRemainders {
  none,
  fresh,  ///< The kick may be the first to fill them, so the disks need room for them.
  kept
};

struct Step {
  double dt = 0;  ///< How long the points drift.
  Then then = Then::rebuild;
  /// The `dt` of the following step, if a rebuild will follow that too. See `build_tree`. It
  /// need only be a guess.
  std::optional<double> next_dt = std::nullopt;
  /// How many bytes of each point the kick fills for the first time. The disks need room for them.
  std::uint32_t filled_bytes = 0;
  StepRemainders remainders = StepRemainders::none;
};

/// A pass in which every point gets a new velocity, and drifts with it, around the box if space is
/// periodic. The pass consumes the tree. Once it has started, only the tree's nodes and
/// SourcePoints can be read, and only until the Motion is rebuilt, settled or dropped. Throws
/// RefusedStep if a point would get a coordinate that is not usable.
Motion kick_and_drift(Job& job, const std::string& name, const Tree& tree, const Step& step,
                      const Kick& kick);
/// The same with a kick that can be logged. With a `next_dt`, the rebuilt tree's points may
/// have one copy (README.md). So that is a promise that the next step will use the tree up, with a
/// ForceKick. The tree will not be saved or described, nor outlive the present step of a Job::loop.
Motion kick_and_drift(Job& job, const std::string& name, const Tree& tree, const Step& step,
                      const ForceKick& kick);

/// Completes the tree of the moved points.
Tree rebuild(Job& job, const Motion& motion);
/// Returns the moved points, in their old order. The step must not have been made for a rebuild.
PointSet settle(Job& job, const Motion& motion);
/// Drops the points instead.
void drop(const Motion& motion);

}  // namespace epocharray::trees
