#include "trees/motion.h"

namespace epocharray::trees {
namespace {

/// Beyond these, a step is followed by a full sort: the leavers' copies would take too much disk,
/// or the buckets have drifted so far from equal that they would balance badly.
constexpr double kMaxLeaverShare = 0.25;
constexpr std::uint64_t kMaxDestinations = 128;
constexpr double kMaxBucketGrowth = 2.5;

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

void store(const Tree& tree, const Motion& motion, std::uint64_t item,
           std::span<const Velocity> velocities) {
  const Range range = tree.layout.item(item);
  if (!motion.is_settled(item)) {
    return motion.velocities.RawArray::put(Motion::floats_of(range).begin,
                                           std::as_bytes(velocities));
  }
  write_item(*motion.settled, item, [&](std::uint64_t first, std::span<Point> points) {
    tree.get(first, points);
    for (std::size_t i = 0; i < points.size(); ++i) {
      points[i] = moved(points[i], velocities[first - range.begin + i], motion.dt);
    }
  });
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

void Motion::start_settling(Job& job, const Tree& tree) {
  const auto points = fresh_array<Point>(job, tree.name + ".moved", tree.layout.points);
  settled = PointSet{tree.name, tree.layout, points};
}

double Motion::side_share(const Tree& tree) const {
  const double bytes = sizeof(Velocity) + (tree.neighbourhoods ? sizeof(Neighbourhood) : 0);
  return bytes / sizeof(Point) * (1 - settled_tenths / 10.0) + (leavers ? leaver_share : 0);
}

void Motion::give_up_leavers() {
  if (leavers) leavers->drop();
  leavers.reset();
}

void Motion::drop() {
  velocities.drop();
  give_up_leavers();
}

Motion kick_and_drift(Job& job, const std::string& name, const Tree& tree, double dt, Then then,
                      const Kick& kick) {
  const Layout& layout = tree.layout;
  Motion motion{dt, fresh_array<float>(job, tree.name + ".velocities", 3 * layout.points)};
  const std::uint64_t capacity = then == Then::rebuild ? layout.item_points : 0;
  if (then == Then::rebuild) {
    motion.leavers.emplace(job, tree.name + ".leavers", tree.points.info(),
                           Runs::Shape{layout.items(), capacity,
                                       std::min(kMaxDestinations, layout.buckets), layout.buckets});
  } else {
    motion.start_settling(job, tree);
    const double side = motion.side_share(tree), saved = double{sizeof(Velocity)} / sizeof(Point);
    motion.settled_tenths = static_cast<int>(10 * (tree.spare_disk() - side) / (1 - saved));
  }
  const std::uint64_t leaver_bytes = capacity * Leavers::kBytesPerPoint;
  const ThreadScratch scratch(job, leaver_bytes + layout.item_points * sizeof(Velocity));

  Pass pass =
      pass_over(tree, name, Schedule::even(layout.items(), layout.lanes, kSweepPhases).backwards());
  pass.body = [&](Phase& phase, std::uint64_t item) {
    const Range range = layout.item(item);
    const auto velocities = scratch.get<Velocity>(range.size(), leaver_bytes);
    Leavers leavers(tree.buckets, scratch, capacity);
    for_each_batch(phase, tree, item, [&](const Batch& batch) {
      const auto kicked = velocities.subspan(batch.first - range.begin, batch.points.size());
      kick_batch(batch, kicked, dt, kick);
      if (motion.leavers) leavers.collect(batch, kicked, dt);
    });
    if (motion.leavers) leavers.write(phase, *motion.leavers, item);
    store(tree, motion, item, velocities);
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
    motion.drop();
    if (motion.settled) motion.settled->drop();
  });
  if (motion.leavers) count_buckets(tree, motion);
  return motion;
}

}  // namespace epocharray::trees
