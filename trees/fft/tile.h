// Cutting a grid of three dimensions into tiles, which are boxes that fit in a thread's memory.
#pragma once

#include <array>
#include <cstdint>
#include <functional>

#include "trees/fft/lines.h"

namespace epocharray::trees::fft {

using Index3 = std::array<std::uint64_t, 3>;

/// A box of cells.
struct Region {
  Index3 first{}, size{};

  std::uint64_t end(int axis) const { return first[axis] + size[axis]; }
  std::uint64_t cells() const { return size[0] * size[1] * size[2]; }
};

/// Each axis is cut into nearly equal parts. The tiles are numbered with z running fastest.
class Tiling {
 public:
  Tiling() = default;
  /// No tile is larger than `most` along any axis.
  Tiling(const Index3& lengths, const Index3& most);

  const Index3& lengths() const { return lengths_; }
  std::uint64_t parts(int axis) const { return parts_[axis]; }
  std::uint64_t count() const { return parts_[0] * parts_[1] * parts_[2]; }
  /// Of the largest tile.
  std::uint64_t most_cells() const;
  /// The part that has this cell.
  std::uint64_t part_of(int axis, std::uint64_t cell) const {
    return ((cell + 1) * parts_[axis] - 1) / lengths_[axis];
  }
  Region operator[](std::uint64_t tile) const;

  /// Visits the tiles that overlap the region in ascending order, each with that overlap.
  void for_each_overlap(const Region& region,
                        const std::function<void(std::uint64_t, const Region&)>& visit) const;

 private:
  Index3 lengths_{}, parts_{};
};

/// The values of some fields in a region: field after field, with z running fastest. It does not
/// own them. Its calls take the coordinates of the whole grid.
struct Tile : Region {
  Complex* values = nullptr;

  std::span<Complex> field(int index) const { return {values + index * cells(), cells()}; }
  std::span<Complex> line(int index, std::uint64_t x, std::uint64_t y) const {
    return field(index).subspan(((x - first[0]) * size[1] + y - first[1]) * size[2], size[2]);
  }
  /// A line of a real grid in space, which ends with one or two unused numbers.
  std::span<double> real_line(int index, std::uint64_t x, std::uint64_t y) const {
    return {reinterpret_cast<double*>(line(index, x, y).data()), 2 * size[2]};
  }
};

/// Cuts a region of whole lines into runs, each of which is contiguous in a grid with planes of
/// `plane_lines`. A run has at most `most_lines`, and whole planes if it can.
void for_each_run(const Region& region, std::uint64_t plane_lines, std::uint64_t most_lines,
                  const std::function<void(const Region& run)>& visit);

/// The signed number of waves that an index of a transform stands for.
inline std::int64_t waves_at(std::uint64_t index, std::uint64_t length) {
  return static_cast<std::int64_t>(2 * index > length ? index - length : index);
}

}  // namespace epocharray::trees::fft
