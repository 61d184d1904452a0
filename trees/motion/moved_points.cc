#include "trees/motion/moved_points.h"

#include "trees/passes/arrays.h"

namespace epocharray::trees {
namespace {

/// Read at a time: little enough to stay in the processor's cache until it is used.
constexpr std::uint64_t kStretchPoints = 1 << 12;
/// Fetches run ahead by this part of a thread's memory.
constexpr std::uint64_t kMemoryOverReadAhead = 4;

}  // namespace

MovedPoints::MovedPoints(const Tree& tree, const SavedStep& step)
    : tree_(tree),
      velocities_(*step.velocities),
      dt_(step.dt),
      ahead_points_(tree.layout.thread_bytes / kMemoryOverReadAhead / sizeof(Point)) {}

std::vector<RawArray> MovedPoints::arrays() const {
  std::vector<RawArray> arrays = tree_.point_arrays();
  arrays.push_back(velocities_);
  return arrays;
}

void MovedPoints::prefetch(Range range) const {
  range.end = std::min(range.end, range.begin + ahead_points_);
  if (range.begin >= range.end) return;
  tree_.prefetch(range);
  velocities_.prefetch(SavedStep::floats_of(range));
}

void MovedPoints::read(Range range, const Use& use) const {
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
    use(first, points);
  }
}

void MovedPoints::discard(Range range, const Schedule& schedule, std::uint64_t item) const {
  // The last phase leaves its input to be dropped. Giving that space back now would stall the disks
  // just when everybody waits for the top of the tree.
  if (schedule.phase_of(item) + 1 == schedule.phases()) return;
  for (const RawArray& array : tree_.point_arrays()) discard_whole_blocks(array, range);
  discard_whole_blocks(velocities_, SavedStep::floats_of(range));
}

}  // namespace epocharray::trees
