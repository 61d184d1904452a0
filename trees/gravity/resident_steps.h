// A run whose bodies stay in one worker's memory from step to step, and are saved only now and
// then.
#pragma once

#include "trees/gravity/simulation.h"

namespace epocharray::trees::gravity {

/// Collective. Whether such bodies fit in one worker's cache, and take their steps there about as
/// quickly as in passes. It has no answer while a run replays the steps of an earlier release.
std::optional<bool> agree_on_residence(Job& job, const Layout& layout);

/// A step that has been taken, by which every worker can follow the Leapfrog.
struct TakenStep {
  Sums sums;
  std::optional<Leapfrog::Step> step;  ///< Unless it is the global one.
  bool is_cut = false;
};

struct ResidentSteps {
  std::vector<TakenStep> steps;
  std::uint64_t forces = 0;
};

/// Collective. Takes steps until a save is due, by `--save-interval` or else by the `clock`, and
/// saves the `bodies`. They keep the order that they have in memory, so it makes no
/// difference which steps are saved. If there is a `tree`, the bodies come from there, and it is
/// dropped.
ResidentSteps take_resident_steps(Job& job, const std::optional<Tree>& tree, const PointSet& bodies,
                                  const Leapfrog& leapfrog, const Goal& goal, Stepping stepping,
                                  SaveClock& clock);

}  // namespace epocharray::trees::gravity
