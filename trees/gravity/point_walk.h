// The slow and careful way, for the few points that the vector kernels can't be trusted with.
#pragma once

#include <cmath>

#include "trees/gravity/cell_cache.h"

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

/// Sums the field at one point in float64, cell by cell, reading close points from the tree itself.
/// It pins only the cells on its path, however many it opens.
class PointWalk {
 public:
  /// The point is the one of that `index` in the tree. `tolerance` is the
  /// error in acceleration that one interaction may have, in the solver's units. A cell that pulls
  /// harder than `most_pull` is opened too, since its mass and its moments are only float32.
  PointWalk(CellCache& cells, std::uint64_t index, const Position& position,
            const Softening& softening, double tolerance, double most_pull = INFINITY);

  /// `image` is an index of CellCache::shifts.
  void add(const Cell& source, int image);
  /// All points and their near images.
  void add_tree(std::span<const Cell> roots);
  void add(const FarImages& far);

  const Field& field() const { return field_; }
  /// Roughly the sum of the magnitudes of the pulls.
  double pulls() const { return pulls_; }
  /// Whether the walk found the point itself and left its mass out. Otherwise that mass is part of
  /// some multipole.
  bool met_itself() const { return met_itself_; }

 private:
  using Residual = std::optional<Position>;  // Of a source, if it is a heap and that is known.

  struct Allowance {
    int tests, requests;
  };

  void switch_to(int image);
  Position toward(const double* source, const Residual& residual = {}) const;
  void add(const Cell& source, const Residual& residual = {});
  void look_ahead();
  void request_below(const Cell& source, Allowance& left);
  bool is_far(const Cell& source, const Residual& residual = {}) const;
  void add_multipole(const Cell& source, const Residual& residual);
  void add_points(const Cell& source);

  CellCache& cells_;
  std::uint64_t own_index_;
  const Softening& softening_;
  double strictness_;  // 1 / sqrt(tolerance)
  double most_pull_;
  Position own_position_;
  // Of the present image. Only image 0 holds the point itself, so for the others `index_` matches
  // no point.
  std::uint64_t index_ = 0;
  Position shift_{};
  std::vector<const Cell*> path_;  // The cells that are being opened, from the top down.
  Field field_{};
  double pulls_ = 0;
  bool met_itself_ = false;
};

}  // namespace epocharray::trees::gravity
