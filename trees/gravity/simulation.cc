#include "trees/gravity/simulation.h"

#include <cmath>

#include "dataflow/passes/arrays.h"
#include "trees/gravity/split_steps.h"
#include "trees/gravity/step_phases.h"
#include "trees/gravity/tree_forces.h"
#include "trees/stored/description.h"
#include "trees/stored/unusable.h"

namespace epocharray::trees::gravity {
namespace {

constexpr char kSums[] = "gravity.totals";
constexpr char kSteps[] = "gravity.steps";
/// A saved tree has no migration, so the step after each saving takes two passes.
constexpr int kStepsPerAdvance = 16;
/// Steps in memory are saved after this many forces on a point, which take about a second.
constexpr std::uint64_t kForcesPerPhase = 1 << 20;
constexpr std::uint64_t kMostStepsPerPhase = 4096;

float least_mass(Job& job, const Tree& tree) {
  const PassResults results = sweep(job, "find the lightest body", tree, [](const Batch& batch) {
    batch.phase.min("mass", std::ranges::min_element(batch.points, {}, &Point::mass)->mass);
  });
  return static_cast<float>(results.real("mass", Reduce::min));
}

/// Gathers each step and its Sums, from which every worker can follow the `leapfrog`.
void steps_in_memory(Phase& phase, MemorySteps& steps, const Tree& tree, Leapfrog leapfrog,
                     const Goal& goal, Stepping stepping, const Array<Point>& moved) {
  std::vector<Point> points(tree.layout.points);
  tree.get(0, points);
  for (std::uint64_t taken = 0; taken < kMostStepsPerPhase && steps.forces() < kForcesPerPhase &&
                                !leapfrog.has_reached(goal);
       ++taken) {
    Sums sums;
    const Leapfrog::Step step = steps.step(points, leapfrog, [&](const Survey& survey) {
      sums = survey.sums;
      return stepping == Stepping::global ? StepPlan{leapfrog.next_step(goal)}
                                          : plan_step(leapfrog, survey, tree.space, goal);
    });
    phase.gather(kSums, taken, sums);
    if (stepping == Stepping::individual) phase.gather(kSteps, taken, step);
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

void Simulation::advance(const Goal& goal, Stepping stepping) {
  if (stepping == Stepping::individual && physics_.dt == 0) return advance_individually(goal);
  if (leapfrog_.needs_forces()) measure();
  if (!tree_) {
    std::optional<ShortLife> life;  // The velocities may all be zeros so far.
    if (!leapfrog_.has_reached(goal))
      life = {leapfrog_.has_remainders() ? std::uint32_t{sizeof(Velocity64)}
                                         : std::uint32_t{sizeof(Velocity)}};
    tree_ = build_tree(job_, std::move(loaded_), summarizer_.shape(),
                       leapfrog_.next_step(goal).drift, life);
  }
  if (tree_->buckets.count() == 1) return advance_in_memory(goal, Stepping::global);
  for (int left = kStepsPerAdvance; left > 0 && !leapfrog_.has_reached(goal); --left) {
    step(goal, left > 1, Stepping::global);
  }
  tree_->drop_migration();
}

/// A step can be split only if its forces are known beforehand, which takes a pass of its own. So
/// while splitting would not pay, the steps are the global ones.
void Simulation::advance_individually(const Goal& goal) {
  if (!physics_.has_remainders) throw UsageError("individual steps need Physics::has_remainders");
  if (std::isinf(individual_.lightest)) individual_.lightest = least_mass(job_, tree());
  if (tree().buckets.count() == 1) {
    if (leapfrog_.needs_forces()) measure();
    return advance_in_memory(goal, Stepping::individual);
  }
  Effort effort;
  SplitSteps split(job_, *tree_, individual_.lightest, effort);
  while (effort.stored_steps < kStepsPerAdvance && !leapfrog_.has_reached(goal)) {
    const bool is_followed = effort.stored_steps + 1 < kStepsPerAdvance;
    if (individual_.expects_split == 0 && split.is_finished()) {
      step(goal, is_followed, Stepping::individual);
      effort.forces += tree_->layout.points;
      ++effort.stored_steps;
      continue;
    }
    const Survey survey = split.survey(leapfrog_);
    note(survey.sums);
    const Leapfrog before = leapfrog_;
    const StepPlan plan = plan_step(before, survey, tree_->space, goal);
    individual_.expects_split = would_split(before, survey, tree_->space) ? 1 : 0;
    leapfrog_.pass(plan.step, survey.sums);
    split.move(before, plan, is_followed && !leapfrog_.has_reached(goal));
  }
  split.finish();
  tree_->drop_migration();
  individual_.forces += effort.forces;
}

void Simulation::step(const Goal& goal, bool is_followed, Stepping stepping) {
  const Leapfrog::Step step = leapfrog_.next_step(goal);
  Leapfrog after = leapfrog_;
  after.pass(step);
  Step plan{.dt = step.drift, .remainders = remainders_for(leapfrog_)};
  if (is_followed && !after.has_reached(goal)) plan.next_dt = after.next_step(goal).drift;

  const Motion motion = [&] {  // The solvers give their memory back before the rebuild.
    const Settings settings = leapfrog_.settings();
    TreeForces solvers(job_, *tree_, settings);
    const auto pull = [&](const Batch& batch, std::span<const ActivePoint> active,
                          std::span<Acceleration> into) {
      const std::span<const Force> forces = solvers.of(batch);
      StoredTreeReader reader(*tree_);
      const auto paces =
          paces_of(batch.points, forces, reader, leapfrog_, frame_of(leapfrog_, reader));
      Survey found;
      for (Acceleration* next = into.data(); const ActivePoint& point : active) {
        leapfrog_.measure(batch.points[point.place], forces[point.place], settings, found.sums);
        found.add(paces[point.place]);
        *next++ = forces[point.place].acceleration;
      }
      if (stepping == Stepping::individual) {
        const auto rungs =
            Rungs(leapfrog_, individual_.lightest).of(batch.points, forces, paces, reader);
        for (const ActivePoint& point : active) found.census.add(rungs[point.place]);
      }
      contribute(batch.phase, found);
    };
    const ForceKick kick{law_of(leapfrog_, step), settings.accuracy, pull};
    const auto move = [&](const auto& how) {
      return move_or_drop(job_, "gravity", *tree_, plan, how, [&] { solvers.finish(); });
    };
    // The next of the individual steps may be split, which can't be logged.
    Motion moved = stepping == Stepping::global ? move(kick) : move(kick.unlogged());
    solvers.finish();
    return moved;
  }();
  const Survey survey = survey_in(motion.results);
  note(survey.sums);
  if (stepping == Stepping::individual)
    individual_.expects_split = would_split(leapfrog_, survey, tree_->space) ? 1 : 0;
  leapfrog_.pass(step, survey.sums);
  tree_ = rebuild(job_, motion);
}

/// A step of a single bucket costs less than its syncs, so one worker takes many in one phase.
void Simulation::advance_in_memory(const Goal& goal, Stepping stepping) {
  const Tree& tree = *tree_;
  const PointSet moved{tree.name, tree.layout,
                       fresh_array<Point>(job_, tree.name + ".moved", tree.layout.points),
                       tree.space};
  const auto work = [&](Phase& phase, MemorySteps& steps) {
    steps_in_memory(phase, steps, tree, leapfrog_, goal, stepping, moved.points.array());
  };
  const Results results =
      phase_in_memory(job_, "gravity", tree.space, tree.layout.points, individual_.lightest, work);
  job_.phase("drop the old " + tree.name, [&](Phase&) { tree.drop(); });
  throw_if_unusable({{results}}, "after gravity", [&] { moved.drop(); });
  const auto chosen = results.gathered<Leapfrog::Step>(kSteps);
  if (stepping == Stepping::individual) individual_.forces += forces_in(results);
  for (std::size_t taken = 0; const Sums& sums : results.gathered<Sums>(kSums)) {
    const Leapfrog::Step step =
        stepping == Stepping::global ? leapfrog_.next_step(goal) : chosen.at(taken++);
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
    StoredTreeReader reader(tree());
    Survey found;
    if (leapfrog_.needs_forces()) {
      for (const Pace& pace :
           paces_of(batch.points, forces, reader, leapfrog_, frame_of(leapfrog_, reader)))
        found.add(pace);
    }
    for (std::size_t i = 0; i < all.size(); ++i) {
      all[i] = leapfrog_.measure(batch.points[i], forces[i], settings, found.sums);
    }
    contribute(batch.phase, found);
    return all;
  };
  note(survey_in(sweep_with ? sweep_with(probe) : sweep(job_, "gravity", tree(), probe)).sums);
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
  if (!tree_) return state;
  return state + description_of(*tree_) + '\0' +
         std::string(reinterpret_cast<const char*>(&individual_), sizeof individual_);
}

void Simulation::restore(const std::string& saved) {
  Leapfrog::State state;
  saved.copy(reinterpret_cast<char*>(&state), sizeof state);
  leapfrog_ = Leapfrog(physics_, state);
  if (saved.size() > sizeof state) {
    const std::string description = &saved[sizeof state];
    tree_ = tree_described_by(job_, description, &summarizer_);
    // The states of version 0.1 end with the description.
    saved.copy(reinterpret_cast<char*>(&individual_), sizeof individual_,
               std::min(sizeof state + description.size() + 1, saved.size()));
  }
  if (!state.has_totals) return;
  report(state.first);
  report(state.last);
}

}  // namespace epocharray::trees::gravity
