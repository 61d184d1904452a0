// The mass within spheres of a given mean density, among all points of a stored tree.
#pragma once

#include "trees/point_values.h"

namespace epocharray::trees::haloes {

/// A mass that a bad row has left NaN counts as none.
inline double mass_of(const SourcePoint& point) { return point.mass > 0 ? point.mass : 0; }

/// The radius at which a sphere with that mass has that mean density.
double radius_of_sphere(double mass, double density);

class Spheres {
 public:
  /// Collective. Sums the masses in each node, into the array `name`. `tree` must outlive it.
  Spheres(Job& job, const std::string& name, const Tree& tree);

  double total_mass() const { return total_mass_; }
  /// In a phase, on any thread. For each of the `densities`, which are above 0, the mass in the
  /// largest sphere around `centre` whose mean density is at least that.
  std::vector<double> masses(const Position& centre, std::span<const double> densities) const;
  /// Collective.
  void drop() const { node_masses_.drop(); }

 private:
  class Walk;

  const Tree& tree_;
  NodeValues<double> node_masses_;
  double total_mass_ = 0;
};

}  // namespace epocharray::trees::haloes
