#include "trees/motion/step_passes.h"

#include "base/check.h"
#include "trees/memory/local_tree.h"
#include "trees/passes/arrays.h"
#include "trees/sort/tree_writer.h"
#include "trees/stored/batch_pass.h"
#include "trees/stored/unusable.h"

namespace epocharray::trees {
namespace {

constexpr char kStrays[] = "motion.strays";
/// A bucket's arrivals come from all around it, and are kicked in batches of their own.
constexpr std::uint64_t kArrivalsPerBatch = 1 << 13;
/// They form thin sheets, in which a leaf of the usual count would be much wider than usual.
constexpr std::uint32_t kArrivalLeafPoints = 256;

/// Kicks a batch's points, or those of them that are chosen. For one thread.
class Kicker {
 public:
  explicit Kicker(const Kick& kick) : kick_(kick) {}

  /// Valid until the next call.
  std::span<const ActivePoint> run(const Batch& batch, auto is_active) {
    active_.resize(batch.points.size());
    std::size_t count = 0;
    for (std::uint32_t place = 0; const Point& point : batch.points) {
      active_[count] = {place++, state_of(point)};
      count += is_active(point);
    }
    if (kick_ && count > 0) kick_(batch, {active_.data(), count});
    return {active_.data(), count};
  }
  std::span<const ActivePoint> run(const Batch& batch) {
    return run(batch, [](const Point&) { return true; });
  }

 private:
  const Kick& kick_;
  std::vector<ActivePoint> active_;
};

/// A point that would get an unusable coordinate is reported, and stays where it was: the pass must
/// be able to sort it.
inline Point moved(const Batch& batch, const ActivePoint& active, double dt) {
  const Point& before = batch.points[active.place];
  Point point = join(source_of(before), active.state);
  drift(point, dt);
  if (is_usable(point.position)) [[likely]] {
    return point;
  }
  report_unusable(batch.phase, point.id, std::vector{point});
  return before;
}

/// The arrays that a pass discards as it goes.
std::vector<RawArray> consumed_by(const StepPasses& passes) {
  const Tree& tree = passes.saved.old;
  std::vector<RawArray> arrays{tree.points.states()};
  if (tree.neighbourhoods) arrays.push_back(*tree.neighbourhoods);
  if (!passes.kick) arrays.push_back(tree.points.sources());
  return arrays;
}

/// The last phase leaves its input to be dropped. Giving that space back now would stall the disks
/// just when everybody waits for the top of the tree.
void discard_input(const StepPasses& passes, const Schedule& schedule, std::uint64_t item,
                   Range points) {
  if (schedule.phase_of(item) + 1 == schedule.phases()) return;
  for (const RawArray& array : consumed_by(passes)) discard_whole_blocks(array, points);
}

/// Collects the points that one bucket of the next tree holds, kicked and moved.
class BucketMover {
 public:
  /// `points` has room for exactly those.
  BucketMover(const StepPasses& passes, Phase& phase, std::uint64_t bucket, std::span<Point> points)
      : tree_(passes.saved.old),
        migration_(*tree_.migration),
        phase_(phase),
        bucket_(bucket),
        cell_(tree_.buckets, bucket),
        kicker_(passes.kick),
        is_kicking_(passes.kick != nullptr),
        points_(points) {}

  /// Those that are heading for another bucket are kicked by that one.
  void add_own(const Batch& batch) {
    const auto stays = [&](const Point& point) {
      return migration_.destination(cell_, point) == bucket_;
    };
    add(batch, kicker_.run(batch, stays));
  }

  void add_arrivals() {
    const std::uint64_t arrivals = migration_.arrivals(bucket_);
    const std::uint64_t batches = ceil_div(arrivals, kArrivalsPerBatch);
    std::vector<Migration::Migrant> migrants;
    for (std::uint64_t batch = 0, first = 0; batch < batches; ++batch, first += migrants.size()) {
      migrants.resize(arrivals * (batch + 1) / batches - first);
      migration_.read(bucket_, first, migrants);
      add_arrivals(migrants);
    }
    EA_CHECK(count_ == points_.size());
    phase_.sum(kStrays, strays_);
  }

 private:
  /// A kick needs a tree over its batch.
  void add_arrivals(std::span<const Migration::Migrant> migrants) {
    std::vector<Point> unsorted, points;
    std::vector<std::uint64_t> indices;
    for (const Migration::Migrant& migrant : migrants) {
      unsorted.push_back(migrant.point);
      unsorted.back().user = unsorted.size() - 1;  // To find the migrant again after the sort.
    }
    const auto take = [&](std::span<const Point> leaf) {
      for (const Point& point : leaf) {
        points.push_back(migrants[point.user].point);
        indices.push_back(migrants[point.user].index);
      }
    };
    LocalTree local;
    std::vector<std::uint64_t> workspace(unsorted.size() * LocalTree::kWorkspaceWords);
    if (is_kicking_) {
      local.build(unsorted, workspace, {std::min(kArrivalLeafPoints, tree_.shape.leaf_points)},
                  take);
    } else {
      take(unsorted);
    }
    const Batch batch{
        .phase = phase_, .points = points, .nodes = local.nodes(), .indices = indices};
    add(batch, kicker_.run(batch));
  }

  void add(const Batch& batch, std::span<const ActivePoint> active) {
    EA_CHECK(count_ + active.size() <= points_.size());
    for (const ActivePoint& one : active) {
      const Point& point = points_[count_++] = moved(batch, one, migration_.dt());
      strays_ += cell_.route(point) != bucket_;
    }
  }

  const Tree& tree_;
  const Migration& migration_;
  Phase& phase_;
  const std::uint64_t bucket_;
  const Buckets::Cell cell_;
  Kicker kicker_;
  const bool is_kicking_;
  const std::span<Point> points_;
  std::size_t count_ = 0;
  std::uint64_t strays_ = 0;
};

BatchPass::Cut by_buckets(const Tree& tree) {
  return [&tree](std::uint64_t bucket) { return tree.buckets.points_of(bucket); };
}

}  // namespace

DiskBudget StepPasses::budget() const {
  const Tree& tree = saved.old;
  DiskBudget::Rewrite rewrite{.consumed = consumed_by(*this)};
  if (kick) {
    rewrite.kept = {tree.points.sources()};
    rewrite.added_bytes = saved.step.filled_bytes;
  }
  if (tree.migration) {
    rewrite.beside = {tree.migration->records()};
    if (saved.step.next_dt)
      rewrite.added_bytes += tree.migration->share() * Migration::kStoredBytes;
  }
  return {job, tree.layout, rewrite};
}

PassResults StepPasses::move_into_tree(const DiskBudget& budget, const Buckets& buckets) const {
  const Tree& old = saved.old;
  EA_CHECK(old.migration->dt() == saved.step.dt);
  TreeWriter writer(job, {old.name, old.layout, old.shape, buckets}, old.points.name(),
                    saved.step.next_dt);
  const ThreadScratch scratch(job,
                              buckets.most_points() * (sizeof(Point) + LocalTree::kWorkspaceBytes));
  const Schedule schedule = budget.schedule(buckets.count());
  BatchPass batches(job, old, by_buckets(old));
  const auto body = [&](Phase& phase, std::uint64_t bucket) {
    const std::span points = scratch.get<Point>(buckets.points_of(bucket).size());
    writer.expect(bucket);
    old.migration->prefetch(bucket);
    BucketMover mover(*this, phase, bucket, points);
    batches.for_each_batch(phase, bucket, [&](const Batch& batch) { mover.add_own(batch); });
    mover.add_arrivals();
    discard_input(*this, schedule, bucket, old.buckets.points_of(bucket));
    writer.write(phase, bucket, points,
                 scratch.get<std::uint64_t>(points.size() * LocalTree::kWorkspaceWords,
                                            points.size_bytes()));
  };
  PassResults results = writer.run(batches.pass(name, schedule, body));
  saved.next = writer.tree();
  saved.stray_share = results.integer(kStrays, Reduce::sum) / (old.layout.points + 1.0);
  return results;
}

PassResults StepPasses::move_into_set(const DiskBudget& budget) const {
  const Tree& old = saved.old;
  const Layout& layout = old.layout;
  const Array<Point> output = fresh_array<Point>(job, old.name + ".moved", layout.points);
  saved.settled = {old.name, layout, output};
  const Schedule schedule = budget.schedule(layout.items());
  BatchPass batches(job, old, std::bind_front(&Layout::item, &layout));
  const auto body = [&](Phase& phase, std::uint64_t item) {
    output.prefetch(layout.item(item), Intent::overwrite);
    Kicker kicker(kick);
    batches.for_each_batch(phase, item, [&](const Batch& batch) {
      const std::span<const ActivePoint> active = kicker.run(batch);
      for (std::size_t i = 0; i < active.size();) {
        const std::uint64_t end =
            std::min(batch.first + active.size(), output.block_of(batch.first + i).end);
        for (Point& point : output.overwrite({batch.first + i, end})) {
          point = moved(batch, active[i++], saved.step.dt);
        }
      }
    });
    discard_input(*this, schedule, item, layout.item(item));
  };
  return run_pass(job, batches.pass(name, schedule, body));
}

PassResults StepPasses::kick_in_place(double& migrant_share) const {
  Tree& tree = saved.old;
  const Array<PointState>& states = tree.points.states();
  const DiskBudget budget(
      job, tree.layout,
      {.consumed = consumed_by(*this),
       .beside = {tree.points.sources()},
       .added_bytes = saved.step.filled_bytes + Migration::kUsualBytesPerPoint});
  MigrationPass migration(
      job, tree, saved.step.then == Then::rebuild ? std::optional(saved.step.dt) : std::nullopt);
  BatchPass batches(job, tree, by_buckets(tree));
  const auto body = [&](Phase& phase, std::uint64_t bucket) {
    auto migrants = migration.writer(phase, bucket, /*may_store_early=*/true);
    Kicker kicker(kick);
    std::vector<PointState> kicked;
    batches.for_each_batch(phase, bucket, [&](const Batch& batch) {
      kicked.clear();
      for (const ActivePoint& active : kicker.run(batch)) {
        moved(batch, active, saved.step.dt);  // To report it now if it is unusable.
        kicked.push_back(active.state);
        const Point point = join(source_of(batch.points[active.place]), active.state);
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
