#include "trees/gravity/simulation.h"

#include <cmath>

#include "dataflow/passes/arrays.h"
#include "trees/gravity/tree_forces.h"
#include "trees/memory_tree.h"
#include "trees/motion.h"
#include "trees/stored/description.h"
#include "trees/stored/unusable.h"

namespace epocharray::trees::gravity {
namespace {

constexpr char kSums[] = "gravity.totals";
constexpr char kSteepest[] = "gravity.steepest";
/// A saved tree has no migration, so the step after each saving takes two passes.
constexpr int kStepsPerAdvance = 16;
/// Steps in memory are saved after this many points times steps, which take about a second.
constexpr std::uint64_t kPointStepsPerPhase = 1 << 20;
constexpr std::uint64_t kMostStepsPerPhase = 4096;

void check_finite(const Sums& sums) {
  if (!std::isfinite(sums.values[Sums::kKinetic] + sums.values[Sums::kPotential])) {
    throw UsageError("a force is too large for float32: choose other units, or a softening");
  }
}

void contribute(const Phase& phase, const Sums& sums) {
  check_finite(sums);
  sum_exactly(phase, kSums, sums.values);
  phase.max(kSteepest, sums.steepest);
}

Sums sums_in(const PassResults& results) {
  Sums sums{.steepest = results.real(kSteepest, Reduce::max)};
  std::ranges::copy(results.exact_sums(kSums), sums.values.begin());
  return sums;
}

StepRemainders remainders_for(const Leapfrog& leapfrog) {
  if (!leapfrog.has_remainders()) return StepRemainders::none;
  return leapfrog.state().step == 0 ? StepRemainders::fresh : StepRemainders::kept;
}

/// Kicks and drifts the points, and leaves them in another order. `memory` is for the solver.
Sums step_in_memory(std::vector<Point>& points, const Tree& stored, const Leapfrog& leapfrog,
                    const Leapfrog::Step& step, std::span<std::byte> memory) {
  const Settings settings = leapfrog.settings();
  MemoryTree tree(points, stored.shape, 1, stored.space);
  std::vector<Force> forces(points.size());
  Solver(tree, settings, instruction_sets().back(), memory).evaluate({0, points.size()}, forces);
  std::vector<ActivePoint> active(points.size());
  for (std::uint32_t i = 0; i < points.size(); ++i) active[i] = {i, state_of(tree.points()[i])};
  const Sums sums = leapfrog.kick(tree.points(), forces, settings, step, active);
  for (const auto& [i, state] : active) {
    Point& point = points[i] = join(source_of(tree.points()[i]), state);
    if (leapfrog.has_remainders()) {
      drift64(point, step.drift, stored.space);
    } else {
      drift(point, step.drift, stored.space);
    }
  }
  check_finite(sums);
  return sums;
}

/// Gathers the Sums of each step, from which every worker can follow the `leapfrog`.
void steps_in_memory(Phase& phase, const Tree& tree, Leapfrog leapfrog, const Goal& goal,
                     const Array<Point>& moved) {
  std::vector<Point> points(tree.layout.points);
  tree.get(0, points);
  const auto memory = std::make_unique_for_overwrite<std::byte[]>(Solver::memory_bytes());
  const std::uint64_t most =
      std::clamp<std::uint64_t>(kPointStepsPerPhase / (points.size() + 1), 1, kMostStepsPerPhase);
  for (std::uint64_t taken = 0; taken < most && !leapfrog.has_reached(goal); ++taken) {
    const Leapfrog::Step step = leapfrog.next_step(goal);
    const Sums sums =
        step_in_memory(points, tree, leapfrog, step, {memory.get(), Solver::memory_bytes()});
    phase.gather(kSums, taken, sums);
    leapfrog.pass(step, sums);
    const auto lost = std::ranges::find_if_not(points, is_usable, &Point::position);
    if (lost != points.end() && report_unusable(phase, lost->id, {&*lost, 1})) return;
  }
  moved.put(0, points);
}

}  // namespace

bool is_physical(const Point& point) {
  return std::isfinite(point.mass) && point.mass >= 0 &&
         std::ranges::all_of(point.velocity, [](float v) { return std::isfinite(v); });
}

Simulation::Simulation(Job& job, LoadedPoints points, const Physics& physics, Report report)
    : job_(job),
      physics_(physics),
      report_(std::move(report)),
      leapfrog_(physics),
      summarizer_(leapfrog_.settings()),
      loaded_(std::move(points)) {}

const Tree& Simulation::tree() {
  if (!tree_) tree_ = build_tree(job_, std::move(loaded_), summarizer_.shape());
  return *tree_;
}

void Simulation::advance(const Goal& goal) {
  if (leapfrog_.needs_forces()) measure();
  if (!tree_) {
    std::optional<ShortLife> life;  // The velocities may all be zeros so far.
    if (!leapfrog_.has_reached(goal))
      life = {leapfrog_.has_remainders() ? std::uint32_t{sizeof(Velocity64)}
                                         : std::uint32_t{sizeof(Velocity)}};
    tree_ = build_tree(job_, std::move(loaded_), summarizer_.shape(),
                       leapfrog_.next_step(goal).drift, life);
  }
  if (tree_->buckets.count() == 1) return advance_in_memory(goal);
  for (int left = kStepsPerAdvance; left > 0 && !leapfrog_.has_reached(goal); --left) {
    step(goal, left > 1);
  }
  tree_->drop_migration();
}

void Simulation::step(const Goal& goal, bool is_followed) {
  const Leapfrog::Step step = leapfrog_.next_step(goal);
  Leapfrog after = leapfrog_;
  after.pass(step);
  Step plan{.dt = step.drift, .remainders = remainders_for(leapfrog_)};
  if (is_followed && !after.has_reached(goal)) plan.next_dt = after.next_step(goal).drift;

  const Motion motion = [&] {  // The solvers give their memory back before the rebuild.
    const Settings settings = leapfrog_.settings();
    TreeForces solvers(job_, *tree_, settings);
    const auto kick = [&](const Batch& batch, std::span<ActivePoint> active) {
      contribute(batch.phase,
                 leapfrog_.kick(batch.points, solvers.of(batch), settings, step, active));
    };
    try {
      Motion moved = kick_and_drift(job_, "gravity", *tree_, plan, kick);
      solvers.finish();
      return moved;
    } catch (const RefusedStep& refusal) {
      trees::drop(refusal.motion());  // A run can't go on without some of its bodies.
      solvers.finish();
      throw;
    }
  }();
  const Sums sums = sums_in(motion.results);
  note(sums);
  leapfrog_.pass(step, sums);
  tree_ = rebuild(job_, motion);
}

/// One thread would do all the work of a single bucket anyway. A step then costs less than its
/// syncs, so that thread takes many in one phase.
void Simulation::advance_in_memory(const Goal& goal) {
  const Tree& tree = *tree_;
  const PointSet moved{tree.name, tree.layout,
                       fresh_array<Point>(job_, tree.name + ".moved", tree.layout.points),
                       tree.space};
  const Results results = job_.phase("gravity", [&](Phase& phase) {
    phase.for_each(1, [&](std::uint64_t) {
      steps_in_memory(phase, tree, leapfrog_, goal, moved.points.array());
    });
  });
  job_.phase("drop the old " + tree.name, [&](Phase&) { tree.drop(); });
  throw_if_unusable({{results}}, "after gravity", [&] { moved.drop(); });
  for (const Sums& sums : results.gathered<Sums>(kSums)) {
    const Leapfrog::Step step = leapfrog_.next_step(goal);
    note(sums);
    leapfrog_.pass(step, sums);
  }
  tree_ = build_tree(job_, load_points(job_, moved), tree.shape);
}

void Simulation::measure(const std::function<PassResults(const Probe& probe)>& sweep_with) {
  const Settings settings = leapfrog_.settings();
  TreeForces solvers(job_, tree(), settings);
  const Probe probe = [&](const Batch& batch) {
    const std::span<const Force> forces = solvers.of(batch);
    std::vector<Measured> all(forces.size());
    Sums sums;
    for (std::size_t i = 0; i < all.size(); ++i) {
      all[i] = leapfrog_.measure(batch.points[i], forces[i], settings, sums);
    }
    contribute(batch.phase, sums);
    return all;
  };
  note(sums_in(sweep_with ? sweep_with(probe) : sweep(job_, "gravity", tree(), probe)));
  solvers.finish();
}

void Simulation::note(const Sums& sums) {
  if (leapfrog_.note(sums)) report(leapfrog_.state().last);
}

void Simulation::report(const Totals& totals) {
  if (reported_step_ && *reported_step_ >= totals.step) return;
  reported_step_ = totals.step;
  if (report_) report_(totals);
}

std::string Simulation::save() const {
  const std::string state(reinterpret_cast<const char*>(&leapfrog_.state()),
                          sizeof(Leapfrog::State));
  return tree_ ? state + description_of(*tree_) : state;
}

void Simulation::restore(const std::string& saved) {
  Leapfrog::State state;
  saved.copy(reinterpret_cast<char*>(&state), sizeof state);
  leapfrog_ = Leapfrog(physics_, state);
  if (saved.size() > sizeof state) {
    tree_ = tree_described_by(job_, saved.substr(sizeof state), &summarizer_);
  }
  if (!state.has_totals) return;
  report(state.first);
  report(state.last);
}

}  // namespace epocharray::trees::gravity
