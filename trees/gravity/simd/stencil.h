// The weights with which a point is spread over the mesh, and with which it reads it.
#pragma once

#include "trees/gravity/simd/lanes.h"

namespace epocharray::trees::gravity {
namespace {

/// A value for each cell of a stencil's line.
using Line = float __attribute__((vector_size(kStencil * sizeof(float))));

/// The B-spline's weight for each cell, as a polynomial in where the point is within its own:
/// [power][cell]. By de Boor's recurrence, which raises the order by one at a time.
constexpr auto kBSpline = [] {
  std::array<std::array<double, kStencil>, kStencil> pieces{};  // [piece][power], from the left.
  pieces[0][0] = 1;
  for (int order = 2; order <= kStencil; ++order) {
    for (int piece = order - 1; piece >= 0; --piece) {
      for (int n = order - 1; n >= 0; --n) {
        const auto term = [&](int i, int power) {
          return i < 0 || power < 0 ? 0 : pieces[i][power];
        };
        pieces[piece][n] = (piece * term(piece, n) + term(piece, n - 1) +
                            (order - piece) * term(piece - 1, n) - term(piece - 1, n - 1)) /
                           (order - 1);
      }
    }
  }
  std::array<std::array<float, kStencil>, kStencil> table{};
  for (int n = 0; n < kStencil; ++n) {
    for (int cell = 0; cell < kStencil; ++cell) table[n][cell] = pieces[kStencil - 1 - cell][n];
  }
  return table;
}();

EA_INLINE inline Line load_line(const float* from) {
  Line line;
  __builtin_memcpy(&line, from, sizeof line);
  return line;
}

struct Stencil {
  /// `place` is in cells.
  EA_INLINE explicit Stencil(const Position& place) {
    for (int axis = 0; axis < 3; ++axis) {
      const double cell = std::floor(place[axis]);
      first[axis] = static_cast<std::int64_t>(cell) - kStencilBelow;
      within[axis] = place[axis] - cell;
    }
  }

  EA_INLINE bool fits(const Block& block) const {
    bool fits = true;
    for (int axis = 0; axis < 3; ++axis) {
      fits &= static_cast<std::uint64_t>(first[axis] - block.first[axis]) <=
              static_cast<std::uint64_t>(block.size[axis] - kStencil);
    }
    return fits;
  }

  EA_INLINE Line weights(int axis) const {
    Line sum{};
    unroll<0, kStencil>([&](auto i) EA_INLINE {
      sum = sum * within[axis] + load_line(kBSpline[kStencil - 1 - i].data());
    });
    return sum;
  }

  EA_INLINE Line slopes(int axis) const {
    Line sum{};
    unroll<1, kStencil>([&](auto i) EA_INLINE {
      sum = sum * within[axis] + float{kStencil - i} * load_line(kBSpline[kStencil - i].data());
    });
    return sum;
  }

  EA_INLINE void deposit(float mass, Block& block) const {
    const Line x = weights(0), y = weights(1), z = mass * weights(2);
    const std::int64_t stride = block.size[2];
    for (int i = 0; i < kStencil; ++i) {
      float* cells = block.at(first[0] + i, first[1], first[2]);
      const Line plane = x[i] * z;
      unroll<0, kStencil>([&](auto j) EA_INLINE {
        const Line sum = load_line(cells + j * stride) + y[int{j}] * plane;
        __builtin_memcpy(cells + j * stride, &sum, sizeof sum);
      });
    }
  }

  EA_INLINE std::array<float, 4> interpolate(Block& block) const {
    const Line x = weights(0), y = weights(1), z = weights(2), slope_x = slopes(0),
               slope_y = slopes(1);
    // The slopes add up to 0 only to within rounding, which a large potential would magnify.
    const float level =
        *block.at(first[0] + kStencilBelow, first[1] + kStencilBelow, first[2] + kStencilBelow);
    Line value{}, along_x{}, along_y{};
    for (int i = 0; i < kStencil; ++i) {
      const float* cells = block.at(first[0] + i, first[1], first[2]);
      Line plane{}, plane_y{};
      unroll<0, kStencil>([&](auto j) EA_INLINE {
        const Line line = load_line(cells + j * block.size[2]) - level;
        plane += y[int{j}] * line;
        plane_y += slope_y[int{j}] * line;
      });
      value += x[i] * plane;
      along_x += slope_x[i] * plane;
      along_y += x[i] * plane_y;
    }
    const auto total = [](const Line& a) EA_INLINE {
      return ((a[0] + a[4]) + (a[2] + a[6])) + ((a[1] + a[5]) + (a[3] + a[7]));
    };
    return {level + total(value * z), total(along_x * z), total(along_y * z),
            total(value * slopes(2))};
  }

  Index3 first;
  float within[3];
};

}  // namespace
}  // namespace epocharray::trees::gravity
