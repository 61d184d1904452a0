// What the phases of all kinds of step share: their reductions, the drift, and work in one worker's
// memory.
#pragma once

#include "trees/gravity/memory_steps.h"
#include "trees/motion.h"

namespace epocharray::trees::gravity {

/// Throws UsageError if the sums are not finite.
void contribute(const Phase& phase, const Survey& survey);
Survey survey_in(const PassResults& results);

/// Pacer::of for a batch. `points` are the batch's, or copies with other velocities.
Pace pace_of(const Tree& tree, const Batch& batch, std::span<const Point> points,
             std::span<const Force> forces, const Leapfrog& leapfrog,
             std::optional<float> lightest = std::nullopt, std::span<Rung> rungs = {});

StepRemainders remainders_for(const Leapfrog& leapfrog);
/// What `Leapfrog::kick` does to the velocities.
KickLaw law_of(const Leapfrog& leapfrog, const Leapfrog::Step& step);
/// `kick_and_drift` for a run, which can't go on without some of its bodies. If the step is
/// refused, this drops the points, calls `clean_up`, and throws.
Motion move_or_drop(Job& job, const std::string& name, const Tree& tree, const Step& step,
                    const auto& kick, const std::function<void()>& clean_up) {
  try {
    return kick_and_drift(job, name, tree, step, kick);
  } catch (const RefusedStep& refusal) {
    drop(refusal.motion());
    clean_up();
    throw;
  }
}

/// Whether that many fast bodies fit in one worker's memory, and take their steps sooner there than
/// in passes. It asks the cluster that the run began with, so that failures change nothing.
bool suit_memory(const Layout& layout, std::uint64_t bodies);
/// Whether all bodies fit there beside enough solvers, and take their steps not much later.
bool run_suits_memory(const Job& job, const Layout& layout);

/// Collective. A phase in which one worker does `work` on that many bodies. The others have nothing
/// to do, so it also uses as many threads as those of its host have.
Results phase_in_memory(Job& job, const std::string& name, const Space& space, std::uint64_t bodies,
                        const std::function<void(Phase&, MemorySteps&)>& work);
/// On how many bodies such a phase has computed a force, counting each time.
std::uint64_t forces_in(const Results& results);

}  // namespace epocharray::trees::gravity
