// Cells side by side, one in each lane of a register.
#pragma once

#include <cstddef>

#include "trees/gravity/simd/columns.h"

namespace epocharray::trees::gravity {
namespace {

/// The floats of Cell, under the same names and in the same order. They move in rows of four.
struct CellColumns {
  static constexpr int kMomentRows = (kMoments + 4) / 4;

  /// `cell_of(lane)` gives a Cell. Loads the first four members.
  EA_INLINE void load_sizes(const auto& cell_of) {
    load_columns([&](int lane) EA_INLINE { return &cell_of(lane).radius; }, row(0));
  }
  EA_INLINE void load_moments(const auto& cell_of) {
    unroll<0, kMomentRows>([&](auto i) EA_INLINE {
      load_columns([&](int lane) EA_INLINE { return moment_row(cell_of(lane), i); }, row(1 + i));
    });
  }

  /// Sets these members of at most kWidth cells.
  EA_INLINE void store(std::span<Cell> cells) {
    Rows rows[1 + kMomentRows];
    unroll<0, 1 + kMomentRows>([&](auto i) EA_INLINE { rows[i] = Rows(row(i)); });
    for (std::size_t lane = 0; lane < cells.size(); ++lane) {
      unroll<0, 1 + kMomentRows>([&](auto i) EA_INLINE {
        const FourFloats values = rows[i].of(lane);
        char* to = reinterpret_cast<char*>(&cells[lane]);
        __builtin_memcpy(to + (i == 0 ? offsetof(Cell, radius) : moment_offset(i - 1)), &values,
                         sizeof values);
      });
    }
  }

  Register radius, mass, error_coefficient, spread;
  Register weighted[kMoments], trace, third_traces[3];

 private:
  static_assert(offsetof(Cell, spread) == offsetof(Cell, radius) + 3 * sizeof(float));
  static_assert(offsetof(Cell, third_traces) ==
                offsetof(Cell, weighted) + (kMoments + 1) * sizeof(float));

  static constexpr std::size_t moment_offset(int row) {
    return offsetof(Cell, weighted) + row * sizeof(FourFloats);
  }
  EA_INLINE static const void* moment_row(const Cell& cell, int row) {
    return reinterpret_cast<const char*>(&cell) + moment_offset(row);
  }
  EA_INLINE Register* row(int index) { return reinterpret_cast<Register*>(this) + 4 * index; }
};

}  // namespace
}  // namespace epocharray::trees::gravity
