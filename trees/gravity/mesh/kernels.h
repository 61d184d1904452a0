// The mesh's vector code, which exists once for each instruction set.
#pragma once

#include "trees/gravity/mesh/split.h"
#include "trees/simd/instruction_set.h"

namespace epocharray::trees::gravity {

/// Some cells of the mesh, with z running fastest. They may lie beyond the box.
struct Block {
  Index3 first, size;
  std::vector<float> values;

  float* at(std::int64_t x, std::int64_t y, std::int64_t z) {
    return &values[((x - first[0]) * size[1] + y - first[1]) * size[2] + z - first[2]];
  }
};

/// A stencil starts so many cells below the one that its point is in.
inline constexpr int kStencilBelow = kStencil / 2 - 1;

/// Points as columns, in units of the reach and of the mean mass. The columns are padded to a
/// multiple of kGroupPoints.
struct FloatPoints {
  std::size_t count = 0;
  std::vector<float> position[3], mass, length;
};

/// What up to kGroupPoints targets get from the sources within the reach.
struct ShortRange {
  float field[4][kGroupPoints];  ///< The potential, counted positive, and the acceleration.
  /// How many sources have exactly the target's position in float32, the target itself included.
  /// They are left out of `field`.
  float coincident[kGroupPoints];
  float tide[kGroupPoints];  ///< The sum of m / r^3 over the closest sources.
};

struct PairLaw {
  Kernel kernel;
  float softening_squared;  ///< The mesh's.
  float close_squared;      ///< Sources within this count for the tide. No spline reaches farther.
  std::array<float, Split::kDegree + 2> potential;
  std::array<float, Split::kDegree + 1> pull;
};

class MeshKernels {
 public:
  /// Adds the points, times `per_mass`, whose stencils lie within the block. A point at `position`
  /// is in the cell (position + shift) x scale.
  virtual void deposit(std::span<const SourcePoint> points, const Position& shift,
                       const Position& scale, double per_mass, Block& block) const = 0;
  /// The value and its gradient for each cell, at a place that is given in cells.
  virtual std::array<float, 4> interpolate(Block& block, const Position& place) const = 0;
  /// Appends (position - origin) x scale and mass x per_mass. `points` are those of a leaf, and
  /// `to` must have room for them and its padding. Its lengths are left as they are.
  virtual void append(std::span<const SourcePoint> points, const Position& origin, double scale,
                      double per_mass, FloatPoints& to) const = 0;
  /// For the group of `targets` that starts at `first`.
  virtual ShortRange sum_pairs(const PairLaw& law, const FloatPoints& targets, std::size_t first,
                               const FloatPoints& sources) const = 0;
  /// The same, one target at a time, which is faster if they share few of their sources.
  virtual ShortRange sum_lone_pairs(const PairLaw& law, const FloatPoints& targets,
                                    std::size_t first, const FloatPoints& sources) const = 0;

 protected:
  ~MeshKernels() = default;
};

template <int VectorBits>
const MeshKernels& mesh_kernels();
const MeshKernels& mesh_kernels(InstructionSet instructions);

}  // namespace epocharray::trees::gravity
