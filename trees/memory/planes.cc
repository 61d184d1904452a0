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

}  // namespace epocharray::trees
