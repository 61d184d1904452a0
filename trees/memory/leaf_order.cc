#include "trees/memory/leaf_order.h"

#include <utility>

namespace epocharray::trees {
namespace {

/// A point as one word: its three coordinates on a grid over the leaf, and its index. The grid is
/// precise enough, since the order only serves speed. The fields are signed, because SSE2 has no
/// minimum of unsigned 16-bit numbers.
using Packed = std::int16_t __attribute__((vector_size(8)));
constexpr int kIndexField = 3;
constexpr std::uint32_t kBins = 32;

struct Span {
  int axis;
  std::uint32_t low;
  std::uint32_t width;
};

Span widest_span(std::span<const Packed> points) {
  Packed low = points[0], high = low;
  for (const Packed point : points) {
    low = point < low ? point : low;
    high = point > high ? point : high;
  }
  const Packed width = high - low;
  int axis = width[1] > width[0] ? 1 : 0;
  axis = width[2] > width[axis] ? 2 : axis;
  return {axis, std::uint32_t(low[axis]), std::uint32_t(width[axis])};
}

/// Copies the points so that the `count` lowest on the widest axis come first. A counting sort puts
/// them into bins without a branch that could be mispredicted. Only the bin that holds the cut then
/// needs comparisons.
void select_lowest(std::span<const Packed> points, std::size_t count, std::span<Packed> into) {
  const auto [axis, low, width] = widest_span(points);
  const std::uint32_t scale = (kBins << 16) / (width + 1);
  const auto bin_of = [=](const Packed& point) { return (point[axis] - low) * scale >> 16; };

  std::array<std::uint32_t, kBins> next{};
  for (const Packed& point : points) ++next[bin_of(point)];
  std::uint32_t start = 0, cut_bin = 0;
  for (std::uint32_t& place : next) {
    start += std::exchange(place, start);
    cut_bin += start <= count;
  }
  const std::uint32_t cut_start = next[cut_bin];
  for (const Packed& point : points) into[next[bin_of(point)]++] = point;
  if (cut_start == count) return;
  std::nth_element(&into[cut_start], &into[count], into.data() + next[cut_bin],
                   [=](const Packed& a, const Packed& b) { return a[axis] < b[axis]; });
}

/// `packed` stands for some of `points`, and `scratch` is as long.
void split_into_groups(std::span<Packed> packed, std::span<Packed> scratch, const Point* points,
                       Point* into) {
  if (packed.size() <= kGroupPoints) {
    for (const Packed point : packed) *into++ = points[point[kIndexField]];
    return;
  }
  const std::size_t half = first_half(packed.size());
  select_lowest(packed, half, scratch);
  split_into_groups(scratch.first(half), packed.first(half), points, into);
  split_into_groups(scratch.subspan(half), packed.subspan(half), points, into + half);
}

}  // namespace

void order_leaf(std::span<const Point> points, const Box& box, std::span<Point> into) {
  const double scale = INT16_MAX / box.width(box.widest_axis());
  if (points.size() <= kGroupPoints || scale == kInfinity) {
    std::ranges::copy(points, into.begin());
    return;
  }
  std::array<Packed, kMaxLeafPoints> packed, scratch;
  for (std::size_t i = 0; i < points.size(); ++i) {
    const auto field = [&](int axis) {
      return static_cast<std::int16_t>((points[i].position[axis] - box.low[axis]) * scale);
    };
    packed[i] = Packed{field(0), field(1), field(2), static_cast<std::int16_t>(i)};
  }
  split_into_groups(std::span(packed).first(points.size()), std::span(scratch).first(points.size()),
                    points.data(), into.data());
}

}  // namespace epocharray::trees
