// The second half of motion.h: rebuild and settle.
#include "base/check.h"
#include "trees/motion.h"
#include "trees/tree_writer.h"

namespace epocharray::trees {
namespace {

constexpr std::uint64_t kStreamPoints = 1 << 13;
constexpr std::uint64_t kReadAheadPoints = 1 << 17;

/// The points of a tree as they are after a step. Each may be read once.
class MovedPoints {
 public:
  const Tree& tree;
  const Motion& motion;

  void read_ahead(Range range) const {
    range.end = std::min(range.end, range.begin + kReadAheadPoints);
    if (range.empty()) return;
    tree.prefetch(range);
    motion.velocities.prefetch(Motion::floats_of(range));
  }

  void get(std::uint64_t first, std::span<Point> into) const {
    tree.get(first, into);
    std::vector<Velocity> velocities(into.size());
    motion.velocities.RawArray::get(3 * first, std::as_writable_bytes(std::span(velocities)));
    for (std::size_t i = 0; i < into.size(); ++i)
      into[i] = moved(into[i], velocities[i], motion.dt);
  }

  void read_stayers(std::uint64_t bucket, std::span<Point> into) const {
    const Range range = tree.buckets.points_of(bucket);
    const Buckets::Cell cell(tree.buckets, bucket);
    std::vector<Point> points;
    std::size_t stayers = 0;
    for (std::uint64_t first = range.begin; first < range.end; first += points.size()) {
      read_ahead({first, range.end});
      points.resize(std::min(kStreamPoints, range.end - first));
      get(first, points);
      for (const Point& point : points) {
        if (cell.route(point) != bucket) continue;
        EA_CHECK(stayers < into.size());
        into[stayers++] = point;
      }
    }
    EA_CHECK(stayers == into.size());
    discard(range);
  }

  void discard(Range range) const {
    discard_whole_blocks(tree.points, range);
    discard_whole_blocks(motion.velocities, Motion::floats_of(range));
    if (tree.neighbourhoods) discard_whole_blocks(*tree.neighbourhoods, range);
  }
};

void drop_input(const Tree& tree, Motion& motion) {
  tree.points.drop();
  if (tree.neighbourhoods) tree.neighbourhoods->drop();
  motion.drop();
}

}  // namespace

Tree rebuild(Job& job, Tree tree, Motion motion) {
  if (!motion.leavers) {
    const TreeShape shape = tree.shape;
    return build_tree(job, load_points(job, settle(job, std::move(tree), std::move(motion))),
                      shape);
  }
  tree.nodes.array().drop();
  Buckets buckets = tree.buckets;
  buckets.set_sizes(motion.bucket_sizes);
  Tree next =
      new_tree(job, {tree.name, tree.layout, tree.shape, std::move(buckets)}, tree.points.name());

  const MovedPoints points{tree, motion};
  const Residents stayers{
      .home =
          [&](std::uint64_t bucket) {
            const Range range = tree.buckets.points_of(bucket);
            return range.empty() ? -1 : tree.points.home_of(range.begin + range.size() / 2);
          },
      .prefetch = [&](std::uint64_t bucket) { points.read_ahead(tree.buckets.points_of(bucket)); },
      .read = [&](std::uint64_t bucket,
                  std::span<Point> into) { points.read_stayers(bucket, into); }};
  write_tree(job, next,
             Schedule::within_disk(tree.buckets.count(), tree.layout.lanes, tree.spare_disk(),
                                   motion.side_share(tree)),
             *motion.leavers, stayers);
  drop_input(tree, motion);
  return next;
}

PointSet settle(Job& job, Tree tree, Motion motion) {
  motion.give_up_leavers();
  tree.nodes.array().drop();
  if (!motion.settled) motion.start_settling(job, tree);
  const Layout& layout = tree.layout;
  const MovedPoints points{tree, motion};
  if (motion.settled_tenths > 0) {
    Pass make_room = pass_over(tree, "make room for " + tree.name,
                               Schedule::even(layout.items(), layout.lanes, 1));
    make_room.ahead = nullptr;
    make_room.body = [&](Phase&, std::uint64_t item) {
      if (motion.is_settled(item)) points.discard(layout.item(item));
    };
    run_pass(job, make_room);
  }

  Pass pass =
      pass_over(tree, "settle " + tree.name,
                Schedule::within_disk(layout.items(), layout.lanes, tree.spare_disk(),
                                      motion.side_share(tree), 1 - motion.settled_tenths / 10.0));
  pass.ahead = [&](std::uint64_t item) {
    if (!motion.is_settled(item)) points.read_ahead(layout.item(item));
  };
  pass.body = [&](Phase&, std::uint64_t item) {
    if (motion.is_settled(item)) return;
    write_item(*motion.settled, item, [&](std::uint64_t first, std::span<Point> into) {
      points.read_ahead({first, layout.item(item).end});
      points.get(first, into);
    });
    points.discard(layout.item(item));
  };
  run_pass(job, pass);
  drop_input(tree, motion);
  return *motion.settled;
}

}  // namespace epocharray::trees
