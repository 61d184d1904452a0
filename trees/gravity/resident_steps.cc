#include "trees/gravity/resident_steps.h"

#include "trees/gravity/step_phases.h"
#include "trees/stored/unusable.h"

namespace epocharray::trees::gravity {
namespace {

using Clock = SaveClock::Clock;
using namespace std::chrono_literals;

constexpr char kChoice[] = "choose where to take the steps";
constexpr char kSums[] = "gravity.totals";
constexpr char kSteps[] = "gravity.steps";
constexpr char kCuts[] = "gravity.cuts";

/// This bounds the results of a phase.
constexpr std::uint64_t kMostStepsPerSave = 4096;

/// Returns false if a body has got a position that is not usable.
bool take_steps(Phase& phase, MemorySteps& steps, std::vector<Point>& points, Leapfrog leapfrog,
                const Goal& goal, Stepping stepping, const Space& space, Clock::time_point due) {
  std::optional<float> lightest;
  if (stepping == Stepping::individual && !points.empty())
    lightest = std::ranges::min_element(points, {}, &Point::mass)->mass;
  for (std::uint64_t taken = 0; taken < kMostStepsPerSave && !leapfrog.has_reached(goal); ++taken) {
    Sums sums;
    const StepPlan plan = steps.step(points, leapfrog, lightest, [&](const Survey& survey) {
      leapfrog.note(sums = survey.sums);
      return lightest ? plan_step(leapfrog, survey, space, goal)
                      : StepPlan{leapfrog.next_step(goal)};
    });
    phase.gather(kSums, taken, sums);
    if (lightest) {
      phase.gather(kSteps, taken, plan.step);
      phase.gather(kCuts, taken, std::uint8_t{plan.is_cut});
    }
    leapfrog.pass(plan.step, sums, plan.is_cut);
    const auto lost = std::ranges::find_if_not(points, is_usable, &Point::position);
    if (lost != points.end() && report_unusable(phase, lost->id, {&*lost, 1})) return false;
    if (Clock::now() >= due) break;
  }
  return true;
}

}  // namespace

std::optional<bool> agree_on_residence(Job& job, const Layout& layout) {
  if (job.next_saved_phase().value_or(kChoice) != kChoice) return std::nullopt;
  const Results results = job.phase(kChoice, [&](Phase& phase) {
    phase.min("suits", std::int64_t{layout.buckets == 1 || run_suits_memory(job, layout)});
  });
  return results.integer("suits") != 0;
}

ResidentSteps take_resident_steps(Job& job, const std::optional<Tree>& tree, const PointSet& bodies,
                                  const Leapfrog& leapfrog, const Goal& goal, Stepping stepping,
                                  SaveClock& clock) {
  const std::chrono::milliseconds given(epocharray::detail::save_interval_ms(job));
  const auto work = [&](Phase& phase, MemorySteps& steps) {
    const Clock::time_point due =
        given > 0ms ? Clock::now() + given : clock.due(Clock::now(), job.generation());
    std::vector<Point> points(bodies.points.size());
    tree ? tree->get(0, points) : bodies.points.get(0, points);
    if (take_steps(phase, steps, points, leapfrog, goal, stepping, bodies.space, due))
      bodies.points.array().put(0, points);
  };
  const Results results = phase_in_memory(job, "gravity", bodies.space, bodies.points.size(), work);
  if (tree) job.phase("drop the old " + tree->name, [&](Phase&) { tree->drop(); });
  throw_if_unusable({{results}}, "after gravity", [&] { bodies.drop(); });

  ResidentSteps taken{.steps = {}, .forces = forces_in(results)};
  for (const Sums& sums : results.gathered<Sums>(kSums)) taken.steps.push_back({sums, {}});
  for (std::size_t i = 0; const auto& step : results.gathered<Leapfrog::Step>(kSteps))
    taken.steps.at(i++).step = step;
  for (std::size_t i = 0; const auto is_cut : results.gathered<std::uint8_t>(kCuts))
    taken.steps.at(i++).is_cut = is_cut != 0;
  return taken;
}

}  // namespace epocharray::trees::gravity
