// Morton keys for the points in a box.
#pragma once

#include "trees/point.h"
#include "trees/simd/instruction_set.h"

namespace epocharray::trees {

/// Each bit of a key halves the widest axis that is left. For that, each axis has its own scale,
/// which gives it a power of two of cells. A common scale would leave slivers along the far faces.
struct MortonGrid {
  static constexpr int kAxisBits = 10;
  static constexpr int kKeyBits = 3 * kAxisBits;

  struct Axis {
    double low = 0;
    double scale = 0;  ///< Cells in a unit of length, or 0 if the axis is not divided.
    int cells = 1;
    int shift =
        0;  ///< Which bit of every three is this axis's. The longest cells have the highest.
  };

  /// If not, all points in the box get the same key.
  static bool can_divide(const Box& box);
  explicit MortonGrid(const Box& box);

  /// The centre of the cells whose keys differ from `key` only in their lowest `bits`.
  Position centre(std::uint32_t key, int bits) const;

  /// Computes the keys of the `chosen` points, and returns the box around those points. A point
  /// outside the grid gets the key of the nearest cell. All instruction sets give the same keys.
  Box assign_keys(const Point* points, std::span<const std::uint32_t> chosen, std::uint32_t* keys,
                  InstructionSet set = fastest_instruction_set()) const;

  std::array<Axis, 3> axes;
};

template <InstructionSet Set>
Box assign_keys_with(const MortonGrid& grid, const Point* points,
                     std::span<const std::uint32_t> chosen, std::uint32_t* keys);

}  // namespace epocharray::trees
