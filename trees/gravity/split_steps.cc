// The pass that moves a tree knows only straight drifts. So a fast body is given its mean velocity
// over the step, which takes it to where its substeps have ended, and which also predicts its next
// bucket better than its true velocity would. It carries a *mark*, by which the next pass finds the
// true velocity among the landings.
#include "trees/gravity/split_steps.h"

#include <numeric>

#include "base/check.h"
#include "dataflow/passes/arrays.h"
#include "trees/gravity/step_phases.h"
#include "trees/gravity/tree_forces.h"
#include "trees/motion/step_passes.h"
#include "trees/sort/plan_layout.h"
#include "trees/stored/batch_pass.h"

namespace epocharray::trees::gravity {
namespace {

Slot mark_of(const Point& point) { return std::bit_cast<Slot>(point.neighbourhood.kth_distance); }
void set_mark(auto& point, Slot mark) {
  point.neighbourhood.kth_distance = std::bit_cast<float>(mark);
}

template <class T>
std::vector<T> records_in(const Array<T>& array, Range range) {
  std::vector<T> records(range.size());
  array.get(range.begin, records);
  return records;
}

template <class T>
std::vector<T> records_at(const Array<T>& array, std::span<const std::uint64_t> indices) {
  std::vector<T> records(indices.size());
  if (!indices.empty()) array.gather(indices, records);
  return records;
}

/// `array` has a record for each point of the tree.
template <class T>
std::vector<T> records_of(const Array<T>& array, const Batch& batch) {
  for (const Range upcoming : batch.upcoming) {
    if (!upcoming.empty()) array.prefetch(upcoming);
  }
  return batch.indices.empty() ? records_in(array, batch.range())
                               : records_at(array, batch.indices);
}

/// The parts are small, since their copies count against the worker's bound on memory.
void for_each_part(Range range, const auto& visit) {
  constexpr std::uint64_t kPoints = 4096;
  for (std::uint64_t first = range.begin; first < range.end; first += kPoints)
    visit(Range{first, std::min(first + kPoints, range.end)});
}

/// A pass over consecutive ranges of the tree's points, few enough that each may have a result.
PassResults for_each_range(Job& job, const std::string& name, const Tree& tree, const auto& body) {
  constexpr std::uint64_t kMostRanges = 1 << 14;
  Layout ranges = tree.layout;
  ranges.item_points *= ceil_div(ranges.items(), kMostRanges);
  const auto home = [&](std::uint64_t item) {
    return tree.points.home_of(ranges.item(item).begin);
  };
  const auto run = [&](Phase& phase, std::uint64_t item) { body(phase, item, ranges.item(item)); };
  return run_pass(job, {.name = name,
                        .schedule = Schedule::even(ranges.items(), ranges.shards, 1),
                        .home = home,
                        .body = run});
}

/// As `sweep`, but an item is a bucket. A small tree's usual items make poor batches for a solver.
PassResults sweep_buckets(Job& job, const std::string& name, const Tree& tree,
                          const BatchBody& body) {
  BatchPass batches(job, tree,
                    [&](std::uint64_t bucket) { return tree.buckets.points_of(bucket); });
  const auto run = [&](Phase& phase, std::uint64_t bucket) {
    batches.for_each_batch(phase, bucket, body);
  };
  const Schedule schedule = Schedule::even(tree.buckets.count(), tree.layout.shards, 1);
  return run_pass(job, batches.pass(name, schedule.backwards(), run));
}

/// The cluster that a layout was planned for, which may have changed since.
ClusterSize cluster_of(const Layout& layout, std::uint64_t block_bytes) {
  return {.workers = layout.workers,
          .machines = layout.machines,
          .threads = layout.threads(),
          .worker_bytes = layout.thread_bytes * layout.threads() / layout.workers,
          .thread_bytes = layout.thread_bytes,
          .block_bytes = block_bytes,
          .machines_act_as_one = layout.shards == layout.machines};
}

}  // namespace

/// The points with their true velocities, and without marks. If any had one, they are in `copy`.
std::span<const Point> SplitSteps::landed(std::span<const Point> points,
                                          std::vector<Point>& copy) const {
  if (!landings_) return points;
  std::vector<std::uint64_t> slots;
  for (const Point& point : points) {
    if (mark_of(point) != 0) slots.push_back(mark_of(point) - 1);
  }
  if (slots.empty()) return points;
  const std::vector<Landing> landings = records_at(*landings_, slots);
  copy.assign(points.begin(), points.end());
  for (auto landing = landings.begin(); Point & point : copy) {
    if (mark_of(point) != 0) set_velocity64(point, landing++->velocity);
    set_mark(point, 0);
  }
  return copy;
}

Survey SplitSteps::survey(const Leapfrog& leapfrog) {
  const Settings settings = leapfrog.settings();
  TreeForces solvers(job_, tree_, settings);
  pulls_ = fresh_array<Pull>(job_, tree_.name + ".pulls", tree_.layout.points);
  const PassResults results = sweep_buckets(job_, "gravity", tree_, [&](const Batch& batch) {
    const std::span<const Force> forces = solvers.of(batch);
    std::vector<Point> copy;
    const std::span<const Point> points = landed(batch.points, copy);
    std::vector<Rung> rungs(forces.size());
    Survey found;
    found.add(pace_of(tree_, batch, points, forces, leapfrog, lightest_, rungs));
    std::vector<Pull> pulls(forces.size());
    for (std::size_t i = 0; i < points.size(); ++i) {
      leapfrog.measure(points[i], forces[i], settings, found.sums);
      pulls[i] = {forces[i].acceleration, rungs[i]};
      found.census.add(rungs[i]);
    }
    contribute(batch.phase, found);
    Phase::repeatable([&] { pulls_.put(batch.first, pulls); });
  });
  solvers.finish();
  effort_.forces += tree_.layout.points;
  return survey_in(results);
}

/// The first slot of each range of `for_each_range`, and then the number of slots.
std::vector<std::uint64_t> SplitSteps::count_slots(const StepPlan& plan) const {
  using Count = std::array<std::uint64_t, 2>;
  const auto count = [&](Phase& phase, std::uint64_t item, Range range) {
    std::uint64_t fast = 0;
    pulls_.prefetch(range);
    for_each_part(range, [&](Range part) {
      for (const Pull& pull : records_in(pulls_, part)) fast += plan.is_fast(pull.rung) ? 1 : 0;
    });
    if (fast > 0) phase.gather("fast", item, Count{item, fast});
    phase.max("ranges", item + 1);
  };
  const PassResults results = for_each_range(job_, "count the fast bodies", tree_, count);
  std::vector<std::uint64_t> firsts(results.integer("ranges", Reduce::max) + 1);
  for (const auto& [item, fast] : results.gathered<Count>("fast")) firsts[item + 1] = fast;
  std::partial_sum(firsts.begin(), firsts.end(), firsts.begin());
  EA_CHECK(firsts.back() < std::numeric_limits<Slot>::max());
  return firsts;
}

/// Copies the fast bodies, after their opening kick. It reads the points only where there are any.
SplitSteps::FastBodies SplitSteps::pick(const Leapfrog& leapfrog, const StepPlan& plan,
                                        const Substeps& substeps) {
  const auto is_fast = [&](const Pull& pull) { return plan.is_fast(pull.rung); };
  const std::vector<std::uint64_t> first_slots = count_slots(plan);
  const bool is_odd = landings_ && landings_->name().ends_with('0');
  const FastBodies fast{
      fresh_array<Slot>(job_, tree_.name + ".marks", tree_.layout.points),
      fresh_array<Point>(job_, tree_.name + ".picked", first_slots.back()),
      fresh_array<Landing>(job_, tree_.name + (is_odd ? ".landings1" : ".landings0"),
                           first_slots.back())};

  const auto copy_part = [&](Range part, std::uint64_t first_slot) -> std::uint64_t {
    const std::vector<Pull> pulls = records_in(pulls_, part);
    if (std::ranges::none_of(pulls, is_fast)) return 0;
    std::vector<Point> stored(part.size()), copy, picked;
    tree_.get(part.begin, stored);
    const std::span<const Point> points = landed(stored, copy);
    std::vector<Slot> marks(part.size());
    for (std::size_t i = 0; i < points.size(); ++i) {
      if (!is_fast(pulls[i])) continue;
      const auto slot = static_cast<Slot>(first_slot + picked.size());
      marks[i] = slot + 1;
      picked.push_back(
          substeps.enter(leapfrog.after_kick(points[i], {pulls[i].acceleration}, plan.step), slot));
    }
    fast.marks.put(part.begin, marks);
    fast.points.put(first_slot, picked);
    return picked.size();
  };
  for_each_range(job_, "pick the fast bodies", tree_, [&](Phase&, std::uint64_t item, Range range) {
    std::uint64_t slot = first_slots[item];
    for_each_part(range, [&](Range part) {
      if (slot < first_slots[item + 1]) slot += copy_part(part, slot);
    });
    EA_CHECK(slot == first_slots[item + 1]);
  });
  return fast;
}

void SplitSteps::land_in_memory(const FastBodies& fast, const Substeps& substeps) {
  const auto work = [&](Phase&, MemorySteps& steps) {
    fast.landings.put(
        0, steps.land(records_in(fast.points, {0, fast.points.size()}), substeps, lightest_));
  };
  effort_.forces +=
      forces_in(phase_in_memory(job_, "substeps", tree_.space, fast.points.size(), work));
}

/// The fast bodies get a tree of their own, whose steps may be split in turn.
void SplitSteps::land_in_passes(const FastBodies& fast, Substeps substeps) {
  const MultipoleSummarizer summarizer(substeps.leapfrog().settings());
  const PointSet set{tree_.name + ".f",
                     layout_for(cluster_of(tree_.layout, job_.block_bytes()), fast.points.size()),
                     fast.points, tree_.space};
  Tree tree = build_tree(job_, load_points(job_, set), summarizer.shape());
  SplitSteps steps(job_, tree, lightest_, effort_);
  while (!substeps.has_ended()) {
    const Leapfrog before = substeps.leapfrog();
    const StepPlan plan = substeps.plan(steps.survey(before), tree.space);
    substeps.pass(plan.step);
    steps.move(before, plan, !substeps.has_ended());
  }

  TreeForces solvers(job_, tree, substeps.leapfrog().settings());
  sweep_buckets(job_, "land the fast bodies", tree, [&](const Batch& batch) {
    const std::span<const Force> forces = solvers.of(batch);
    std::vector<Point> copy;
    std::vector<std::uint64_t> slots;
    std::vector<Landing> landings;
    for (auto force = forces.begin(); const Point& point : steps.landed(batch.points, copy)) {
      slots.push_back(Substeps::slot_of(point));
      landings.push_back(substeps.landing_of(point, *force++));
    }
    Phase::repeatable([&] { fast.landings.scatter(slots, landings); });
  });
  solvers.finish();
  effort_.forces += tree.layout.points;
  job_.phase("drop the fast bodies", [&](Phase&) {
    tree.drop();
    if (steps.landings_) steps.landings_->drop();
  });
}

/// Gives the fast bodies among the `active` their marks and their mean velocities.
void SplitSteps::aim(const FastBodies& fast, double drift, const Batch& batch,
                     std::span<ActivePoint> active) const {
  const std::vector<Slot> marks = records_of(fast.marks, batch);
  std::vector<std::uint64_t> slots;
  for (const ActivePoint& point : active) {
    if (marks[point.place] != 0) slots.push_back(marks[point.place] - 1);
  }
  const std::vector<Landing> landings = records_at(fast.landings, slots);
  for (auto landing = landings.begin(); auto& [place, state] : active) {
    if (marks[place] == 0) continue;
    Velocity64 mean = tree_.space.difference(landing++->position, batch.points[place].position);
    for (double& part : mean) part /= drift;
    set_velocity64(state, mean);
    set_mark(state, marks[place]);
  }
}

void SplitSteps::move(const Leapfrog& leapfrog, const StepPlan& plan, bool is_followed) {
  Step step{.dt = plan.step.drift,
            .filled_bytes = sizeof(Pull),  // The disks hold these, and the landings, meanwhile.
            .remainders = remainders_for(leapfrog)};
  if (is_followed && sends_migrants_) step.next_dt = step.dt;
  std::optional<FastBodies> fast;
  if (plan.last_slow_rung) {
    const Substeps substeps(leapfrog, plan.step);
    fast = pick(leapfrog, plan, substeps);
    const std::uint64_t count = fast->points.size();
    suit_memory(tree_.layout, count) ? land_in_memory(*fast, substeps)
                                     : land_in_passes(*fast, substeps);
    step.filled_bytes += ceil_div(count * sizeof(Landing), tree_.layout.points);
  }

  const Settings settings = leapfrog.settings();
  const auto kick = [&](const Batch& batch, std::span<ActivePoint> active) {
    std::vector<Force> forces(batch.points.size());
    std::ranges::transform(records_of(pulls_, batch), forces.begin(),
                           [](const Pull& pull) { return Force{pull.acceleration}; });
    std::vector<Point> copy;
    leapfrog.kick(landed(batch.points, copy), forces, settings, plan.step, active);
    for (ActivePoint& point : active) set_mark(point.state, 0);
    if (fast) aim(*fast, step.dt, batch, active);
  };
  const Motion motion = move_or_drop(job_, "move the bodies", tree_, step, kick, [&] {
    drop_arrays(fast);
    if (fast) fast->landings.drop();
  });
  // Beside the pulls, the disks often lack room for a step in one pass. Migrants are then sent in
  // vain.
  if (tree_.migration && !motion.step->next) sends_migrants_ = false;
  job_.phase("drop the forces", [&](Phase&) { drop_arrays(fast); });
  landings_ = fast ? std::optional(fast->landings) : std::nullopt;
  tree_ = rebuild(job_, motion);
  ++effort_.stored_steps;
}

/// All that a step needs but its own landings. A load has consumed the fast points that it was
/// given.
void SplitSteps::drop_arrays(const std::optional<FastBodies>& fast) const {
  pulls_.drop();
  if (landings_) landings_->drop();
  if (!fast) return;
  fast->marks.drop();
  if (suit_memory(tree_.layout, fast->landings.size())) fast->points.drop();
}

void SplitSteps::finish() {
  if (!landings_) return;
  tree_.drop_migration();  // Its copies have marks too.
  sweep(job_, "restore the fast velocities", tree_, [&](const Batch& batch) {
    std::vector<Point> copy;
    landed(batch.points, copy);
    if (copy.empty()) return;
    std::vector<PointState> states(copy.size());
    std::ranges::transform(copy, states.begin(), state_of);
    Phase::repeatable([&] { tree_.points.states().put(batch.first, states); });
  });
  landings_->drop();
  landings_.reset();
}

}  // namespace epocharray::trees::gravity
