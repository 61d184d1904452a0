#include "trees/gravity/step_phases.h"

#include <malloc.h>

#include "dataflow/passes/workers.h"

namespace epocharray::trees::gravity {
namespace {

constexpr char kSums[] = "gravity.totals";
constexpr char kSteepest[] = "gravity.steepest";
constexpr char kFlyby[] = "gravity.flyby";
constexpr char kFloor[] = "gravity.floor";
constexpr char kCensus[] = "gravity.census";
constexpr char kForces[] = "gravity.forces";

// Times in units of one thread's force on one body.
constexpr double kTimeOfSyncs = 50'000, kTimeInPass = 2, kSerialTimeInMemory = 0.15;
/// A run may take so many times as long in memory, where it writes next to nothing.
constexpr double kWorthOfResidence = 2;
/// More threads gain little beside the serial work.
constexpr std::uint64_t kAmpleThreads = 8;
/// The share of a worker's cache that steps in memory may take.
constexpr double kShareOfCache = 0.75;

std::uint64_t host_threads(const Job& job) {
  return job.threads() * (epocharray::detail::has_several_hosts(job)
                              ? job.ranks_on(job.machine()).size()
                              : dataflow::worker_count(job));
}

/// One thread's solver fits in the memory that a worker may use beside its cache.
std::uint64_t affordable_threads(std::uint64_t pinnable_bytes, std::uint64_t bodies) {
  const auto spare_bytes = static_cast<std::uint64_t>(kShareOfCache * pinnable_bytes);
  const std::uint64_t body_bytes = (bodies + 1) * MemorySteps::kBytesPerBody;
  return body_bytes > spare_bytes ? 0
                                  : 1 + (spare_bytes - body_bytes) / MemorySteps::kBytesPerThread;
}

}  // namespace

void contribute(const Phase& phase, const Survey& survey) {
  check_finite(survey.sums);
  sum_exactly(phase, kSums, survey.sums.values);
  phase.max(kSteepest, survey.sums.steepest);
  phase.max(kFlyby, survey.flyby);
  phase.max(kFloor, survey.floor);
  phase.reduce(kCensus, Reduce::sum, survey.census.counts);
}

Survey survey_in(const PassResults& results) {
  Survey survey{.sums = {.steepest = results.real(kSteepest, Reduce::max)},
                .census = {},
                .flyby = results.real(kFlyby, Reduce::max),
                .floor = results.real(kFloor, Reduce::max)};
  std::ranges::copy(results.exact_sums(kSums), survey.sums.values.begin());
  std::ranges::copy(results.integers(kCensus, Reduce::sum), survey.census.counts.begin());
  return survey;
}

Pace pace_of(const Tree& tree, const Batch& batch, std::span<const Point> points,
             std::span<const Force> forces, const Leapfrog& leapfrog, std::optional<float> lightest,
             std::span<Rung> rungs) {
  if (leapfrog.physics().dt != 0) return {};
  StoredTreeReader reader(tree);
  const Pacer pacer(leapfrog, frame_of(leapfrog, reader), lightest);
  if (!pacer.is_needed()) return {};
  Clumps clumps(reader, leapfrog.settings());
  return pacer.of({points, forces, batch.first, batch.indices}, leaves_below(batch.nodes), clumps,
                  rungs);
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

bool run_suits_memory(const Job& job, const Layout& layout) {
  const std::uint64_t pinnable_bytes = 2 * layout.thread_bytes * layout.threads() / layout.workers;
  const std::uint64_t affordable = affordable_threads(pinnable_bytes, layout.points);
  if (affordable < std::min(layout.threads(), kAmpleThreads)) return false;
  const std::uint64_t threads =  // A loss must not change this.
      std::min(affordable, layout.threads() /
                               (epocharray::detail::has_several_hosts(job) ? layout.machines : 1));
  const auto bodies = static_cast<double>(layout.points);
  return bodies * (kSerialTimeInMemory + 1 / static_cast<double>(threads)) <=
         kWorthOfResidence *
             (kTimeOfSyncs + bodies * kTimeInPass / static_cast<double>(layout.threads()));
}

Results phase_in_memory(Job& job, const std::string& name, const Space& space, std::uint64_t bodies,
                        const std::function<void(Phase&, MemorySteps&)>& work) {
  return job.phase(name, [&](Phase& phase) {
    const std::uint64_t body_bytes = std::min<std::uint64_t>(
        (bodies + 1) * MemorySteps::kBytesPerBody, kShareOfCache * job.pinnable_bytes());
    const std::uint64_t threads =
        std::clamp<std::uint64_t>(affordable_threads(job.pinnable_bytes(), bodies), 1,
                                  std::min(MemorySteps::useful_threads(bodies), host_threads(job)));
    phase.for_each(1, [&](std::uint64_t) {
      // This shrinks the cache by what the steps take from the heap. It is never touched.
      const Scratch reservation =
          job.scratch(body_bytes + (threads - 1) * MemorySteps::kBytesPerThread);
      {
        MemorySteps steps(space, static_cast<int>(threads),
                          [&](std::uint64_t count) { phase.sum(kForces, count); });
        work(phase, steps);
      }
      malloc_trim(0);
    });
  });
}

std::uint64_t forces_in(const Results& results) { return results.integer(kForces); }

}  // namespace epocharray::trees::gravity
