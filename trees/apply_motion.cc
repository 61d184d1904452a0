// The second half of motion.h: rebuild and settle.
#include "base/check.h"
#include "trees/disk_budget.h"
#include "trees/local_tree.h"
#include "trees/motion.h"
#include "trees/tree_writer.h"

namespace epocharray::trees {
namespace {

/// Read at a time: little enough to stay in the processor's cache until it is used.
constexpr std::uint64_t kStretchPoints = 1 << 12;
/// Fetches run ahead by this part of a thread's memory.
constexpr std::uint64_t kMemoryOverReadAhead = 4;

/// The points of a tree as they are after a step.
class MovedPoints {
 public:
  MovedPoints(const Tree& tree, const Motion& motion)
      : tree_(tree),
        velocities_(*motion.velocities),
        dt_(motion.dt),
        ahead_points_(tree.layout.thread_bytes / kMemoryOverReadAhead / sizeof(Point)) {}

  std::vector<RawArray> arrays() const {
    std::vector<RawArray> arrays = tree_.point_arrays();
    arrays.push_back(velocities_);
    return arrays;
  }

  /// Fetches the start of the range.
  void prefetch(Range range) const {
    range.end = std::min(range.end, range.begin + ahead_points_);
    if (range.begin >= range.end) return;
    tree_.prefetch(range);
    velocities_.prefetch(Motion::floats_of(range));
  }

  /// Shows them to `use(first, points)`, a stretch at a time.
  void read(Range range, const auto& use) const {
    prefetch(range);
    std::vector<Point> points;
    std::vector<Velocity> velocities;
    for (std::uint64_t first = range.begin; first < range.end; first += points.size()) {
      points.resize(std::min(kStretchPoints - first % kStretchPoints, range.end - first));
      velocities.resize(points.size());
      prefetch({first + ahead_points_, std::min(first + ahead_points_ + points.size(), range.end)});
      tree_.get(first, points);
      velocities_.RawArray::get(3 * first, std::as_writable_bytes(std::span(velocities)));
      for (std::size_t i = 0; i < points.size(); ++i) {
        points[i].velocity = velocities[i];
        drift(points[i], dt_);
      }
      use(first, std::span<const Point>(points));
    }
  }

  /// Those of the last phase are left to be dropped. Giving their space back would stall the disks
  /// just when all wait for the top of the tree.
  void discard(Range range, const Schedule& schedule, std::uint64_t item) const {
    if (schedule.phase_of(item) + 1 == schedule.phases()) return;
    for (const RawArray& array : tree_.point_arrays()) discard_whole_blocks(array, range);
    discard_whole_blocks(velocities_, Motion::floats_of(range));
  }

 private:
  const Tree& tree_;
  const Array<float>& velocities_;
  double dt_;
  std::uint64_t ahead_points_;
};

/// The pass that makes each bucket of the next tree from its stayers and its arrivals.
class Rebuild {
 public:
  /// Collective.
  Rebuild(Job& job, const Tree& old, const Motion& motion, const Tree& next)
      : job_(job),
        old_(old),
        next_(next),
        moved_(old, motion),
        leavers_(*motion.leavers),
        schedule_(DiskBudget(job, old.layout, moved_.arrays(), {&leavers_.records(), 1})
                      .schedule(next.buckets.count())),
        scratch_(job,
                 next.buckets.most_points() * (sizeof(Point) + 8 * LocalTree::kWorkspaceWords)) {}

  /// The leavers stay to the end. To discard them sooner, all would have to wait for each other.
  PassResults run() const {
    return run_pass(job_, {.name = "build " + next_.name,
                           .schedule = schedule_,
                           .home = std::bind_front(&Rebuild::home, this),
                           .ahead = std::bind_front(&Rebuild::prefetch, this),
                           .gather = std::bind_front(&Rebuild::gather, this),
                           .body = std::bind_front(&Rebuild::write, this)});
  }

 private:
  std::span<Point> points_of(std::uint64_t bucket) const {
    return scratch_.get<Point>(next_.buckets.points_of(bucket).size());
  }

  int home(std::uint64_t bucket) const {
    const Range range = old_.buckets.points_of(bucket);
    return range.empty() ? -1 : old_.points.home_of(range.begin + range.size() / 2);
  }

  void prefetch(std::uint64_t bucket) const {
    moved_.prefetch(old_.buckets.points_of(bucket));
    leavers_.prefetch({bucket, bucket + 1});
  }

  void gather(std::uint64_t bucket) const {
    expect_bucket(next_, bucket);
    const std::span<Point> points = points_of(bucket);
    const Buckets::Cell cell(old_.buckets, bucket);
    const std::size_t arrivals = leavers_.sizes()[bucket];
    std::size_t count = arrivals;
    moved_.read(old_.buckets.points_of(bucket), [&](std::uint64_t, std::span<const Point> some) {
      for (const Point& point : some) {
        if (cell.route(point) != bucket) continue;
        EA_CHECK(count < points.size());
        points[count++] = point;
      }
    });
    EA_CHECK(count == points.size());
    moved_.discard(old_.buckets.points_of(bucket), schedule_, bucket);
    leavers_.read({bucket, bucket + 1}, std::as_writable_bytes(points.first(arrivals)));
  }

  void write(Phase& phase, std::uint64_t bucket) const {
    const std::span<const Point> points = points_of(bucket);
    const auto workspace = scratch_.get<std::uint64_t>(points.size() * LocalTree::kWorkspaceWords,
                                                       points.size_bytes());
    sort_and_write(phase, next_, bucket, points, workspace);
  }

  Job& job_;
  const Tree& old_;
  const Tree& next_;
  const MovedPoints moved_;
  const Runs& leavers_;
  const Schedule schedule_;
  const ThreadScratch scratch_;
};

/// The tree's nodes have gone before, to make room. One sync serves for all the rest.
void drop_input(Job& job, const Tree& tree, const Motion& motion) {
  job.phase("drop the old " + tree.name, [&](Phase&) {
    for (const RawArray& array : tree.point_arrays()) array.drop();
    motion.drop_side_arrays();
  });
}

PointSet write_moved(Job& job, const Tree& tree, const Motion& motion) {
  const Layout& layout = tree.layout;
  const PointSet set = new_moved_points(job, tree);
  const MovedPoints moved(tree, motion);
  const DiskBudget budget(job, layout, moved.arrays());
  Pass pass = pass_over(tree, "settle " + tree.name, budget.schedule(layout.items()));
  pass.ahead = [&](std::uint64_t item) { moved.prefetch(layout.item(item)); };
  pass.body = [&](Phase&, std::uint64_t item) {
    set.points.prefetch(layout.item(item), Intent::overwrite);
    moved.read(layout.item(item), [&](std::uint64_t first, std::span<const Point> points) {
      set.points.put(first, points);
    });
    moved.discard(layout.item(item), pass.schedule, item);
  };
  run_pass(job, pass);
  return set;
}

}  // namespace

Tree rebuild(Job& job, Tree tree, Motion motion) {
  if (!motion.leavers) {
    const TreeShape shape = tree.shape;
    return build_tree(job, load_points(job, settle(job, std::move(tree), std::move(motion))),
                      shape);
  }
  tree.nodes.array().drop();
  motion.leavers->index(job, tree.layout.thread_bytes);
  Buckets buckets = tree.buckets;
  buckets.set_sizes(motion.bucket_sizes);
  Tree next =
      new_tree(job, {tree.name, tree.layout, tree.shape, std::move(buckets)}, tree.points.name());
  const PassResults results = Rebuild(job, tree, motion, next).run();
  join_buckets(job, next, results);
  drop_input(job, tree, motion);
  return next;
}

PointSet settle(Job& job, Tree tree, Motion motion) {
  motion.give_up_leavers();
  tree.nodes.array().drop();
  const PointSet set = motion.settled ? *motion.settled : write_moved(job, tree, motion);
  drop_input(job, tree, motion);
  return set;
}

}  // namespace epocharray::trees
