#include "trees/motion/step_passes.h"

#include "base/check.h"
#include "dataflow/passes/arrays.h"
#include "trees/motion/arrivals.h"
#include "trees/motion/drift.h"
#include "trees/motion/force_log.h"
#include "trees/motion/kick.h"
#include "trees/motion/replay.h"
#include "trees/sort/tree_writer.h"
#include "trees/stored/batch_pass.h"
#include "trees/stored/unusable.h"

namespace epocharray::trees {
namespace {

constexpr char kStrays[] = "motion.strays";
/// The memory for each point of a bucket while it is collected and sorted.
constexpr std::uint64_t kBytesPerPoint = sizeof(Point) + LocalTree::kWorkspaceBytes;
/// A batch of arrivals is announced this many points before it is due. A prefetcher needs one turn
/// to get the nodes around it, and another for the points.
constexpr std::uint64_t kAnnouncedPoints = 2 * Batch::kMaxPoints;

/// With a `log`, the accelerations are rounded first. Arrivals have `places`.
void kick_by_law(const ForceKick& kick, const Batch& batch, std::span<ActivePoint> active,
                 ForceLogWriter* log, std::span<const std::uint32_t> places) {
  const auto memory = std::make_unique_for_overwrite<Acceleration[]>(active.size());
  const std::span accelerations(memory.get(), active.size());
  kick.pull(batch, active, accelerations);
  if (log != nullptr) log->add(accelerations, places);
  if (kick.witness) kick.witness(batch, active, accelerations);
  accelerate(kick.law, batch.points, accelerations, active);
}

/// Kicks a batch's points, or those of them that are chosen. For one thread.
class Kicker {
 public:
  explicit Kicker(const StepPasses& passes) : passes_(passes) {}
  /// If the step is logged, this logs the kicks of the points that the bucket will hold.
  Kicker(const StepPasses& passes, std::uint64_t bucket) : passes_(passes), bucket_(bucket) {
    const SavedStep& saved = passes.saved;
    if (!saved.is_logged()) return;
    const StepFactors factors{passes.forces->law, saved.step.dt,
                              saved.old.migration ? saved.old.migration->dt() : 0,
                              saved.step.remainders != StepRemainders::none};
    log_.emplace(factors, passes.forces->accuracy,
                 saved.history.buckets().points_of(bucket).size());
  }

  /// Returns the points for which `is_active` holds, kicked. Valid until the next call.
  std::span<const ActivePoint> run(const Batch& batch, auto is_active,
                                   std::span<const std::uint32_t> places) {
    active_.resize(std::max(active_.size(), batch.points.size()));  // Growing fills with zeros.
    ActivePoint* const active = active_.data();
    std::size_t count = 0;
    for (std::uint32_t place = 0; const Point& point : batch.points) {
      prefetch_ahead(&point);
      prefetch_ahead(&active[count]);
      active[count].place = place++;
      active[count].state = state_of(point);
      count += is_active(point);
    }
    if (count > 0 && log_) {
      kick_by_law(*passes_.forces, batch, {active, count}, &*log_, places);
    } else if (count > 0 && passes_.kick) {
      passes_.kick(batch, {active, count});
    }
    return {active, count};
  }
  std::span<const ActivePoint> run(const Batch& batch, std::span<const std::uint32_t> places = {}) {
    return run(
        batch, [](const Point&) { return true; }, places);
  }

  void finish() {
    if (log_) put_log(passes_.saved.history.steps.back(), bucket_, log_->finish());
  }

 private:
  const StepPasses& passes_;
  std::uint64_t bucket_ = 0;
  std::optional<ForceLogWriter> log_;
  std::vector<ActivePoint> active_;
};

Drift drift_of(const SavedStep& saved, const Box& usual = kUsableBox) {
  return {saved.old.space, saved.step.dt, saved.step.remainders != StepRemainders::none, usual};
}

/// Returns true only if the point has ended in the drift's usual box. A refused point is reported.
[[gnu::always_inline]] inline bool move_point(const Drift& drift, Phase& phase, const Point& before,
                                              const PointState& state, Point& into) {
  const Drift::End end = drift.move(before, state, into);
  if (end == Drift::End::unusable) [[unlikely]] {
    report_unusable(phase, into.id, {&into, 1});
    into = before;  // The pass must be able to sort it.
  }
  return end == Drift::End::usual;
}

/// Moves each of the `active` points to the next place of `into`, and calls `note_unusual` for
/// those that may have left the drift's usual box.
void move_points(const Drift drift, const Batch& batch, std::span<const ActivePoint> active,
                 Point* into, auto note_unusual) {
  const Point* const points = batch.points.data();
  for (const ActivePoint& one : active) {
    prefetch_ahead(&one);
    prefetch_ahead(&points[one.place]);
    prefetch_ahead(into);
    if (!move_point(drift, batch.phase, points[one.place], one.state, *into)) note_unusual(*into);
    ++into;
  }
}

/// All of the batch's points must be `active`. Each is written at the index that it had in the
/// tree.
void write_moved(const Drift& drift, const Batch& batch, std::span<const ActivePoint> active,
                 const Array<Point>& output, bool as_changes) {
  for (Range rest = batch.range(); !rest.empty();) {
    const Range part{rest.begin, std::min(rest.end, output.block_of(rest.begin).end)};
    const Checkout<Point> moved = output.overwrite(part);
    move_points(drift, batch, active.subspan(part.begin - batch.first, part.size()), moved.data(),
                [](const Point&) {});
    for (std::size_t i = 0; as_changes && i < part.size(); ++i) {
      toggle_carried(moved[i], batch.points[part.begin - batch.first + i]);
    }
    rest.begin = part.end;
  }
}

/// The arrays that a pass discards as it goes.
std::vector<RawArray> consumed_by(const StepPasses& passes) {
  const Tree& tree = passes.saved.old;
  std::vector<RawArray> arrays{tree.points.states()};
  if (tree.neighbourhoods) arrays.push_back(*tree.neighbourhoods);
  if (!passes.kick) arrays.push_back(tree.points.sources());
  return arrays;
}

std::int64_t grown_bytes_of_states(const Step& step) {
  return step.remainders == StepRemainders::fresh ? sizeof(Velocity64) : 0;
}

void discard_input(const StepPasses& passes, Range points) {
  for (const RawArray& array : consumed_by(passes)) discard_whole_blocks(array, points);
}

/// Collects the points that one bucket of the next tree holds, kicked and moved.
class BucketMover {
 public:
  /// `points` has room for exactly those points, and `workspace` has two words for each.
  BucketMover(const StepPasses& passes, Phase& phase, std::uint64_t bucket, std::span<Point> points,
              std::span<std::uint64_t> workspace)
      : tree_(passes.saved.old),
        phase_(phase),
        cell_(tree_.buckets, bucket),
        drift_(drift_of(passes.saved, cell_.box())),
        kicker_(passes, bucket),
        room_(points.first(points.size() - tree_.migration->arrivals(bucket))),
        arrivals_(tree_, phase, bucket, points.subspan(room_.size()), workspace,
                  /*needs_trees=*/passes.kick != nullptr) {}

  /// Kicks and moves the batch's points that stay. A point that is heading for another bucket is
  /// kicked there, as an arrival.
  void add(Batch batch) {
    batch.upcoming_scattered = arrivals_.due_by(batch.range().end + kAnnouncedPoints);
    const auto stays = [forecast = Migration::Forecast(*tree_.migration, cell_)](
                           const Point& point) { return forecast.stays(point); };
    const std::span<const ActivePoint> active = kicker_.run(batch, stays, {});
    EA_CHECK(active.size() <= room_.size());
    move_points(drift_, batch, active, room_.data(),
                [&](const Point& point) { note_stray(point); });
    room_ = room_.subspan(active.size());
    move_arrivals_due_by(batch.range().end);
  }

  void finish() {
    move_arrivals_due_by(tree_.layout.points);
    EA_CHECK(room_.empty());
    phase_.sum(kStrays, strays_);
    kicker_.finish();
  }

 private:
  /// Each arrival is overwritten by its moved self.
  void move_arrivals_due_by(std::uint64_t index) {
    while (arrivals_.due_by(index) != nullptr) {
      const std::unique_ptr<ArrivalBatch> due = arrivals_.take();
      Batch batch = due->batch();
      batch.upcoming_scattered = arrivals_.due_by(index + kAnnouncedPoints);
      for (const auto& [place, state] : kicker_.run(batch, due->places())) {
        Point& moved = due->original_of(place);
        if (!move_point(drift_, phase_, batch.points[place], state, moved)) note_stray(moved);
      }
    }
  }

  void note_stray(const Point& point) { strays_ += cell_.route(point) != cell_.bucket(); }

  const Tree& tree_;
  Phase& phase_;
  const Buckets::Cell cell_;
  const Drift drift_;
  Kicker kicker_;
  std::span<Point> room_;  // What is left for the points that stay.
  Arrivals arrivals_;
  std::uint64_t strays_ = 0;
};

BatchPass::Cut by_buckets(const Tree& tree) {
  return [&tree](std::uint64_t bucket) { return tree.buckets.points_of(bucket); };
}

/// A pass whose items each collect a bucket of the next tree.
class BucketPass {
 public:
  struct Collected {
    std::span<Point> points;
    std::span<std::uint64_t> workspace;  ///< To sort them.
  };

  BucketPass(const StepPasses& passes, const Buckets& buckets)
      : passes_(passes),
        buckets_(buckets),
        scratch_(passes.job,
                 kUsualBucketShare * buckets.total_points() / buckets.count() * kBytesPerPoint,
                 buckets.most_points() * kBytesPerPoint),
        batches_(passes.job, passes.saved.old, by_buckets(passes.saved.old),
                 BatchPass::CacheLeft::little) {}

  /// It refers to this object.
  Pass pass(const Schedule& schedule, const BatchPass::ItemBody& body) {
    Pass pass = batches_.pass(passes_.name, schedule, body);
    pass.is_cpu_bound = passes_.kick != nullptr;
    return pass;
  }

  /// Valid until the thread's next call.
  Collected collect(Phase& phase, std::uint64_t bucket) {
    const std::uint64_t count = buckets_.points_of(bucket).size();
    const std::span memory = scratch_.for_item(count * kBytesPerPoint);
    const std::span points(reinterpret_cast<Point*>(memory.data()), count);
    const std::span workspace(reinterpret_cast<std::uint64_t*>(points.data() + count),
                              count * LocalTree::kWorkspaceWords);
    Phase::overlap_saves([&] {
      BucketMover mover(passes_, phase, bucket, points, workspace);
      batches_.for_each_batch(phase, bucket, [&](const Batch& batch) { mover.add(batch); });
      mover.finish();
    });
    if (const auto next = batches_.next_item()) passes_.saved.old.migration->prefetch(*next);
    return {points, workspace};
  }

 private:
  const StepPasses& passes_;
  const Buckets& buckets_;
  ItemScratch scratch_;
  BatchPass batches_;
};

/// The direction alternates with the trees' numbers, so that a step begins with the blocks that the
/// pass before it has left in the caches.
bool has_even_number(const Tree& tree) { return (tree.points.name().back() - '0') % 2 == 0; }

double stray_share_in(const PassResults& results, const Tree& tree) {
  return results.integer(kStrays, Reduce::sum) / (tree.layout.points + 1.0);
}

}  // namespace

Kick ForceKick::unlogged() const {
  return [kick = *this](const Batch& batch, std::span<ActivePoint> active) {
    kick_by_law(kick, batch, active, nullptr, {});
  };
}

int home_of(const Tree& tree, std::uint64_t bucket) {
  const Range points = tree.buckets.points_of(bucket);
  return points.empty() ? -1 : tree.points.home_of(points.begin + points.size() / 2);
}

std::string name_after(const Tree& old) {
  const History& history = history_of(old);
  for (int number = 0;; ++number) {
    std::string name = old.name + ".tree" + std::to_string(number);
    const auto has_it = [&](const LoggedStep& step) { return step.from.points.name() == name; };
    if (name != old.points.name() && std::ranges::none_of(history.steps, has_it)) return name;
  }
}

DiskBudget StepPasses::budget(bool wants_to_log) const {
  const Tree& tree = saved.old;
  DiskBudget::Rewrite rewrite{.consumed = consumed_by(*this), .wants_to_log = wants_to_log};
  if (kick) {
    rewrite.kept = {tree.points.sources()};
    rewrite.added_bytes = saved.step.filled_bytes;
    rewrite.grown_bytes = grown_bytes_of_states(saved.step);
  }
  if (tree.migration) {
    rewrite.beside = {tree.migration->records()};
    if (saved.step.next_dt) {
      const Migration& last = *tree.migration;
      rewrite.added_bytes += last.share() * Migration::kStoredBytes;
      rewrite.is_guess = last.share() * std::abs(*saved.step.next_dt) >=
                         Migration::kSafeShare * std::abs(last.dt());
    }
  }
  if (tree.derived && tree.derived->runs) rewrite.beside.push_back(tree.derived->runs->records());
  std::ranges::copy(history_of(tree).large_arrays(), std::back_inserter(rewrite.beside));
  return {job, tree.layout, rewrite};
}

PassResults StepPasses::move_into_tree(const DiskBudget& budget, const Buckets& buckets) const {
  const Tree& old = saved.old;
  TreeWriter writer(job, {old.name, old.layout, old.space, old.shape, buckets}, name_after(old),
                    saved.step.next_dt, std::bind_front(home_of, std::cref(old)));
  const Pace pace = budget.pace(buckets.count(), has_even_number(old));
  const bool is_base = saved.is_logged() && !old.derived;
  BucketPass collector(*this, buckets);
  Pass pass = collector.pass(pace.schedule, [&](Phase& phase, std::uint64_t bucket) {
    const auto [points, workspace] = collector.collect(phase, bucket);
    writer.write(phase, bucket, points, workspace);
    if (!is_base && pace.must_discard(bucket)) discard_input(*this, old.buckets.points_of(bucket));
  });
  pass.most_begun = pace.most_begun;
  PassResults results;
  const auto run = [&] { results = writer.run(std::move(pass)); };
  std::shared_ptr<const DerivedPoints> derived;
  if (saved.is_logged()) {
    derived = derive_from(job, saved.history, writer.tree(), run);
  } else {
    run();
  }
  saved.next = writer.tree();
  saved.next->derived = derived;
  saved.stray_share = stray_share_in(results, old);
  return results;
}

PassResults StepPasses::kick_into_log() const {
  const Tree& old = saved.old;
  Schedule schedule = Schedule::even(old.buckets.count(), old.layout.shards, 1);
  if (has_even_number(old)) schedule = schedule.backwards();
  if (old.migration) {
    BucketPass collector(*this, saved.history.buckets());
    PassResults results =
        run_pass(job, collector.pass(schedule, std::bind_front(&BucketPass::collect, &collector)));
    saved.stray_share = stray_share_in(results, old);
    return results;
  }
  BatchPass batches(job, old, by_buckets(old));
  return run_pass(job, batches.pass(name, schedule, [&](Phase& phase, std::uint64_t bucket) {
    Kicker kicker(*this, bucket);
    const Drift drift = drift_of(saved);
    batches.for_each_batch(phase, bucket, [&](const Batch& batch) {
      for (const auto& [place, state] : kicker.run(batch)) {
        Point moved;  // Only to refuse it now if it is unusable.
        move_point(drift, phase, batch.points[place], state, moved);
      }
    });
    kicker.finish();
  }));
}

PassResults StepPasses::move_into_set(const DiskBudget& budget) const {
  const Tree& old = saved.old;
  const Layout& layout = old.layout;
  const bool as_changes = saved.step.then == Then::read && kick && !old.neighbourhoods &&
                          budget.may_keep_input(saved.step.remainders == StepRemainders::none);
  const Array<Point> output(fresh_array(job, {old.name + ".moved", layout.points, sizeof(Point),
                                              as_changes ? "" : record_type<Point>()}));
  saved.settled = {old.name, layout, as_changes ? SetPoints(output, old.points) : output,
                   old.space};
  const Pace pace = budget.pace(layout.items());
  BatchPass batches(job, old, std::bind_front(&Layout::item, &layout));
  const auto body = [&](Phase& phase, std::uint64_t item) {
    output.prefetch(layout.item(item), Intent::overwrite);
    Kicker kicker(*this);
    batches.for_each_batch(phase, item, [&](const Batch& batch) {
      const std::span<const ActivePoint> active = kicker.run(batch);
      Phase::repeatable([&] { write_moved(drift_of(saved), batch, active, output, as_changes); });
      if (layout.exceeds_caches(sizeof(Point))) output.evict_first(batch.range());
    });
    if (!as_changes && pace.must_discard(item)) discard_input(*this, layout.item(item));
  };
  Pass pass = batches.pass(name, pace.schedule, body);
  pass.most_begun = pace.most_begun;
  return run_pass(job, pass);
}

PassResults StepPasses::kick_in_place(double& migrant_share) const {
  Tree& tree = saved.old;
  const Array<PointState>& states = tree.points.states();
  const DiskBudget budget(job, tree.layout,
                          {.consumed = consumed_by(*this),
                           .beside = {tree.points.sources()},
                           .added_bytes = saved.step.filled_bytes + Migration::kUsualBytesPerPoint,
                           .grown_bytes = grown_bytes_of_states(saved.step),
                           .is_guess = saved.step.then == Then::rebuild});
  MigrationPass migration(
      job, tree, saved.step.then == Then::rebuild ? std::optional(saved.step.dt) : std::nullopt);
  BatchPass batches(job, tree, by_buckets(tree));
  const auto body = [&](Phase& phase, std::uint64_t bucket) {
    auto migrants = migration.writer(phase, bucket, /*may_store_early=*/true);
    Kicker kicker(*this);
    const Drift drift = drift_of(saved);
    std::vector<PointState> kicked;
    batches.for_each_batch(phase, bucket, [&](const Batch& batch) {
      kicked.clear();
      for (const ActivePoint& active : kicker.run(batch)) {
        Point moved;  // Only to refuse it now if it is unusable.
        move_point(drift, phase, batch.points[active.place], active.state, moved);
        kicked.push_back(state_of(moved));
        const Point point = join(source_of(batch.points[active.place]), kicked.back());
        if (migrants) migrants->add({&point, 1});
      }
      states.put(batch.first, kicked);
    });
    if (migrants) migrants->finish();
    if (tree.neighbourhoods)
      discard_whole_blocks(*tree.neighbourhoods, tree.buckets.points_of(bucket));
  };
  PassResults results =
      migration.run(batches.pass(name, budget.schedule(tree.buckets.count()), body));
  tree.migration = migration.result();
  migrant_share = migration.share();
  if (tree.neighbourhoods) std::exchange(tree.neighbourhoods, {})->drop();  // The states have them.
  return results;
}

}  // namespace epocharray::trees
