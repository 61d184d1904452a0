// Steps of a stored tree whose fast bodies may take substeps. README.md explains them.
#pragma once

#include "trees/gravity/rungs.h"
#include "trees/motion.h"

namespace epocharray::trees::gravity {

/// What steps and all their substeps have cost.
struct Effort {
  std::uint64_t forces = 0;        ///< On one body each.
  std::uint64_t stored_steps = 0;  ///< Those that took passes.
};

/// Each step is a `survey` and then a `move`. The last is followed by `finish`, before anything
/// else reads the tree's velocities. The functions are collective.
class SplitSteps {
 public:
  /// The references must outlive this object. The points need remainders, and their
  /// `kth_distance` is overwritten. `lightest` is as for Pacer.
  SplitSteps(Job& job, Tree& tree, float lightest, Effort& effort)
      : job_(job), tree_(tree), lightest_(lightest), effort_(effort) {}

  /// Computes the forces, and stores them.
  Survey survey(const Leapfrog& leapfrog);
  /// Kicks and drifts with those forces, and replaces the tree. If a step `is_followed` by another
  /// of about its length, that one may take a pass less.
  void move(const Leapfrog& leapfrog, const StepPlan& plan, bool is_followed);
  /// Whether the tree's velocities are right without `finish`.
  bool is_finished() const { return !landings_; }
  void finish();

 private:
  struct Pull {
    std::array<float, 3> acceleration;
    Rung rung;
  };
  struct FastBodies {
    Array<Slot> marks;  ///< For each point of the tree, 1 more than its slot, or 0 if it is slow.
    Array<Point> points;
    Array<Landing> landings;
  };

  std::vector<std::uint64_t> count_slots(const StepPlan& plan) const;
  FastBodies pick(const Leapfrog& leapfrog, const StepPlan& plan, const Substeps& substeps);
  void land_in_memory(const FastBodies& fast, const Substeps& substeps);
  void land_in_passes(const FastBodies& fast, Substeps substeps);
  void aim(const FastBodies& fast, double drift, const Batch& batch,
           std::span<ActivePoint> active) const;
  void drop_arrays(const std::optional<FastBodies>& fast) const;
  std::span<const Point> landed(std::span<const Point> points, std::vector<Point>& copy) const;

  Job& job_;
  Tree& tree_;
  float lightest_;
  Effort& effort_;
  bool sends_migrants_ = true;
  Array<Pull> pulls_;                       // For each point of the tree.
  std::optional<Array<Landing>> landings_;  // Of the last step, if that was split.
};

}  // namespace epocharray::trees::gravity
