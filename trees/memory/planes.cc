#include "trees/memory/planes.h"

#include <cmath>

namespace epocharray::trees {
namespace {

/// No cut is more uneven than this, which bounds the depth however the points cluster.
constexpr double kLeastShare = 1.0 / 32;

/// How many of the buckets go below a cut near the middle of the box. Cuts at the median would
/// crowd into the densest clumps, and slice them into sheets with far more neighbours than cubes.
std::uint64_t buckets_below(std::span<const SamplePoint> sample, std::uint64_t buckets,
                            const Box& box) {
  const int axis = box.widest_axis();
  const double centre = box.centre()[axis];
  const double below = std::ranges::count_if(
      sample, [&](const SamplePoint& point) { return point.position[axis] < centre; });
  if (below == 0) return buckets / 2;  // The points coincide.
  const double share = std::clamp(below / sample.size(), kLeastShare, 1 - kLeastShare);
  return std::clamp<std::uint64_t>(std::llround(share * buckets), 1, buckets - 1);
}

/// Returns what Plane::next holds for these buckets.
std::uint32_t cut(std::span<SamplePoint> sample, Range buckets, std::vector<Plane>& planes) {
  if (buckets.size() == 1) return planes.size() + buckets.begin;
  Box box;
  for (const SamplePoint& point : sample) box.include(point.position);
  const std::uint64_t middle = buckets.begin + buckets_below(sample, buckets.size(), box);
  const std::size_t below = sample.size() * (middle - buckets.begin) / buckets.size();
  if (!sample.empty()) {
    const int axis = box.widest_axis();
    std::ranges::nth_element(sample, sample.begin() + below, {}, [axis](const SamplePoint& point) {
      return std::pair(point.position[axis], point.id);
    });
    planes[middle] = {sample[below].position[axis], sample[below].id, std::uint64_t(axis)};
  }
  planes[middle].next = {cut(sample.first(below), {buckets.begin, middle}, planes),
                         cut(sample.subspan(below), {middle, buckets.end}, planes)};
  return middle;
}

}  // namespace

std::vector<Plane> choose_planes(std::span<SamplePoint> sample, std::uint64_t buckets) {
  std::vector<Plane> planes(buckets);
  planes[0].next.fill(cut(sample, {0, buckets}, planes));
  return planes;
}

std::vector<Plane> graft_planes(std::span<const Plane> top, std::vector<Plane> below) {
  const std::uint32_t all = below.size(), each = all / top.size();
  for (std::uint32_t i = 0; i < all; ++i) {
    const std::uint32_t first = i - i % each;
    for (std::uint32_t& next : below[i].next)
      next = first + (next < each ? next : all + next - each);
  }
  // Each tree's plane 0 only leads to its root, so the plane between two trees takes that place.
  std::vector<Plane> joints(top.begin(), top.end());
  for (Plane& joint : joints) {
    for (std::uint32_t& next : joint.next) {
      next = next < top.size() ? next * each : below[(next - top.size()) * each].next[0];
    }
  }
  for (std::size_t i = 0; i < joints.size(); ++i) below[i * each] = joints[i];
  return below;
}

std::uint64_t PlaneTree::middle(Range leaves) const {
  std::uint32_t fork = root();
  while (fork <= leaves.begin || fork >= leaves.end)
    fork = planes_[fork].next[leaves.begin >= fork];
  return fork;
}

void PlaneTree::clip(Box& box, std::uint64_t leaf) const {
  for (std::uint32_t fork = root(); fork < leaves();) {
    const Plane& plane = planes_[fork];
    const bool above = leaf >= fork;
    if (above) box.low[plane.axis] = std::max(box.low[plane.axis], plane.coordinate);
    if (!above) box.high[plane.axis] = std::min(box.high[plane.axis], plane.coordinate);
    fork = plane.next[above];
  }
}

std::uint32_t PlaneTree::leaf_of(const Position& position, std::uint64_t id) const {
  std::uint32_t fork = root();
  while (fork < leaves()) fork = planes_[fork].next[planes_[fork].is_above(position, id)];
  return fork - leaves();
}

PlaneGrid::PlaneGrid(std::span<const Plane> planes)
    : planes_(planes), starts_(std::size_t{kSide} * kSide * kSide) {
  Box box;
  for (const Plane& plane : planes.subspan(1)) {
    box.low[plane.axis] = std::min(box.low[plane.axis], plane.coordinate);
    box.high[plane.axis] = std::max(box.high[plane.axis], plane.coordinate);
  }
  for (int axis = 0; axis < 3; ++axis) {
    // The first and the last cell lie beyond all planes.
    const double side = box.width(axis) / (kSide - 3);
    if (!(side > 0 && std::isnormal(side))) continue;
    low_[axis] = box.low[axis] - 1.5 * side;
    scale_[axis] = 1 / side;
  }
  divide(planes[0].next[0], {});
}

/// This never falls as the coordinate rises, however it rounds. So a point in a lower cell than a
/// plane's is below that plane, and a point in a higher cell is above it.
[[gnu::always_inline]] inline std::array<int, 3> PlaneGrid::cell_of(
    const Position& position) const {
  // In vectors, since the compiler would clamp single numbers with branches.
  using Pair = double __attribute__((vector_size(16)));
  const auto cells = [&](int a, int b) {
    const Pair least{0.5, 0.5}, most = kSide - least;
    Pair cell =
        (Pair{position[a], position[b]} - Pair{low_[a], low_[b]}) * Pair{scale_[a], scale_[b]};
    cell = cell > least ? cell : least;
    return cell < most ? cell : most;
  };
  const Pair xy = cells(0, 1), yz = cells(1, 2);
  return {static_cast<int>(xy[0]), static_cast<int>(yz[0]), static_cast<int>(yz[1])};
}

void PlaneGrid::fill(std::uint32_t child, const Cells& cells) {
  for (int x = cells.first[0]; x <= cells.last[0]; ++x) {
    for (int y = cells.first[1]; y <= cells.last[1]; ++y) {
      for (int z = cells.first[2]; z <= cells.last[2]; ++z)
        starts_[(x * kSide + y) * kSide + z] = child;
    }
  }
}

void PlaneGrid::divide(std::uint32_t child, const Cells& cells) {
  if (child >= planes_.size()) return fill(child, cells);
  const Plane& plane = planes_[child];
  const int cut = cell_of({plane.coordinate, plane.coordinate, plane.coordinate})[plane.axis];
  const auto part = [&](int first, int last) {
    Cells some = cells;
    some.first[plane.axis] = std::max(cells.first[plane.axis], first);
    some.last[plane.axis] = std::min(cells.last[plane.axis], last);
    return some;
  };
  if (cells.first[plane.axis] < cut) divide(plane.next[0], part(0, cut - 1));
  fill(child, part(cut, cut));
  if (cells.last[plane.axis] > cut) divide(plane.next[1], part(cut + 1, kSide - 1));
}

void PlaneGrid::route(std::span<const Point> points, std::span<std::uint32_t> leaves) const {
  for (std::size_t i = 0; i < points.size(); ++i) {
    const auto [x, y, z] = cell_of(points[i].position);
    leaves[i] = starts_[(x * kSide + y) * kSide + z];
  }
  PlaneTree(planes_).route_on(points, leaves);
}

}  // namespace epocharray::trees
