#include "trees/motion/step_passes.h"

#include "base/check.h"
#include "dataflow/passes/arrays.h"
#include "trees/memory/local_tree.h"
#include "trees/remainders.h"
#include "trees/sort/tree_writer.h"
#include "trees/stored/batch_pass.h"
#include "trees/stored/unusable.h"

namespace epocharray::trees {
namespace {

constexpr char kStrays[] = "motion.strays";
/// The memory for each point of a bucket while it is collected and sorted.
constexpr std::uint64_t kBytesPerPoint = sizeof(Point) + LocalTree::kWorkspaceBytes;
/// Nine buckets in ten have at most this many times the mean number of points.
constexpr double kUsualBucketShare = 1.15;
/// Arrivals are the migrants that enter a bucket. These are the most that are read at a time, and
/// the most that are kicked in one batch.
constexpr std::uint64_t kArrivalsPerRead = 1 << 14;
constexpr std::uint64_t kArrivalsPerBatch = 1 << 12;
/// Arrivals form thin sheets, in which a leaf with the usual number of points would be much wider
/// than usual.
constexpr std::uint32_t kArrivalLeafPoints = 128;
/// Arrivals that are few, or that land among no batch, lie far apart. A solver holds the sources
/// around all points of one leaf at once, so the leaves of such arrivals must have few points.
constexpr std::uint64_t kFewArrivals = 256;
constexpr std::uint32_t kSparseLeafPoints = 16;
/// If more than this share of a bucket's points are arrivals, they come from far away, as in a core
/// whose orbits the step does not resolve. Arrivals that land together then started nowhere near
/// each other.
constexpr double kMostNearbyArrivals = 0.3;
/// `reaches` opens no node with at most this many points. The boxes of such nodes leave few gaps
/// between them, and overlap little.
constexpr std::uint64_t kLandingPoints = 1 << 12;
constexpr double kLandingSteps = 2;

/// Kicks a batch's points, or those of them that are chosen. For one thread.
class Kicker {
 public:
  explicit Kicker(const Kick& kick) : kick_(kick) {}

  /// Returns the points for which `is_active` holds, kicked. Valid until the next call.
  std::span<const ActivePoint> run(const Batch& batch, auto is_active) {
    active_.resize(std::max(active_.size(), batch.points.size()));  // Growing fills with zeros.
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
[[gnu::always_inline]] inline void move_point(const Batch& batch, const ActivePoint& active,
                                              const Space& space, const Step& step, Point& into) {
  const Point& before = batch.points[active.place];
  const PointState& state = active.state;
  into = {before.id, before.position, state.velocity, before.mass, state.neighbourhood, state.user};
  if (step.remainders == StepRemainders::none) {
    drift(into, step.dt, space);
  } else {
    drift64(into, step.dt, space);
  }
  if (is_usable(into.position)) [[likely]]
    return;
  report_unusable(batch.phase, into.id, {&into, 1});
  into = before;
}

/// All of the batch's points must be `active`. Each is written at the index that it had in the
/// tree.
void write_moved(const Batch& batch, std::span<const ActivePoint> active, const Space& space,
                 const Step& step, const Array<Point>& output) {
  for (std::size_t i = 0; i < active.size();) {
    const std::uint64_t end =
        std::min(batch.first + active.size(), output.block_of(batch.first + i).end);
    for (Point& point : output.overwrite({batch.first + i, end})) {
      move_point(batch, active[i++], space, step, point);
    }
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

/// The last phase discards nothing, and leaves its input to be dropped later. Freeing that space
/// now would stall the disks just when all workers wait for the top of the tree.
void discard_input(const StepPasses& passes, const Schedule& schedule, std::uint64_t item,
                   Range points) {
  if (schedule.phase_of(item) + 1 == schedule.phases()) return;
  for (const RawArray& array : consumed_by(passes)) discard_whole_blocks(array, points);
}

bool reaches(const Box& path, std::span<const Node> nodes, const Node& node) {
  unsigned meets = 1;
  for (int axis = 0; axis < 3; ++axis) {
    meets &= unsigned{path.high[axis] >= node.box.low[axis]} &
             unsigned{path.low[axis] <= node.box.high[axis]};
  }
  if (meets == 0 || node.is_leaf() || node.points.size() <= kLandingPoints) return meets != 0;
  return reaches(path, nodes, nodes[node.children]) ||
         reaches(path, nodes, nodes[node.children + 1]);
}

/// Whether a drift of a few times `dt` would take the point among the batch's points. Its own drift
/// may end just short of them, since the boxes of nodes are tight.
bool lands_among(const Batch& batch, Point point, const Space& space, double dt) {
  if (space.periodic()) {  // Start from the periodic image whose drift does not wrap.
    drift(point, dt, space);
    drift(point, -dt);
  }
  Box path{point.position, point.position};
  drift(point, kLandingSteps * dt);
  path.include(point.position);
  return reaches(path, batch.nodes, batch.nodes[0]);
}

/// Some of a bucket's arrivals, with the tree over them that a kick needs.
class ArrivalBatch {
 public:
  /// `chosen` indexes both `arrivals` and `indices`. Without a `shape`, no tree is built.
  ArrivalBatch(Phase& phase, std::span<const Point> arrivals,
               std::span<const std::uint64_t> indices, std::span<const std::uint64_t> chosen,
               const std::optional<TreeShape>& shape)
      : places_(chosen.begin(), chosen.end()), batch_{phase} {
    if (shape) sort(arrivals, *shape);
    for (const std::uint64_t place : places_) {
      points_.push_back(arrivals[place]);
      indices_.push_back(indices[place]);
    }
    batch_.points = points_;
    batch_.indices = indices_;
    batch_.nodes = tree_.nodes();
  }
  ArrivalBatch(const ArrivalBatch&) = delete;

  const Batch& batch() const { return batch_; }
  std::uint64_t place_of(const ActivePoint& active) const { return places_[active.place]; }

 private:
  void sort(std::span<const Point> arrivals, const TreeShape& shape) {
    std::vector<Point> tagged;
    for (const std::uint64_t place : places_) tagged.emplace_back(arrivals[place]).user = place;
    std::vector<std::uint64_t> workspace(tagged.size() * LocalTree::kWorkspaceWords);
    places_.clear();
    tree_.build(tagged, workspace, shape, [&](std::span<const Point> leaf) {
      for (const Point& point : leaf) places_.push_back(point.user);
    });
  }

  std::vector<std::uint64_t> places_;
  std::vector<Point> points_;
  std::vector<std::uint64_t> indices_;
  LocalTree tree_;
  Batch batch_;
};

/// Collects the points that one bucket of the next tree holds, kicked and moved.
///
/// The arrivals come from all around the bucket. Each is kicked soon after the batch of the
/// bucket's own points among which it will land, because both need mostly the same sources, which
/// are then cached. The arrival waits for one more batch, so that its other sources can be
/// prefetched meanwhile. Arrivals from far away are instead kicked last, in the order of the old
/// tree.
class BucketMover {
 public:
  /// `points` has room for exactly those points, and `workspace` has two words for each.
  BucketMover(const StepPasses& passes, Phase& phase, std::uint64_t bucket, std::span<Point> points,
              std::span<std::uint64_t> workspace)
      : tree_(passes.saved.old),
        migration_(*tree_.migration),
        step_(passes.saved.step),
        phase_(phase),
        bucket_(bucket),
        cell_(tree_.buckets, bucket),
        kicker_(passes.kick),
        is_kicking_(passes.kick != nullptr),
        arrivals_(points.last(migration_.arrivals(bucket))),
        room_(points.first(points.size() - arrivals_.size())),
        indices_(workspace.first(arrivals_.size())),
        waiting_(workspace.last(arrivals_.size())),
        come_from_afar_(arrivals_.size() > kMostNearbyArrivals * points.size()) {
    read_arrivals();
  }

  /// Kicks and moves the batch's points that stay. A point that is heading for another bucket is
  /// kicked there, as an arrival.
  void add(Batch batch) {
    batch.upcoming_scattered = due_ ? &due_->batch() : nullptr;
    const auto stays = [&](const Point& point) {
      return migration_.destination(cell_, point) == bucket_;
    };
    const std::span<const ActivePoint> active = kicker_.run(batch, stays);
    EA_CHECK(active.size() <= room_.size());
    for (std::size_t i = 0; i < active.size(); ++i) move(batch, active[i], room_[i]);
    room_ = room_.subspan(active.size());
    if (come_from_afar_) return;

    const auto landing = std::ranges::partition(waiting_, [&](std::uint64_t arrival) {
      return !lands_among(batch, arrivals_[arrival], tree_.space, migration_.dt());
    });
    queue_arrivals(landing.size(),
                   landing.size() < kFewArrivals ? kSparseLeafPoints : kArrivalLeafPoints);
  }

  void finish() {
    if (come_from_afar_) {
      std::ranges::sort(waiting_, {}, [&](std::uint64_t arrival) { return indices_[arrival]; });
    }
    queue_arrivals(waiting_.size(), come_from_afar_ ? kArrivalLeafPoints : kSparseLeafPoints);
    kick_due_before(nullptr);
    EA_CHECK(room_.empty());
    phase_.sum(kStrays, strays_);
  }

 private:
  void read_arrivals() {
    std::vector<Migration::Migrant> migrants;
    for (std::uint64_t next = 0; next < arrivals_.size();) {
      migrants.resize(std::min(kArrivalsPerRead, arrivals_.size() - next));
      migration_.read(bucket_, next, migrants);
      for (const Migration::Migrant& migrant : migrants) {
        arrivals_[next] = migrant.point;
        indices_[next] = migrant.index;
        waiting_[next] = next;
        ++next;
      }
    }
  }

  /// Makes batches of the last `count` waiting arrivals. The last of those batches is left in
  /// `due_`, and the others are kicked.
  void queue_arrivals(std::size_t count, std::uint32_t leaf_points) {
    std::optional<TreeShape> shape;
    if (is_kicking_) shape = {std::min(leaf_points, tree_.shape.leaf_points)};
    for (std::uint64_t batches = ceil_div(count, kArrivalsPerBatch); batches > 0; --batches) {
      const std::size_t some = count / batches;
      kick_due_before(
          std::make_unique<ArrivalBatch>(phase_, arrivals_, indices_, waiting_.last(some), shape));
      waiting_ = waiting_.first(waiting_.size() - some);
      count -= some;
    }
  }

  void kick_due_before(std::unique_ptr<ArrivalBatch> next) {
    if (due_) {
      Batch batch = due_->batch();
      batch.upcoming_scattered = next ? &next->batch() : nullptr;
      for (const ActivePoint& active : kicker_.run(batch)) {
        move(batch, active, arrivals_[due_->place_of(active)]);
      }
    }
    due_ = std::move(next);
  }

  void move(const Batch& batch, const ActivePoint& active, Point& into) {
    move_point(batch, active, tree_.space, step_, into);
    strays_ += cell_.route(into) != bucket_;
  }

  const Tree& tree_;
  const Migration& migration_;
  const Step step_;
  Phase& phase_;
  const std::uint64_t bucket_;
  const Buckets::Cell cell_;
  Kicker kicker_;
  const bool is_kicking_;
  const std::span<Point> arrivals_;         // Each is overwritten by its moved self.
  std::span<Point> room_;                   // What is left for the points that stay.
  const std::span<std::uint64_t> indices_;  // Each arrival's index in the old tree.
  std::span<std::uint64_t> waiting_;        // The arrivals that are in no batch yet.
  const bool come_from_afar_;
  std::unique_ptr<ArrivalBatch> due_;
  std::uint64_t strays_ = 0;
};

/// -1 if the bucket is empty.
int home_of(const Tree& tree, std::uint64_t bucket) {
  const Range points = tree.buckets.points_of(bucket);
  return points.empty() ? -1 : tree.points.home_of(points.begin + points.size() / 2);
}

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
  return {job, tree.layout, rewrite};
}

PassResults StepPasses::move_into_tree(const DiskBudget& budget, const Buckets& buckets) const {
  const Tree& old = saved.old;
  TreeWriter writer(job, {old.name, old.layout, old.space, old.shape, buckets}, old.points.name(),
                    saved.step.next_dt, [&](std::uint64_t bucket) { return home_of(old, bucket); });
  ItemScratch scratch(job, kUsualBucketShare * old.layout.points / buckets.count() * kBytesPerPoint,
                      buckets.most_points() * kBytesPerPoint);
  const Schedule schedule = budget.schedule(buckets.count());
  BatchPass batches(job, old, by_buckets(old));
  const auto body = [&](Phase& phase, std::uint64_t bucket) {
    const std::uint64_t count = buckets.points_of(bucket).size();
    const std::span memory = scratch.for_item(count * kBytesPerPoint);
    const std::span points(reinterpret_cast<Point*>(memory.data()), count);
    const std::span workspace(reinterpret_cast<std::uint64_t*>(points.data() + count),
                              count * LocalTree::kWorkspaceWords);
    Phase::overlap_saves([&] {
      BucketMover mover(*this, phase, bucket, points, workspace);
      batches.for_each_batch(phase, bucket, [&](const Batch& batch) { mover.add(batch); });
      mover.finish();
    });
    if (const auto next = batches.next_item()) old.migration->prefetch(*next);
    writer.write(phase, bucket, points, workspace);
    discard_input(*this, schedule, bucket, old.buckets.points_of(bucket));
  };
  Pass pass = batches.pass(name, schedule, body);
  pass.is_cpu_bound = kick != nullptr;
  PassResults results = writer.run(std::move(pass));
  saved.next = writer.tree();
  saved.stray_share = results.integer(kStrays, Reduce::sum) / (old.layout.points + 1.0);
  return results;
}

PassResults StepPasses::move_into_set(const DiskBudget& budget) const {
  const Tree& old = saved.old;
  const Layout& layout = old.layout;
  const Array<Point> output = fresh_array<Point>(job, old.name + ".moved", layout.points);
  saved.settled = {old.name, layout, output, old.space};
  const Schedule schedule = budget.schedule(layout.items());
  BatchPass batches(job, old, std::bind_front(&Layout::item, &layout));
  const auto body = [&](Phase& phase, std::uint64_t item) {
    output.prefetch(layout.item(item), Intent::overwrite);
    Kicker kicker(kick);
    batches.for_each_batch(phase, item, [&](const Batch& batch) {
      const std::span<const ActivePoint> active = kicker.run(batch);
      Phase::repeatable([&] { write_moved(batch, active, old.space, saved.step, output); });
    });
    discard_input(*this, schedule, item, layout.item(item));
  };
  return run_pass(job, batches.pass(name, schedule, body));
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
    Kicker kicker(kick);
    std::vector<PointState> kicked;
    batches.for_each_batch(phase, bucket, [&](const Batch& batch) {
      kicked.clear();
      for (const ActivePoint& active : kicker.run(batch)) {
        Point moved;  // Only to refuse it now if it is unusable.
        move_point(batch, active, tree.space, saved.step, moved);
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
