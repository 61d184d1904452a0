#include "trees/motion.h"

#include "trees/disk_budget.h"

namespace epocharray::trees {
namespace {

/// Beyond these, a step is followed by a full sort: the leavers' copies would take too much disk,
/// or the buckets have drifted so far from equal that they would balance badly.
constexpr double kMaxLeaverShare = 0.25;
constexpr std::uint64_t kMaxDestinations = 128;
constexpr double kMaxBucketGrowth = 2.5;

Point moved(Point point, const Velocity& velocity, double dt) {
  point.velocity = velocity;
  drift(point, dt);
  return point;
}

/// Collects the points of one item that leave their bucket, in one thread's scratch memory.
class Leavers {
 public:
  static constexpr std::uint64_t kBytesPerPoint = sizeof(Point) + 2 * sizeof(std::uint32_t);

  Leavers(const Buckets& buckets, const ThreadScratch& scratch, std::uint64_t capacity)
      : buckets_(buckets),
        points_(scratch.get<Point>(capacity)),
        words_(scratch.get<std::uint32_t>(2 * capacity, points_.size_bytes())),
        departures_(buckets.count()) {}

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
    const bool fits =
        count_ <= points_.size() && runs.write(phase, run, std::as_bytes(points_.first(count_)),
                                               words_.first(count_), words_.last(count_));
    if (!fits) phase.sum("motion.overflows", 1);
    phase.sum("motion.leavers", count_);
    phase.reduce("motion.departures", Reduce::sum, departures_);
  }

 private:
  void add(const Point& point, std::uint64_t from, std::uint32_t to) {
    ++departures_[from];
    if (count_++ >= points_.size()) return;
    points_[count_ - 1] = point;
    words_[count_ - 1] = to;
  }

  const Buckets& buckets_;
  std::span<Point> points_;
  std::span<std::uint32_t> words_;  // Their destinations, and then as much workspace.
  std::vector<std::int64_t> departures_;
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

Motion new_motion(Job& job, const Tree& tree, double dt, Then then) {
  const Layout& layout = tree.layout;
  if (then == Then::settle && DiskBudget(job, layout, tree.point_arrays()).has_room_for_both()) {
    return {.dt = dt, .settled = new_moved_points(job, tree)};
  }
  Motion motion{
      .dt = dt,
      .velocities = fresh_array<float>(job, tree.name + ".velocities", 3 * layout.points)};
  if (then == Then::rebuild) {
    motion.leavers.emplace(job, tree.name + ".leavers", tree.points.info(),
                           Runs::Shape{layout.items(), layout.item_points,
                                       std::min(kMaxDestinations, layout.buckets), layout.buckets});
  }
  return motion;
}

/// Starts the round trips that storing the item's results will need.
void expect_to_store(const Motion& motion, std::uint64_t item, Range points) {
  if (motion.settled) motion.settled->points.prefetch(points, Intent::overwrite);
  if (motion.velocities) motion.velocities->prefetch(Motion::floats_of(points), Intent::overwrite);
  if (motion.leavers) motion.leavers->expect(item, 1);
}

void store(const Motion& motion, const Batch& batch, std::span<const Velocity> velocities) {
  if (motion.velocities) {
    return motion.velocities->RawArray::put(3 * batch.first, std::as_bytes(velocities));
  }
  const Array<Point>& array = motion.settled->points;
  for (std::size_t i = 0; i < velocities.size();) {
    const std::uint64_t end =
        std::min(batch.first + velocities.size(), array.block_of(batch.first + i).end);
    for (Point& point : array.overwrite({batch.first + i, end})) {
      point = moved(batch.points[i], velocities[i], motion.dt);
      ++i;
    }
  }
}

void count_buckets(const Tree& tree, Motion& motion) {
  motion.leavers->take_in(motion.results);
  const auto departures = motion.results.integers("motion.departures", Reduce::sum);
  motion.bucket_sizes = motion.leavers->sizes();
  for (std::uint64_t bucket = 0; bucket < departures.size(); ++bucket) {
    motion.bucket_sizes[bucket] += tree.buckets.points_of(bucket).size() - departures[bucket];
  }
  const std::uint64_t most = std::ranges::max(motion.bucket_sizes);
  if (most > tree.layout.max_bucket_points ||
      most > kMaxBucketGrowth * tree.layout.points / tree.layout.buckets) {
    motion.give_up_leavers();
  }
}

}  // namespace

PointSet new_moved_points(Job& job, const Tree& tree) {
  return {tree.name, tree.layout,
          fresh_array<Point>(job, tree.name + ".moved", tree.layout.points)};
}

void Motion::give_up_leavers() {
  if (leavers) leavers->drop();
  leavers.reset();
}

void Motion::drop_side_arrays() const {
  if (velocities) velocities->drop();
  if (leavers) leavers->drop();
}

Motion kick_and_drift(Job& job, const std::string& name, const Tree& tree, double dt, Then then,
                      const Kick& kick) {
  const Layout& layout = tree.layout;
  Motion motion = new_motion(job, tree, dt, then);
  const std::uint64_t capacity = motion.leavers ? layout.item_points : 0;
  const ThreadScratch scratch(job, capacity * Leavers::kBytesPerPoint);

  Pass pass =
      pass_over(tree, name, Schedule::even(layout.items(), layout.lanes, kSweepPhases).backwards());
  pass.body = [&](Phase& phase, std::uint64_t item) {
    expect_to_store(motion, item, layout.item(item));
    Leavers leavers(tree.buckets, scratch, capacity);
    std::vector<Velocity> velocities;
    for_each_batch(phase, tree, item, [&](const Batch& batch) {
      velocities.resize(batch.points.size());
      kick_batch(batch, velocities, dt, kick);
      store(motion, batch, velocities);
      if (motion.leavers) leavers.collect(batch, velocities, dt);
    });
    if (motion.leavers) leavers.write(phase, *motion.leavers, item);
  };
  pass.saved = [&](const PassResults& results) {
    if (!motion.leavers) return;
    const double done = static_cast<double>(results.phases.size()) / pass.schedule.phases();
    motion.leaver_share =
        results.integer("motion.leavers", Reduce::sum) / std::max(1.0, done * layout.points);
    if (motion.leaver_share > kMaxLeaverShare ||
        results.integer("motion.overflows", Reduce::sum) > 0) {
      motion.give_up_leavers();
    }
  };
  motion.results = run_pass(job, pass);

  throw_if_unusable(motion.results, "after " + name, [&] {
    motion.drop_side_arrays();
    if (motion.settled) motion.settled->drop();
  });
  if (motion.leavers) count_buckets(tree, motion);
  return motion;
}

}  // namespace epocharray::trees
