#include "trees/fft/tile.h"

#include <algorithm>

#include "dataflow/passes/integers.h"

namespace epocharray::trees::fft {

using dataflow::ceil_div;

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
