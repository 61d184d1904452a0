#include "trees/gravity/step_phases.h"

#include <malloc.h>

namespace epocharray::trees::gravity {
namespace {

constexpr char kSums[] = "gravity.totals";
constexpr char kSteepest[] = "gravity.steepest";
constexpr char kFlyby[] = "gravity.flyby";
constexpr char kCensus[] = "gravity.census";
constexpr char kForces[] = "gravity.forces";

// Times in units of one thread's force on one body.
constexpr double kTimeOfSyncs = 50'000, kTimeInPass = 2, kSerialTimeInMemory = 0.15;

}  // namespace

void contribute(const Phase& phase, const Survey& survey) {
  check_finite(survey.sums);
  sum_exactly(phase, kSums, survey.sums.values);
  phase.max(kSteepest, survey.sums.steepest);
  phase.max(kFlyby, survey.flyby);
  phase.reduce(kCensus, Reduce::sum, survey.census.counts);
}

Survey survey_in(const PassResults& results) {
  Survey survey{
      {.steepest = results.real(kSteepest, Reduce::max)}, {}, results.real(kFlyby, Reduce::max)};
  std::ranges::copy(results.exact_sums(kSums), survey.sums.values.begin());
  std::ranges::copy(results.integers(kCensus, Reduce::sum), survey.census.counts.begin());
  return survey;
}

StepRemainders remainders_for(const Leapfrog& leapfrog) {
  if (!leapfrog.has_remainders()) return StepRemainders::none;
  return leapfrog.state().step == 0 ? StepRemainders::fresh : StepRemainders::kept;
}

KickLaw law_of(const Leapfrog& leapfrog, const Leapfrog::Step& step) {
  using enum KickLaw::Rounding;
  const Physics& physics = leapfrog.physics();
  return {physics.gravitational_constant * physics.mass_scale, leapfrog.state().closing_kick,
          step.opening_kick, physics.has_remainders ? remainders : dithered, leapfrog.state().step};
}

bool suit_memory(const Layout& layout, std::uint64_t bodies) {
  const double share = 1 / static_cast<double>(layout.threads());
  const double extra_time =
      kSerialTimeInMemory + share * (static_cast<double>(layout.machines) - kTimeInPass);
  return bodies * MemorySteps::kBytesPerBody <=
             layout.thread_bytes * layout.threads() / layout.workers &&
         static_cast<double>(bodies) * extra_time <= kTimeOfSyncs;
}

Results phase_in_memory(Job& job, const std::string& name, const Space& space, std::uint64_t bodies,
                        float lightest, const std::function<void(Phase&, MemorySteps&)>& work) {
  return job.phase(name, [&](Phase& phase) {
    // One thread's solver fits in the memory that a worker may use beside its cache.
    const std::uint64_t spare_bytes = job.pinnable_bytes() * 3 / 4;
    const std::uint64_t body_bytes =
        std::min((bodies + 1) * MemorySteps::kBytesPerBody, job.pinnable_bytes() / 2);
    const std::uint64_t threads = std::min(
        {MemorySteps::useful_threads(bodies), job.threads() * job.ranks_on(job.machine()).size(),
         1 + (spare_bytes - body_bytes) / MemorySteps::kBytesPerThread});
    phase.for_each(1, [&](std::uint64_t) {
      // This shrinks the cache by what the steps take from the heap. It is never touched.
      const Scratch reservation =
          job.scratch(body_bytes + (threads - 1) * MemorySteps::kBytesPerThread);
      {
        MemorySteps steps(space, lightest, static_cast<int>(threads),
                          [&](std::uint64_t count) { phase.sum(kForces, count); });
        work(phase, steps);
      }
      malloc_trim(0);
    });
  });
}

std::uint64_t forces_in(const Results& results) { return results.integer(kForces); }

}  // namespace epocharray::trees::gravity
