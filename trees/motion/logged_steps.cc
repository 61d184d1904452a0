#include "trees/motion/logged_steps.h"

#include "dataflow/passes/arrays.h"
#include "trees/motion/force_log.h"
#include "trees/motion/replay.h"
#include "trees/sort/tree_writer.h"

namespace epocharray::trees {
namespace {

/// More would save little more, and a loss would cost more.
constexpr std::size_t kMostDerivedTrees = 3;

bool fits_a_replay(const Layout& layout, const Buckets& buckets) {
  return buckets.most_points() * kReplayBytesPerPoint <= layout.thread_bytes;
}

void add_to_history(const StepPasses& passes, const Buckets& buckets) {
  SavedStep& saved = passes.saved;
  saved.history = history_of(saved.old);
  saved.history.steps.push_back(begin_logged_step(passes.job, saved.old, buckets));
}

/// Drops what the history does not need.
void drop_trees_before(const SavedStep& saved) {
  if (saved.old.derived) saved.old.points.drop();
  saved.old.nodes.array().drop();
}

/// Leaves only the history.
void drop_trees(const SavedStep& saved) {
  drop_trees_before(saved);
  if (!saved.next) return;
  saved.next->points.drop();
  saved.next->nodes.array().drop();
  if (saved.next->migration) saved.next->migration->drop();
}

/// A pass that replays every bucket, and stores it with two copies. No array is derived from the
/// history by then, so the commit that saves a bucket may also free its base.
class Renewal {
 public:
  using Store = std::function<void(Phase&, std::uint64_t bucket, const BucketReplay::Result&)>;

  /// Collective. The output gains `added_bytes` for each point.
  Renewal(Job& job, const History& history, double added_bytes)
      : history_(history),
        base_(history.base()),
        next_(job.threads()),
        scratch_(
            job,
            kUsualBucketShare * base_.layout.points / base_.buckets.count() * kReplayBytesPerPoint,
            most_points_in(history) * kReplayBytesPerPoint),
        pace_(budget(job, added_bytes).pace(base_.buckets.count())) {}

  /// It refers to this object.
  Pass pass(const Store& store) {
    const auto body = [this, store](Phase& phase, std::uint64_t bucket) {
      const BucketReplay replay(history_, bucket);
      BucketReplay::Result result;
      const std::span memory = scratch_.for_item(replay.memory_bytes());
      Phase::overlap_saves([&] { result = replay.run(memory); });
      if (const auto next = std::exchange(next_[Phase::thread_index()], {}))
        BucketReplay(history_, *next).prefetch();
      store(phase, bucket, result);
      if (!pace_.must_discard(bucket)) return;
      discard_whole_blocks(base_.points.sources(), base_.buckets.points_of(bucket));
      discard_whole_blocks(base_.points.states(), base_.buckets.points_of(bucket));
    };
    return {.name = "replay " + base_.name,
            .schedule = pace_.schedule,
            .home = std::bind_front(home_of, std::cref(base_)),
            .ahead = [this](std::uint64_t bucket) { next_[Phase::thread_index()] = bucket; },
            .gather = [this](std::uint64_t bucket) { BucketReplay(history_, bucket).prefetch(); },
            .body = body,
            .most_begun = pace_.most_begun};
  }

 private:
  DiskBudget budget(Job& job, double added_bytes) const {
    const std::vector<RawArray> all = history_.large_arrays();
    return {job,
            base_.layout,
            {.consumed = {all.begin(), all.begin() + 2},
             .beside = {all.begin() + 2, all.end()},
             .added_bytes = added_bytes}};
  }

  const History& history_;
  const Tree& base_;
  std::vector<std::optional<std::uint64_t>> next_;  // For each thread.
  ItemScratch scratch_;
  const Pace pace_;
};

}  // namespace

bool goes_on_with_history(const StepPasses& passes) {
  const Tree& old = passes.saved.old;
  return passes.forces != nullptr && !old.neighbourhoods && !history_of(old).steps.empty();
}

bool may_begin_history(const StepPasses& passes) {
  const Tree& old = passes.saved.old;
  const Step& step = passes.saved.step;
  return passes.forces != nullptr && step.then == Then::rebuild && step.next_dt && !old.derived &&
         step.remainders != StepRemainders::fresh && step.filled_bytes == 0 &&
         old.layout.machines > 1 && fits_a_replay(old.layout, old.buckets);
}

std::optional<DiskBudget> budget_with_log(const StepPasses& passes, const DiskBudget& budget) {
  return budget.with_log(usual_log_bytes(passes.forces->accuracy));
}

std::optional<PassResults> try_derived_tree(const StepPasses& passes, const DiskBudget& budget,
                                            const Buckets& buckets) {
  const std::optional<DiskBudget> with_log = budget_with_log(passes, budget);
  if (!with_log || !fits_a_replay(passes.saved.old.layout, buckets)) return std::nullopt;
  add_to_history(passes, buckets);
  return passes.move_into_tree(*with_log, buckets);
}

/// A replay costs a pass. So if the disks have room to end the history without one, it ends before
/// they no longer have.
PassResults extend_history(const StepPasses& passes) {
  Tree& old = passes.saved.old;
  const Step& step = passes.saved.step;
  const DiskBudget budget = passes.budget(/*wants_to_log=*/true);
  const std::optional<DiskBudget> for_two_copies = budget.beside_logs();
  if (step.then != Then::rebuild && for_two_copies) return passes.move_into_set(*for_two_copies);

  std::optional<Buckets> buckets;
  if (old.migration) buckets = old.migration->next_buckets(passes.job, old);
  if (buckets && step.next_dt && history_of(old).steps.size() < kMostDerivedTrees) {
    const double bytes_of_step =
        usual_log_bytes(passes.forces->accuracy) + old.migration->share() * Migration::kStoredBytes;
    if (!for_two_copies || budget.beside_logs(bytes_of_step)) {
      if (auto results = try_derived_tree(passes, budget, *buckets)) return *results;
    }
  }
  if (buckets && for_two_copies) return passes.move_into_tree(*for_two_copies, *buckets);

  if (buckets && !fits_a_replay(old.layout, *buckets)) std::exchange(buckets, {})->drop_offsets();
  if (!buckets) old.drop_migration();
  add_to_history(passes, buckets.value_or(old.buckets));
  return passes.kick_into_log();
}

std::optional<Tree> rebuild_logged(Job& job, const SavedStep& saved) {
  const Tree& old = saved.old;
  if (!old.migration || saved.stray_share > kMaxStrayShare) return std::nullopt;
  if (saved.next) saved.next->nodes.put_top(job, saved.next->buckets, old.shape.summarizer);
  job.phase("drop the old " + old.name, [&](Phase&) { drop_trees_before(saved); });
  if (saved.next) return saved.next;

  const History& history = saved.history;
  const double added_bytes =
      saved.step.next_dt ? old.migration->share() * Migration::kStoredBytes : 0;
  TreeWriter writer(job, {old.name, old.layout, old.space, old.shape, history.buckets()},
                    name_after(old), saved.step.next_dt,
                    std::bind_front(home_of, std::cref(history.base())));
  writer.run(Renewal(job, history, added_bytes)
                 .pass([&](Phase& phase, std::uint64_t bucket, const BucketReplay::Result& result) {
                   writer.write(phase, bucket, result.points, result.workspace);
                 }));
  writer.tree().nodes.put_top(job, history.buckets(), old.shape.summarizer);
  job.phase("drop the logs of " + old.name, [&](Phase&) { history.drop(); });
  return writer.tree();
}

PointSet settle_logged(Job& job, const SavedStep& saved) {
  const Tree& old = saved.old;
  const History& history = saved.history;
  job.phase("drop the old " + old.name, [&](Phase&) { drop_trees(saved); });
  const auto output = fresh_array<Point>(job, old.name + ".moved", old.layout.points);
  const auto store = [&](Phase&, std::uint64_t bucket, const BucketReplay::Result& result) {
    const Range range = history.buckets().points_of(bucket);
    output.put(range.begin, result.points);
    if (old.layout.exceeds_caches(sizeof(Point))) output.evict_first(range);
  };
  run_pass(job, Renewal(job, history, 0).pass(store));
  job.phase("drop the logs of " + old.name, [&](Phase&) {
    history.drop();
    history.buckets().drop();
  });
  return {old.name, old.layout, output, old.space};
}

void drop_logged(const SavedStep& saved) {
  drop_trees(saved);
  saved.history.drop();
  saved.history.buckets().drop();
}

}  // namespace epocharray::trees
