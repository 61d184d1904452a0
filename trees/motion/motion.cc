// Chooses the passes of a step. One is enough if the tree was written with a migration for this
// step, and the disks have room for the old sources beside the new points. Otherwise the kick comes
// first, and a second pass moves the points. Steps with a log are in logged_steps.cc.
#include "trees/motion.h"

#include "trees/motion/logged_steps.h"
#include "trees/sort/derived_points.h"
#include "trees/stored/migration.h"
#include "trees/stored/unusable.h"

namespace epocharray::trees {
namespace {

/// A migration only predicts where the points go, so it also serves a step whose `dt` differs by up
/// to this share.
constexpr double kMaxChangeOfDt = 0.25;

bool suits(const Migration& migration, double dt) {
  return std::abs(migration.dt() - dt) <= kMaxChangeOfDt * std::abs(dt);
}

/// A set of changes takes over the old tree's points.
void drop_old(const SavedStep& saved) {
  if (!saved.settled || saved.settled->points.is_whole()) return saved.old.drop();
  saved.old.nodes.array().drop();
  saved.old.buckets.drop();
}

/// Drifts the points of `saved.old` and stores them as a set, unless the kick's pass has done so
/// already. Drops the old tree.
PointSet drift_into_set(Job& job, SavedStep saved) {
  if (saved.is_logged()) return settle_logged(job, saved);
  if (!saved.settled) {
    saved.old.drop_migration();
    const StepPasses passes{job, "settle " + saved.old.name, saved};
    passes.move_into_set(passes.budget());
  }
  job.phase("drop " + saved.old.name, [&](Phase&) { drop_old(saved); });  // All in one sync.
  return *saved.settled;
}

std::optional<PassResults> try_one_pass(const StepPasses& passes) {
  const Tree& old = passes.saved.old;
  const bool settles = passes.saved.step.then != Then::rebuild;
  if (!settles && !old.migration) return std::nullopt;
  const bool may_log = may_begin_history(passes);
  const DiskBudget budget = passes.budget(may_log);
  // Points that compress too badly for one pass may still have room for a log.
  const bool has_room_for_log = may_log && budget_with_log(passes, budget);
  if (!budget.is_possible() && !has_room_for_log) return std::nullopt;
  if (settles) return passes.move_into_set(budget);
  const std::optional<Buckets> buckets = old.migration->next_buckets(passes.job, old);
  if (!buckets) return std::nullopt;
  if (has_room_for_log) {
    if (auto results = try_derived_tree(passes, budget, *buckets)) return results;
  }
  if (budget.is_possible()) return passes.move_into_tree(budget, *buckets);
  buckets->drop_offsets();
  return std::nullopt;
}

Tree sort_fully(Job& job, const SavedStep& saved) {
  return build_tree(job, load_points(job, drift_into_set(job, saved)), saved.old.shape,
                    saved.step.next_dt);
}

Motion take_step(Job& job, const std::string& name, const Tree& tree, const Step& step,
                 const Kick& kick, const ForceKick* forces) {
  const auto saved = std::make_shared<SavedStep>(SavedStep{step, tree});
  Tree& old = saved->old;
  old.points = tree.points.lock_states();
  const StepPasses passes{job, name, *saved, kick, forces};
  // A step with a history has no second way to sort, so it makes do with strays.
  const bool has_history = goes_on_with_history(passes);
  // Neighbourhoods that were stored after the migration are missing from the migrants' copies.
  if (step.then != Then::rebuild || old.neighbourhoods ||
      (old.migration && !has_history && !suits(*old.migration, step.dt))) {
    old.drop_migration();
  }

  Motion motion{saved};
  if (std::optional results = has_history ? extend_history(passes) : try_one_pass(passes)) {
    motion.results = std::move(*results);
    if (old.migration) motion.migrant_share = old.migration->share();
  } else {
    old.drop_migration();
    make_states_writable(job, old);
    motion.results = passes.kick_in_place(motion.migrant_share);
  }

  try {
    throw_if_unusable(motion.results, "after " + name, [] {});
  } catch (const UnusableRow& cause) {
    throw RefusedStep(cause, motion);
  }
  return motion;
}

}  // namespace

Motion kick_and_drift(Job& job, const std::string& name, const Tree& tree, const Step& step,
                      const Kick& kick) {
  return take_step(job, name, tree, step, kick, nullptr);
}

Motion kick_and_drift(Job& job, const std::string& name, const Tree& tree, const Step& step,
                      const ForceKick& kick) {
  return take_step(job, name, tree, step, kick.unlogged(), &kick);
}

void drop(const Motion& motion) {
  const SavedStep& saved = *motion.step;
  if (saved.is_logged()) return drop_logged(saved);
  drop_old(saved);
  if (saved.next) saved.next->drop_all_but_planes();
  if (saved.settled) saved.settled->drop();
}

Tree rebuild(Job& job, const Motion& motion) {
  SavedStep saved = *motion.step;
  if (saved.is_logged()) {
    std::optional<Tree> next = rebuild_logged(job, saved);
    return next ? *std::move(next) : sort_fully(job, saved);
  }
  if (!saved.next) {
    const Tree& old = saved.old;
    const auto buckets = old.migration ? old.migration->next_buckets(job, old) : std::nullopt;
    if (!buckets) return sort_fully(job, saved);
    const StepPasses passes{job, "build " + old.name, saved};
    passes.move_into_tree(passes.budget(), *buckets);
  }
  saved.next->nodes.put_top(job, saved.next->buckets, saved.next->shape.summarizer);
  job.phase("drop the old " + saved.old.name, [&](Phase&) { saved.old.drop_all_but_planes(); });
  if (saved.stray_share <= kMaxStrayShare) return *saved.next;
  return sort_fully(job, {{.dt = 0, .next_dt = saved.step.next_dt}, *saved.next});
}

PointSet settle(Job& job, const Motion& motion) {
  if (motion.step->next) throw UsageError("this step was made for a rebuild, and can't be settled");
  return drift_into_set(job, *motion.step);
}

}  // namespace epocharray::trees
