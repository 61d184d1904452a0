#include "trees/gravity/simulation.h"

#include <cmath>

#include "dataflow/passes/arrays.h"
#include "trees/gravity/resident_steps.h"
#include "trees/gravity/split_steps.h"
#include "trees/gravity/step_phases.h"
#include "trees/gravity/tree_forces.h"
#include "trees/sort/loaded_runs.h"
#include "trees/stored/description.h"

namespace epocharray::trees::gravity {
namespace {

/// Starts a saved state's description if that is not a tree's.
constexpr char kResidentMark = '=';
/// A saved tree has no migration, so the step after each saving takes two passes.
constexpr int kStepsPerAdvance = 16;

float least_mass(Job& job, const Tree& tree) {
  const PassResults results = sweep(job, "find the lightest body", tree, [](const Batch& batch) {
    batch.phase.min("mass", std::ranges::min_element(batch.points, {}, &Point::mass)->mass);
  });
  return static_cast<float>(results.real("mass", Reduce::min));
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
  if (resident_) loaded_ = load_points(job_, *std::exchange(resident_, std::nullopt));
  if (!tree_) tree_ = build_tree(job_, std::move(loaded_), summarizer_.shape());
  return *tree_;
}

void Simulation::choose_place() {
  const auto is_resident =
      agree_on_residence(job_, tree_ ? tree_->layout : loaded_.contents->layout);
  if (is_resident) kept_.place = *is_resident ? Place::memory : Place::passes;
}

void Simulation::advance(const Goal& goal, Stepping stepping) {
  if (physics_.dt != 0) stepping = Stepping::global;
  if (stepping == Stepping::individual && !physics_.has_remainders)
    throw UsageError("individual steps need Physics::has_remainders");
  if (kept_.place == Place::undecided) choose_place();
  if (kept_.place == Place::memory) return advance_in_memory(goal, stepping);
  if (stepping == Stepping::individual) return advance_individually(goal);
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
  Rotation rotation{.turn = leapfrog_.state().step};
  for (int left = kStepsPerAdvance; left > 0 && !leapfrog_.has_reached(goal); --left) {
    rotation = step(goal, left > 1, Stepping::global, rotation);
  }
  tree_->drop_migration();
}

/// A step can be split only if its forces are known beforehand, which takes a pass of its own. So
/// while splitting would not pay, the steps are the global ones.
void Simulation::advance_individually(const Goal& goal) {
  if (std::isinf(kept_.lightest)) kept_.lightest = least_mass(job_, tree());
  if (tree().buckets.count() == 1) {
    if (leapfrog_.needs_forces()) measure();
    return advance_in_memory(goal, Stepping::individual);
  }
  Effort effort;
  Rotation rotation{.turn = leapfrog_.state().step};
  SplitSteps split(job_, *tree_, kept_.lightest, effort);
  while (effort.stored_steps < kStepsPerAdvance && !leapfrog_.has_reached(goal)) {
    kept_.forces += std::exchange(effort.forces, 0);
    const bool is_followed = effort.stored_steps + 1 < kStepsPerAdvance;
    if (kept_.expects_split == 0 && split.is_finished()) {
      rotation = step(goal, is_followed, Stepping::individual, rotation);
      effort.forces += tree_->layout.points;
      ++effort.stored_steps;
      continue;
    }
    rotation.is_trusted = false;
    const Survey survey = split.survey(leapfrog_);
    note(survey.sums);
    const Leapfrog before = leapfrog_;
    const StepPlan plan = plan_step(before, survey, tree_->space, goal);
    kept_.expects_split = would_split(before, survey, tree_->space) ? 1 : 0;
    leapfrog_.pass(plan.step, survey.sums, plan.is_cut);
    split.move(before, plan, is_followed && !leapfrog_.has_reached(goal));
  }
  split.finish();
  tree_->drop_migration();
  kept_.forces += effort.forces;
}

Rotation Simulation::step(const Goal& goal, bool is_followed, Stepping stepping,
                          const Rotation& rotation) {
  const Leapfrog::Step step = leapfrog_.next_step(goal);
  Leapfrog after = leapfrog_;
  after.pass(step);
  Step plan{.dt = step.drift, .remainders = remainders_for(leapfrog_)};
  if (is_followed && !after.has_reached(goal)) plan.next_dt = after.next_step(goal).drift;

  const Motion motion = [&] {  // The solvers give their memory back before the rebuild.
    const Settings settings = leapfrog_.settings();
    TreeForces solvers(job_, *tree_, settings, rotation);
    const auto pull = [&](const Batch& batch, std::span<const ActivePoint> active,
                          std::span<Acceleration> into) {
      const std::span<const Force> forces = solvers.of(batch);
      const bool has_rungs = stepping == Stepping::individual;
      std::vector<Rung> rungs(has_rungs ? forces.size() : 0);
      Survey found;
      found.add(pace_of(*tree_, batch, batch.points, forces, leapfrog_,
                        has_rungs ? std::optional(kept_.lightest) : std::nullopt, rungs));
      for (Acceleration* next = into.data(); const ActivePoint& point : active) {
        leapfrog_.measure(batch.points[point.place], forces[point.place], settings, found.sums);
        if (has_rungs) found.census.add(rungs[point.place]);
        *next++ = forces[point.place].acceleration;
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
    kept_.expects_split = would_split(leapfrog_, survey, tree_->space) ? 1 : 0;
  leapfrog_.pass(step, survey.sums);
  tree_ = rebuild(job_, motion);
  return rotation_after(rotation, motion.results);
}

void Simulation::advance_in_memory(const Goal& goal, Stepping stepping) {
  if (!resident_) {
    const Tree& old = tree();
    resident_ = {old.name, old.layout,
                 fresh_array<Point>(job_, old.name + ".moved", old.layout.points), old.space};
  }
  const auto [steps, forces] = take_resident_steps(
      job_, std::exchange(tree_, std::nullopt), *resident_, leapfrog_, goal, stepping, save_clock_);
  if (stepping == Stepping::individual) kept_.forces += forces;
  for (const auto& [sums, step, is_cut] : steps) {
    note(sums);
    leapfrog_.pass(step ? *step : leapfrog_.next_step(goal), sums, is_cut);
  }
  if (kept_.place == Place::undecided) tree();  // As the release did whose phases are replayed.
}

void Simulation::measure(const std::function<PassResults(const Probe& probe)>& sweep_with) {
  const Settings settings = leapfrog_.settings();
  TreeForces solvers(job_, tree(), settings);
  const Probe probe = [&](const Batch& batch) {
    const std::span<const Force> forces = solvers.of(batch);
    std::vector<Measured> all(forces.size());
    Survey found;
    if (leapfrog_.needs_forces()) {
      found.add(pace_of(tree(), batch, batch.points, forces, leapfrog_));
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
  if (!tree_ && !resident_) return state;
  return state + (tree_ ? description_of(*tree_) : kResidentMark + description_of(*resident_)) +
         '\0' + std::string(reinterpret_cast<const char*>(&kept_), sizeof kept_);
}

void Simulation::restore(const std::string& saved) {
  Leapfrog::State state;
  saved.copy(reinterpret_cast<char*>(&state), sizeof state);
  leapfrog_ = Leapfrog(physics_, state);
  if (saved.size() > sizeof state) {
    const std::string description = &saved[sizeof state];
    tree_.reset();
    resident_.reset();
    if (description.starts_with(kResidentMark)) {
      resident_ = set_described_by(job_, description.substr(1));
    } else {
      tree_ = tree_described_by(job_, description, &summarizer_);
    }
    // The states of version 0.1 end with the description, and those up to 0.3 lack the place.
    saved.copy(reinterpret_cast<char*>(&kept_), sizeof kept_,
               std::min(sizeof state + description.size() + 1, saved.size()));
  }
  if (!state.has_totals) return;
  report(state.first);
  report(state.last);
}

}  // namespace epocharray::trees::gravity
