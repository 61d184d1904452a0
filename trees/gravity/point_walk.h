// The slow and careful way, for the few points that the vector kernels can't be trusted with.
#pragma once

#include <cmath>

#include "trees/gravity/cell_cache.h"
#include "trees/simd/instruction_set.h"

namespace epocharray::trees::gravity {

/// The potential (counted positive) and the acceleration at a point, in the solver's units.
using Field = std::array<double, 4>;

/// In the caller's units. `own_mass` is the point's mass if the field includes the point itself,
/// and otherwise 0.
[[gnu::always_inline]] inline Force force_of(const Field& field, float own_mass,
                                             const Softening& softening, const Units& units) {
  const double per_potential = units.length * units.per_mass;
  const bool includes_own = own_mass > 0 && softening.own() > 0;
  Force force;
  force.potential = ((includes_own ? own_mass / softening.own() : 0) - field[0]) * per_potential;
  for (int axis = 0; axis < 3; ++axis)
    force.acceleration[axis] = field[1 + axis] * per_potential * units.length;
  return force;
}

/// Of a unit mass at that squared distance: the potential, and the pull over the distance.
std::pair<double, double> pair_field(Kernel kernel, double squared, double length);

/// A point of the tree at which a walk sums the field.
struct Probe {
  std::uint64_t index;  ///< In the tree.
  Position position;    ///< In the caller's units. All else is in the solver's.
  double tolerance;     ///< The error in acceleration that one interaction may have.
  /// A cell that pulls harder is opened too, since its mass and its moments are only float32.
  double most_pull = INFINITY;

  // What the walk adds to.
  Field field{};
  double pulls = 0;  ///< Roughly the sum of the magnitudes of the pulls.
  /// Whether the walk found the point itself and left its mass out. Otherwise that mass is part of
  /// some multipole.
  bool met_itself = false;
};

struct CellImage {
  const Cell* cell;
  int image;  ///< An index of CellCache::shifts.
};

/// All points and their near images.
std::vector<CellImage> whole_tree(const CellCache& cells, std::span<const Cell> roots);

/// Adds the field of `sources`, and that of `far` unless it is null, to each probe, in float64.
/// Consecutive probes share a walk, so it is cheapest if they are close together. A walk pins only
/// the cells on its path, however many it opens, and reads close points from the tree itself.
///
/// Defined for the same widths as make_kernels.
template <int VectorBits>
void walk_points(CellCache& cells, const Softening& softening, std::span<const CellImage> sources,
                 const FarImages* far, std::span<Probe> probes);
using PointWalker = decltype(&walk_points<128>);

PointWalker point_walker_for(InstructionSet instructions);

}  // namespace epocharray::trees::gravity
