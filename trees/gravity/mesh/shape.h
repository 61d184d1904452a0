// Whether a mesh pays for a tree, and how fine it is.
#pragma once

#include <optional>

#include "trees/gravity/settings.h"
#include "trees/node.h"

namespace epocharray::trees::gravity {

using Index3 = std::array<std::int64_t, 3>;

/// The mesh is stored in cubes of so many cells along each side, with z running fastest.
inline constexpr int kBrickSide = 16;
inline constexpr int kBrickCells = kBrickSide * kBrickSide * kBrickSide;
/// A point is spread over so many cells along each axis, by a B-spline.
inline constexpr int kStencil = 8;

struct MeshShape {
  Position lengths;  ///< Of the box.
  Index3 bricks;
  std::uint64_t points;
  double reach;             ///< The mesh has all of a pair's force from this distance on.
  double sharpness;         ///< The highest wave number in that force, times the reach.
  double softening;         ///< Plummer's, which the mesh's part of the force has too.
  bool is_witness = false;  ///< See witness_of.

  std::int64_t cells(int axis) const { return bricks[axis] * kBrickSide; }
  std::uint64_t all_cells() const { return cells(0) * cells(1) * cells(2); }
  double spacing(int axis) const { return lengths[axis] / cells(axis); }
  double volume() const { return lengths[0] * lengths[1] * lengths[2]; }
  bool operator==(const MeshShape&) const = default;
};

/// Returns nothing in open space, for few points, or if a mesh can't represent the softening.
/// Level 0 is the usual mesh, and each higher level is finer.
std::optional<MeshShape> mesh_shape_for(const Space& space, std::uint64_t points,
                                        const Settings& settings, int level);

/// The mesh that others are measured against. It leaves to the pairs all waves that its cells could
/// get wrong, so it is accurate, but too slow for more than a sample.
MeshShape witness_of(MeshShape shape);

/// Whether most points lie outside dense clumps. It reads a few dozen leaves.
bool is_even(TreeReader& tree, const MeshShape& shape);

}  // namespace epocharray::trees::gravity
