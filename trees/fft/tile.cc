#include "trees/fft/tile.h"

#include <algorithm>

#include "dataflow/passes/integers.h"

namespace epocharray::trees::fft {
namespace {

using dataflow::ceil_div;

/// So many neighbouring lines are copied together, so that each cache line is fetched once. Long
/// lines go in smaller groups, of at most so many values.
constexpr std::uint64_t kMostGroupedLines = 8, kMostGroupedValues = 1 << 13;

/// `values` has `stride` interleaved lines.
void transform_interleaved(std::span<Complex> values, std::uint64_t stride,
                           LineTransform& transform, std::span<Complex> from,
                           std::span<Complex> to) {
  const std::uint64_t length = values.size() / stride, group = from.size() / length;
  for (std::uint64_t first = 0; first < stride; first += group) {
    const std::uint64_t lines = std::min(group, stride - first);
    for (std::uint64_t i = 0; i < length; ++i) {
      for (std::uint64_t line = 0; line < lines; ++line)
        from[line * length + i] = values[i * stride + first + line];
    }
    for (std::uint64_t line = 0; line < lines; ++line)
      transform.apply(from.subspan(line * length, length), to.subspan(line * length, length));
    for (std::uint64_t i = 0; i < length; ++i) {
      for (std::uint64_t line = 0; line < lines; ++line)
        values[i * stride + first + line] = to[line * length + i];
    }
  }
}

}  // namespace

Tiling::Tiling(const Index3& lengths, const Index3& most) : lengths_(lengths) {
  for (int axis = 0; axis < 3; ++axis)
    parts_[axis] = ceil_div(lengths[axis], std::max<std::uint64_t>(1, most[axis]));
}

std::uint64_t Tiling::most_cells() const {
  std::uint64_t cells = 1;
  for (int axis = 0; axis < 3; ++axis) cells *= ceil_div(lengths_[axis], parts_[axis]);
  return cells;
}

Region Tiling::operator[](std::uint64_t tile) const {
  Region region;
  for (const int axis : {2, 1, 0}) {
    const std::uint64_t part = tile % parts_[axis];
    region.first[axis] = part * lengths_[axis] / parts_[axis];
    region.size[axis] = (part + 1) * lengths_[axis] / parts_[axis] - region.first[axis];
    tile /= parts_[axis];
  }
  return region;
}

void Tiling::for_each_overlap(
    const Region& region, const std::function<void(std::uint64_t, const Region&)>& visit) const {
  Index3 low, high;
  for (int axis = 0; axis < 3; ++axis) {
    low[axis] = part_of(axis, region.first[axis]);
    high[axis] = part_of(axis, region.end(axis) - 1);
  }
  const auto visit_tile = [&](std::uint64_t tile) {
    Region overlap = (*this)[tile];
    for (int axis = 0; axis < 3; ++axis) {
      const std::uint64_t end = std::min(overlap.end(axis), region.end(axis));
      overlap.first[axis] = std::max(overlap.first[axis], region.first[axis]);
      overlap.size[axis] = end - overlap.first[axis];
    }
    visit(tile, overlap);
  };
  for (std::uint64_t x = low[0]; x <= high[0]; ++x) {
    for (std::uint64_t y = low[1]; y <= high[1]; ++y) {
      for (std::uint64_t z = low[2]; z <= high[2]; ++z)
        visit_tile((x * parts_[1] + y) * parts_[2] + z);
    }
  }
}

void transform_along(const Tile& tile, int fields, int axis, Direction direction) {
  const std::uint64_t length = tile.size[axis];
  if (length == 1) return;
  std::uint64_t stride = 1;
  for (int faster = axis + 1; faster < 3; ++faster) stride *= tile.size[faster];
  LineTransform transform(length, direction);
  const std::uint64_t group =
      std::min({kMostGroupedLines, stride, ceil_div(kMostGroupedValues, length)});
  std::vector<Complex> from(group * length), to(from.size());
  for (std::uint64_t start = 0; start < fields * tile.cells(); start += length * stride)
    transform_interleaved({tile.values + start, length * stride}, stride, transform, from, to);
}

void transform_real_lines(const Tile& tile, int fields, std::uint64_t length, Direction direction) {
  RealLineTransform transform(length, direction);
  for (std::uint64_t start = 0; start < fields * tile.cells(); start += tile.size[2])
    transform.apply({tile.values + start, tile.size[2]});
}

void for_each_run(const Region& region, std::uint64_t plane_lines, std::uint64_t most_lines,
                  const std::function<void(const Region& run)>& visit) {
  const std::uint64_t lines = std::clamp<std::uint64_t>(most_lines, 1, region.size[1]);
  const std::uint64_t planes = lines == plane_lines ? std::max(most_lines, lines) / lines : 1;
  for (std::uint64_t x = region.first[0]; x < region.end(0); x += planes) {
    for (std::uint64_t y = region.first[1]; y < region.end(1); y += lines) {
      visit({{x, y, region.first[2]},
             {std::min(planes, region.end(0) - x), std::min(lines, region.end(1) - y),
              region.size[2]}});
    }
  }
}

}  // namespace epocharray::trees::fft
