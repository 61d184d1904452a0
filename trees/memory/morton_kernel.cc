// The kernel of morton_grid.h. Compiled once for each instruction set.
#include <cstring>

#include "trees/memory/morton_grid.h"

#include "trees/simd/target_begin.h"

#include "trees/simd/box_in_lanes.h"

namespace epocharray::trees {
namespace {

constexpr std::size_t kPrefetchAhead = 64;

using Keys = std::int32_t __attribute__((vector_size(kLanes * sizeof(std::int32_t))));

/// Puts two zero bits between each two of ten bits.
Keys spread(Keys bits) {
  bits = (bits | bits << 16) & 0x030000ff;
  bits = (bits | bits << 8) & 0x0300f00f;
  bits = (bits | bits << 4) & 0x030c30c3;
  return (bits | bits << 2) & 0x09249249;
}

[[gnu::always_inline]] inline Keys keys_of(const MortonGrid& grid, const PointsInLanes& points) {
  Keys keys{};
#pragma GCC unroll 3
  for (int index = 0; index < 3; ++index) {
    const MortonGrid::Axis& axis = grid.axes[index];
    const Reals cell = (points.position[index] - axis.low) * axis.scale;
    const Reals nearest = lesser(greater(cell, Reals{}), broadcast(axis.cells - 1));
    keys |= spread(__builtin_convertvector(nearest, Keys)) << axis.shift;
  }
  return keys;
}

Box assign(const MortonGrid grid, const Point* points, std::span<const std::uint32_t> chosen,
           std::uint32_t* keys) {
  BoxInLanes box;
  std::size_t first = 0;
  for (; first + kPrefetchAhead + kLanes <= chosen.size(); first += kLanes) {
    const PointsInLanes some = load_points([&](std::size_t lane) {
      __builtin_prefetch(points + chosen[first + lane + kPrefetchAhead], 0, 2);
      return points + chosen[first + lane];
    });
    box.include(some);
    const Keys found = keys_of(grid, some);
    std::memcpy(keys + first, &found, sizeof found);
  }
  for (; first < chosen.size(); ++first) {
    const PointsInLanes one = load_points([&](std::size_t) { return points + chosen[first]; });
    box.include(one);
    keys[first] = keys_of(grid, one)[0];
  }
  return box.result();
}

}  // namespace
}  // namespace epocharray::trees

#include "trees/simd/target_end.h"

namespace epocharray::trees {

template <InstructionSet Set>
Box assign_keys_with(const MortonGrid& grid, const Point* points,
                     std::span<const std::uint32_t> chosen, std::uint32_t* keys) {
  return assign(grid, points, chosen, keys);
}
template Box assign_keys_with<InstructionSet{EA_VECTOR_BITS}>(const MortonGrid&, const Point*,
                                                              std::span<const std::uint32_t>,
                                                              std::uint32_t*);

}  // namespace epocharray::trees
