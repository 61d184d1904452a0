// The second half of a step: rewriting the points, into a new tree or in their old order.
#include "base/check.h"
#include "trees/memory/local_tree.h"
#include "trees/motion.h"
#include "trees/motion/moved_points.h"
#include "trees/passes/thread_scratch.h"
#include "trees/sort/disk_budget.h"
#include "trees/sort/tree_writer.h"

namespace epocharray::trees {
namespace {

/// The pass that makes each bucket of the next tree from the points that stay in it, and the
/// leavers that arrive from other buckets.
class Rebuild {
 public:
  /// Collective.
  Rebuild(Job& job, const Tree& old, const SavedStep& step, const Tree& next)
      : job_(job),
        old_(old),
        next_(next),
        moved_(old, step),
        leavers_(*step.leavers),
        schedule_(DiskBudget(job, old.layout, moved_.arrays(), {&leavers_.records(), 1})
                      .schedule(next.buckets.count())),
        scratch_(job, next.buckets.most_points() * (sizeof(Point) + LocalTree::kWorkspaceBytes)) {}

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
    const std::size_t arrivals = leavers_.size_of(bucket);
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

/// Drops all in one phase, to save syncs. The tree's nodes were dropped earlier, to make room.
void drop_input(Job& job, const Tree& tree, const SavedStep& step) {
  job.phase("drop the old " + tree.name, [&](Phase&) {
    for (const RawArray& array : tree.point_arrays()) array.drop();
    step.drop_side_arrays();
    step.next_buckets ? tree.buckets.drop_offsets() : tree.buckets.drop();
  });
}

PointSet write_moved(Job& job, const Tree& tree, const SavedStep& step) {
  const Layout& layout = tree.layout;
  const PointSet set = new_moved_points(job, tree);
  const MovedPoints moved(tree, step);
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
  if (!motion.step->leavers) {
    const TreeShape shape = tree.shape;
    return build_tree(job, load_points(job, settle(job, std::move(tree), std::move(motion))),
                      shape);
  }
  SavedStep step = *motion.step;
  tree.nodes.array().drop();
  Tree next =
      new_tree(job, {tree.name, tree.layout, tree.shape, *step.next_buckets}, tree.points.name());
  const PassResults results = Rebuild(job, tree, step, next).run();
  join_buckets(job, next, results);
  drop_input(job, tree, step);
  return next;
}

PointSet settle(Job& job, Tree tree, Motion motion) {
  SavedStep step = *motion.step;
  step.give_up_leavers();
  tree.nodes.array().drop();
  const PointSet set = step.settled ? *step.settled : write_moved(job, tree, step);
  drop_input(job, tree, step);
  return set;
}

}  // namespace epocharray::trees
