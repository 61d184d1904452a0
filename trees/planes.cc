#include "trees/planes.h"

#include <cmath>

#include "epocharray/checkout.hpp"

namespace epocharray::trees {
namespace {

/// No cut is more uneven than this, which bounds the depth however the points cluster.
constexpr double kLeastShare = 1.0 / 32;

/// Some buckets, and the sample of their points.
struct Part {
  Range buckets;
  std::span<SamplePoint> sample;
  Box box;
};

Box box_of(std::span<const SamplePoint> sample) {
  Box box;
  for (const SamplePoint& point : sample) box.include(point.position);
  return box;
}

/// Cuts near the middle of the widest axis, and not at the median. Medians crowd into the densest
/// clumps, and slice them into sheets and needles that have far more neighbours than cubes do.
class Cutter {
 public:
  Cutter(std::vector<Plane>& planes, std::uint64_t lane_buckets)
      : planes_(planes), lane_buckets_(lane_buckets) {}

  /// `ahead` is where the buckets go on after these. Returns what Plane::next holds.
  std::uint32_t cut(const Part& part, const Box& ahead) {
    if (part.buckets.size() == 1) {
      behind_ = part.box;
      return planes_.size() + part.buckets.begin;
    }
    const int axis = part.box.widest_axis();
    const std::uint64_t below = buckets_below(part, axis);
    const std::size_t samples_below = part.sample.size() * below / part.buckets.size();
    Plane plane = plane_at(part.sample, samples_below, axis);
    Part sides[2] = {{{0, below}, part.sample.first(samples_below)},
                     {{below, part.buckets.size()}, part.sample.subspan(samples_below)}};
    for (Part& side : sides) side.box = box_of(side.sample);

    const bool above_first =
        detour(sides[1].box, sides[0].box, ahead) < detour(sides[0].box, sides[1].box, ahead);
    Part &first = sides[above_first], &second = sides[!above_first];
    const std::uint64_t middle = part.buckets.begin + first.buckets.size();
    first.buckets = {part.buckets.begin, middle};
    second.buckets = {middle, part.buckets.end};
    plane.next[above_first] = cut(first, second.box);
    plane.next[!above_first] = cut(second, ahead);
    planes_[middle] = plane;
    return middle;
  }

 private:
  std::uint64_t buckets_below(const Part& part, int axis) const {
    const double centre = part.box.centre()[axis];
    const double below = std::ranges::count_if(
        part.sample, [&](const SamplePoint& point) { return point.position[axis] < centre; });
    const double share = below == 0 ? 0.5 : below / part.sample.size();
    const std::uint64_t unit = part.buckets.size() > lane_buckets_ ? lane_buckets_ : 1;
    const std::uint64_t units = part.buckets.size() / unit;
    const double wanted = std::clamp(share, kLeastShare, 1 - kLeastShare) * units;
    return unit * std::clamp<std::uint64_t>(std::llround(wanted), 1, units - 1);
  }

  /// Moves the `below` lowest points to the front.
  static Plane plane_at(std::span<SamplePoint> sample, std::size_t below, int axis) {
    if (sample.empty()) return {};
    std::ranges::nth_element(sample, sample.begin() + below, {}, [axis](const SamplePoint& point) {
      return std::pair(point.position[axis], point.id);
    });
    return {sample[below].position[axis], sample[below].id, std::uint64_t(axis)};
  }

  /// How far a sweep jumps to reach `first`, and to go on from `second`.
  double detour(const Box& first, const Box& second, const Box& ahead) const {
    const auto jump = [](const Box& from, const Box& to) {
      if (from.width(0) < 0 || to.width(0) < 0) return 0.0;
      return std::sqrt(squared_gap(from, to)) +
             0.1 * std::sqrt(squared_distance(from.centre(), to.centre()));
    };
    return jump(behind_, first) + jump(second, ahead);
  }

  std::vector<Plane>& planes_;
  std::uint64_t lane_buckets_;
  Box behind_;  // Of the latest bucket.
};

}  // namespace

std::vector<Plane> choose_planes(std::span<SamplePoint> sample, std::uint64_t buckets,
                                 std::uint64_t lane_buckets) {
  std::vector<Plane> planes(buckets);
  const std::uint32_t root =
      Cutter(planes, lane_buckets).cut({{0, buckets}, sample, box_of(sample)}, {});
  planes[0].next = {root, root};
  return planes;
}

}  // namespace epocharray::trees
