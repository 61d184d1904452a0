// The solver's working copy of the tree, in float32.
//
// Opening a leaf of the stored tree cuts its points into *groups* of at most one
// vector's worth, with a small tree of cells above them.
#pragma once

#include <algorithm>
#include <cmath>

#include "trees/gravity/kernels.h"
#include "trees/gravity/multipole.h"

namespace epocharray::trees::gravity {

inline constexpr int kLanes = kGroupPoints;
inline constexpr std::size_t kLineBytes = 64;

/// A *region* has at most this many points, and so mostly no more than 16 leaves.
inline constexpr std::uint64_t kRegionPoints = 2800;

/// A distance between two float32 positions is trusted down to this share of their magnitude.
inline constexpr float kResolution = 0x1p-11f;

/// A radius is multiplied by this wherever it is subtracted from a distance, because the
/// processor's square root gives the distance to only 12 bits. Otherwise a point on a cell's rim
/// could seem to be outside the cell.
inline constexpr float kRimMargin = 1 + 0x1p-10f;

/// What lengths and masses are multiplied by inside the solver. The tree gets a radius of about
/// 2^30 and the mean point a mass of 1, which leaves m / r^3 room for 18 orders of magnitude in r.
struct Units {
  double length = 1;
  double mass = 1;
  double per_mass = 1 / mass;
};

/// From `target` to the image of `source`, along one axis. Of two points that are close across a
/// face, it shifts the one at the far end, which is exact. The other would lose its last digits.
[[gnu::always_inline]] inline double toward_image(double target, double source, double shift) {
  return shift < 0 ? (source + shift) - target : source - (target - shift);
}

/// Points, relative to their cell's centre. Unused lanes are massless copies of the last.
struct alignas(64) Group {
  float position[3][kLanes];
  float mass[kLanes];
  int first_place;   ///< The index of its first point in the leaf.
  float resolution;  ///< Rounding has spoiled distances shorter than this.
  /// Within the resolution a point may be much closer than it seems. Even the lightest then makes
  /// the group's sum of mass x (resolution / distance)^3 exceed 1 over this.
  float per_least_mass;
  float root_of_heaviest;  ///< The square root of the largest mass.
  bool unit_masses;        ///< Every lane has a mass of exactly 1, as in any set of equal masses.
  /// Only if there are several kinds: the place of each point in its leaf.
  std::uint8_t places[kLanes];
};

/// An opening test reads only the first cache line.
struct alignas(kLineBytes) Cell {
  double centre[3];
  float radius;
  float mass;
  /// Scales the error estimate: the square root of the mass, times a penalty for thin shapes.
  float error_coefficient;
  float spread;               ///< The rms distance of the mass from the centre.
  std::uint16_t leaf_points;  ///< Its number of points, or 0 if it is above the leaves.
  bool divisible;             ///< Opening it would give smaller cells.
  bool stored;                ///< It is a node of the stored tree.
  /// The cell is a region, and the cells around it have been prefetched.
  mutable bool neighbours_requested;
  std::uint8_t kind;  ///< Each kind has a tree of cells to itself, over the same nodes.
  bool is_heap;       ///< Its Multipole has a residual.
  bool is_mixed;      ///< Its leaf also holds other kinds.
  mutable std::uint64_t last_use;  ///< By the clock of its CellCache.
  mutable const Cell* children;    ///< Two in a row. Null until opened, and for a group.
  /// The moments without their traces, times the factors that fields.h would otherwise apply in
  /// every interaction: the second moments times 3, and the third times -15 / 2.
  float weighted[kMoments];
  float trace;            ///< Of the second moments. Only softening needs the traces.
  float third_traces[3];  ///< Times 3 / 2.
  const Group* group;     ///< Null unless the cell is a group.
  const Node* node;       ///< Its own, or that of the leaf that it is part of.

  bool is_leaf() const { return stored && leaf_points > 0; }
  /// Float64 rounds the centre by as much as float32 rounds a distance of this length.
  double coarseness() const {
    return 0x1p-29 * std::max({std::abs(centre[0]), std::abs(centre[1]), std::abs(centre[2])});
  }
};

/// Starts to bring `bytes` into the processor's cache. `from` may be null.
template <std::size_t kBytes>
[[gnu::always_inline]] inline void prefetch(const void* from) {
#pragma GCC unroll 8
  for (std::size_t at = 0; at < kBytes; at += kLineBytes) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr): a pointer may not leave its object.
    __builtin_prefetch(reinterpret_cast<const void*>(reinterpret_cast<std::uintptr_t>(from) + at));
  }
}

/// The same for what a test needs of a cell's children, if it has any.
[[gnu::always_inline]] inline void prefetch_children(const Cell& cell) {
  const Cell* children = cell.children ? cell.children : &cell;
  prefetch<1>(children);
  prefetch<1>(children + 1);
}

/// How many groups a leaf is cut into. It is at least two, since a cell has two children or none.
/// So the second group may be empty.
constexpr int groups_for(int points) { return std::max(2, (points + kLanes - 1) / kLanes); }

/// Makes the cells below `leaf` from its points: 2 x groups_for() - 2 of them, of which the first
/// two are its children.
using LeafExpander = void (*)(const Cell& leaf, std::span<const SourcePoint> points,
                              const Units& units, Cell* cells, Group* groups);

}  // namespace epocharray::trees::gravity
