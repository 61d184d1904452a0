#include "trees/memory/morton_grid.h"

#include <bit>
#include <cmath>

namespace epocharray::trees {
namespace {

constexpr std::uint32_t kCellsPerAxis = 1u << MortonGrid::kAxisBits;

/// Packs every third bit together.
std::uint32_t compact(std::uint32_t bits) {
  bits &= 0x09249249;
  bits = (bits | bits >> 2) & 0x030c30c3;
  bits = (bits | bits >> 4) & 0x0300f00f;
  bits = (bits | bits >> 8) & 0x030000ff;
  return (bits | bits >> 16) & 0x3ff;
}

}  // namespace

bool MortonGrid::can_divide(const Box& box) {
  return kCellsPerAxis / box.width(box.widest_axis()) < kInfinity;
}

MortonGrid::MortonGrid(const Box& box) {
  const double widest = box.width(box.widest_axis());
  for (int index = 0; index < 3; ++index) {
    Axis& axis = axes[index] = {box.low[index]};
    const double width = box.width(index);
    if (width == 0) continue;
    const auto cells = std::bit_ceil(unsigned(std::ceil(width / widest * kCellsPerAxis)));
    const double scale = (cells - 0.001) / width;
    if (cells > 1 && scale < kInfinity) axis = {axis.low, scale, static_cast<int>(cells)};
  }
  std::array order{0, 1, 2};
  std::ranges::sort(order, {}, [&](int index) { return std::pair(-axes[index].scale, index); });
  for (int shift = 0; shift < 3; ++shift) axes[order[shift]].shift = shift;
}

Position MortonGrid::centre(std::uint32_t key, int bits) const {
  const std::uint32_t free = (1u << bits) - 1;
  Position centre;
  for (int index = 0; index < 3; ++index) {
    const Axis& axis = axes[index];
    const std::uint32_t first = compact((key & ~free) >> axis.shift);
    const std::uint32_t last = compact((key | free) >> axis.shift) & (axis.cells - 1);
    centre[index] = axis.low + (axis.scale > 0 ? 0.5 * (first + last + 1) / axis.scale : 0);
  }
  return centre;
}

Box MortonGrid::assign_keys(const Point* points, std::span<const std::uint32_t> chosen,
                            std::uint32_t* keys, [[maybe_unused]] InstructionSet set) const {
#ifdef __x86_64__
  using enum InstructionSet;
  if (set == avx512) return assign_keys_with<avx512>(*this, points, chosen, keys);
  if (set == avx2) return assign_keys_with<avx2>(*this, points, chosen, keys);
#endif
  return assign_keys_with<InstructionSet::plain>(*this, points, chosen, keys);
}

}  // namespace epocharray::trees
