// The first half of a step: a sweep that saves new velocities, and copies of the leavers.
#include "trees/motion.h"
#include "trees/motion/saved_step.h"
#include "trees/passes/arrays.h"
#include "trees/sort/disk_budget.h"
#include "trees/stored/batch_pass.h"
#include "trees/stored/unusable.h"

namespace epocharray::trees {
namespace {

/// Beyond these, a step is followed by a full sort: the leavers' copies would take too much disk,
/// or the buckets have drifted so far from equal that they would balance badly.
constexpr double kMaxLeaverShare = 0.25;
constexpr std::uint64_t kMaxDestinations = 128;  // Of the leavers of one item.
constexpr double kMaxBucketGrowth = 2.5;

/// Collects the points of one item that leave their bucket, as one run.
class Leavers {
 public:
  /// `buffer` has room for all of an item's points.
  Leavers(const Tree& tree, const RunBuffer& buffer)
      : buckets_(tree.buckets),
        buffer_(buffer),
        room_(buffer.first(tree.layout.item_points)),
        departures_(buckets_.count()) {}

  void collect(const Batch& batch, std::span<const Velocity> velocities, double dt) {
    for (std::uint64_t i = 0; i < batch.points.size();) {
      const std::uint64_t bucket = buckets_.holding(batch.first + i);
      const Buckets::Cell cell(buckets_, bucket);
      const std::uint64_t end =
          std::min(batch.points.size(), buckets_.offset(bucket + 1) - batch.first);
      for (; i < end; ++i) {
        const Point point = moved(batch.points[i], velocities[i], dt);
        if (const std::uint32_t to = cell.route(point); to != bucket) add(point, bucket, to);
      }
    }
  }

  void write(Phase& phase, const Runs& runs, std::uint64_t run) const {
    if (!runs.try_write(phase, run, buffer_.first(count_))) phase.sum("motion.overflows", 1);
    phase.sum("motion.leavers", count_);
    phase.reduce("motion.departures", Reduce::sum, departures_);
  }

 private:
  void add(const Point& point, std::uint64_t from, std::uint32_t to) {
    ++departures_[from];
    room_.records_as<Point>()[count_] = point;
    room_.buckets[count_++] = to;
  }

  const Buckets& buckets_;
  const RunBuffer& buffer_;
  RunInMemory room_;
  std::vector<std::int64_t> departures_;  // From each bucket.
  std::uint64_t count_ = 0;
};

void kick_batch(const Batch& batch, std::span<Velocity> velocities, double dt, const Kick& kick) {
  std::ranges::transform(batch.points, velocities.begin(), &Point::velocity);
  kick(batch, velocities);
  for (std::size_t i = 0; i < velocities.size(); ++i) {
    const Point point = moved(batch.points[i], velocities[i], dt);
    if (!is_usable(point.position)) report_unusable(batch.phase, point.id, {&point, 1});
  }
}

SavedStep new_step(Job& job, const Tree& tree, double dt, Then then) {
  const Layout& layout = tree.layout;
  if (then == Then::settle && DiskBudget(job, layout, tree.point_arrays()).has_room_for_both()) {
    return {.dt = dt, .settled = new_moved_points(job, tree)};
  }
  SavedStep step{
      .dt = dt,
      .velocities = fresh_array<float>(job, tree.name + ".velocities", 3 * layout.points)};
  if (then == Then::rebuild) {
    step.leavers.emplace(job, tree.name + ".leavers", tree.points.info(),
                         Runs::Shape{.runs = layout.items(),
                                     .run_records = layout.item_points,
                                     .run_pieces = std::min(kMaxDestinations, layout.buckets),
                                     .buckets = layout.buckets});
  }
  return step;
}

/// Starts the round trips that storing the item's results will need.
void expect_to_store(const SavedStep& step, std::uint64_t item, Range points) {
  if (step.settled) step.settled->points.prefetch(points, Intent::overwrite);
  if (step.velocities) step.velocities->prefetch(SavedStep::floats_of(points), Intent::overwrite);
  if (step.leavers) step.leavers->expect(item, 1);
}

void store(const SavedStep& step, const Batch& batch, std::span<const Velocity> velocities) {
  if (step.velocities) {
    return step.velocities->RawArray::put(3 * batch.first, std::as_bytes(velocities));
  }
  const Array<Point>& array = step.settled->points;
  for (std::size_t i = 0; i < velocities.size();) {
    const std::uint64_t end =
        std::min(batch.first + velocities.size(), array.block_of(batch.first + i).end);
    for (Point& point : array.overwrite({batch.first + i, end})) {
      point = moved(batch.points[i], velocities[i], step.dt);
      ++i;
    }
  }
}

/// Gives the leavers up if the phases so far have had too many. Returns their share of the points.
double judge_leavers(const Layout& layout, const Pass& pass, const PassResults& results,
                     SavedStep& step) {
  const double done = static_cast<double>(results.phases.size()) / pass.schedule.phases();
  const double share =
      results.integer("motion.leavers", Reduce::sum) / std::max(1.0, done * layout.points);
  if (share > kMaxLeaverShare || results.integer("motion.overflows", Reduce::sum) > 0) {
    step.give_up_leavers();
  }
  return share;
}

/// Finds the buckets' next sizes, and gives the leavers up if one has grown too much.
void count_buckets(Job& job, const Tree& tree, const PassResults& results, SavedStep& step) {
  step.leavers->take_in(results);
  step.leavers->index(job, tree.layout.thread_bytes);
  auto departures = results.integers("motion.departures", Reduce::sum);
  departures.resize(tree.buckets.count());
  step.next_buckets =
      tree.buckets.with_sizes(job, [&](Range buckets, std::span<std::uint64_t> sizes) {
        step.leavers->measure(buckets, sizes);
        for (std::uint64_t bucket = buckets.begin; bucket < buckets.end; ++bucket) {
          sizes[bucket - buckets.begin] +=
              tree.buckets.points_of(bucket).size() - departures[bucket];
        }
      });
  const std::uint64_t most = step.next_buckets->most_points();
  if (most > tree.layout.max_bucket_points ||
      most > kMaxBucketGrowth * tree.layout.points / tree.layout.buckets) {
    step.give_up_leavers();
  }
}

}  // namespace

Motion kick_and_drift(Job& job, const std::string& name, const Tree& tree, double dt, Then then,
                      const Kick& kick) {
  const Layout& layout = tree.layout;
  SavedStep step = new_step(job, tree, dt, then);
  const RunBuffer buffer(job, layout.item_points, sizeof(Point));
  BatchPass batches(job, tree);
  Pass pass = batches.pass(name, [&](Phase& phase, std::uint64_t item) {
    expect_to_store(step, item, layout.item(item));
    std::optional<Leavers> leavers;
    if (step.leavers) leavers.emplace(tree, buffer);
    std::vector<Velocity> velocities;
    batches.for_each_batch(phase, item, [&](const Batch& batch) {
      velocities.resize(batch.points.size());
      kick_batch(batch, velocities, dt, kick);
      store(step, batch, velocities);
      if (leavers) leavers->collect(batch, velocities, dt);
    });
    if (leavers) leavers->write(phase, *step.leavers, item);
  });
  double leaver_share = 0;
  pass.saved = [&](const PassResults& results) {
    if (step.leavers) leaver_share = judge_leavers(layout, pass, results, step);
  };
  PassResults results = run_pass(job, pass);

  throw_if_unusable(results, "after " + name, [&] {
    step.drop_side_arrays();
    if (step.settled) step.settled->drop();
  });
  if (step.leavers) count_buckets(job, tree, results, step);
  return {std::make_shared<SavedStep>(std::move(step)), std::move(results), leaver_share};
}

}  // namespace epocharray::trees
