#include "trees/gravity/memory_steps.h"

#include <atomic>
#include <future>

#include "dataflow/passes/integers.h"
#include "trees/gravity/mesh/mesh.h"
#include "trees/gravity/solver.h"
#include "trees/memory_tree.h"

namespace epocharray::trees::gravity {
namespace {

/// The forces depend on how the points are divided among the solver's calls, so this is fixed.
constexpr std::uint64_t kMostPointsPerCall = 2048;
constexpr std::size_t kSolverBytes = 8 << 20;

}  // namespace

MemorySteps::MemorySteps(const Space& space, float lightest, int threads, Count count)
    : space_(space), lightest_(lightest), count_(std::move(count)), solver_memory_(threads) {}

std::uint64_t MemorySteps::useful_threads(std::uint64_t bodies) {
  return std::max<std::uint64_t>(1, ceil_div(bodies, kMostPointsPerCall));
}

MemorySteps::Solution MemorySteps::solve(std::vector<Point>& points, const Leapfrog& leapfrog) {
  const Settings settings = leapfrog.settings();
  count_(points.size());
  forces_ += points.size();
  const MultipoleSummarizer summarizer(settings);
  MemoryTree tree(points, summarizer.shape(), 1, space_);
  std::ranges::copy(tree.points(), points.begin());
  const auto mesh =
      space_.periodic() ? mesh_in_memory(tree, settings, fastest_instruction_set()) : nullptr;

  std::vector<Force> forces(points.size());
  std::vector<Pace> paces(points.size());
  const Velocity64 frame = frame_of(points);
  const std::uint64_t calls = useful_threads(points.size());
  std::atomic<std::uint64_t> next = 0;
  const auto work = [&](std::size_t thread) {
    std::unique_ptr<std::byte[]>& memory = solver_memory_[thread];
    if (!memory) memory = std::make_unique_for_overwrite<std::byte[]>(kSolverBytes);
    Solver solver(tree, settings, fastest_instruction_set(), {memory.get(), kSolverBytes});
    solver.set_mesh(mesh.get());
    for (std::uint64_t call = next++; call < calls; call = next++) {
      const Range some{call * forces.size() / calls, (call + 1) * forces.size() / calls};
      const std::span found = std::span(forces).subspan(some.begin, some.size());
      solver.evaluate(some, found);
      std::ranges::copy(paces_of(std::span(points).subspan(some.begin, some.size()), found, tree,
                                 leapfrog, frame),
                        std::span(paces).subspan(some.begin).begin());
    }
  };
  std::vector<std::future<void>> others;
  for (std::size_t thread = 1; thread < std::min(calls, solver_memory_.size()); ++thread)
    others.push_back(std::async(std::launch::async, work, thread));
  work(0);
  for (std::future<void>& other : others) other.get();
  std::vector<Rung> rungs = Rungs(leapfrog, lightest_).of(points, forces, paces, tree);
  return {std::move(forces), std::move(paces), std::move(rungs)};
}

Leapfrog::Step MemorySteps::step(std::vector<Point>& points, const Leapfrog& leapfrog,
                                 const Plan& plan) {
  const Settings settings = leapfrog.settings();
  const auto [forces, paces, rungs] = solve(points, leapfrog);
  Survey survey;
  for (std::size_t i = 0; i < points.size(); ++i) {
    leapfrog.measure(points[i], forces[i], settings, survey.sums);
    survey.add(paces[i]);
    survey.census.add(rungs[i]);
  }
  check_finite(survey.sums);
  const StepPlan chosen = plan(survey);

  std::vector<std::size_t> fast;
  for (std::size_t i = 0; i < points.size(); ++i) {
    Point& point = points[i] = leapfrog.after_kick(points[i], forces[i], chosen.step);
    if (chosen.is_fast(rungs[i])) {
      fast.push_back(i);
    } else if (leapfrog.has_remainders()) {
      drift64(point, chosen.step.drift, space_);
    } else {
      drift(point, chosen.step.drift, space_);
    }
  }
  if (fast.empty()) return chosen.step;

  const Substeps substeps(leapfrog, chosen.step);
  std::vector<Point> entered(fast.size());
  for (Slot slot = 0; slot < fast.size(); ++slot)
    entered[slot] = substeps.enter(points[fast[slot]], slot);
  for (auto place = fast.begin(); const Landing& landing : land(std::move(entered), substeps)) {
    points[*place].position = landing.position;
    set_velocity64(points[*place++], landing.velocity);
  }
  return chosen.step;
}

std::vector<Landing> MemorySteps::land(std::vector<Point> points, Substeps substeps) {
  const Plan plan = [&](const Survey& survey) { return substeps.plan(survey, space_); };
  while (!substeps.has_ended()) substeps.pass(step(points, substeps.leapfrog(), plan));
  const std::vector<Force> forces = solve(points, substeps.leapfrog()).forces;
  std::vector<Landing> landings(points.size());
  for (std::size_t i = 0; i < points.size(); ++i)
    landings[Substeps::slot_of(points[i])] = substeps.landing_of(points[i], forces[i]);
  return landings;
}

}  // namespace epocharray::trees::gravity
