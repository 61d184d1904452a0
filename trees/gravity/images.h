// The periodic images of a tree. The walk visits the near images just as it visits the tree itself,
// and FarImages gives the field of the rest.
#pragma once

#include <map>

#include "trees/gravity/far_images.h"
#include "trees/space.h"

namespace epocharray::trees::gravity {

/// In the solver's units. Not thread-safe.
class Images {
 public:
  /// `space` is periodic, and `mass` is that of all points. The references must outlive this.
  Images(TreeReader& tree, const Kinds& kinds, const Units& units, const Space& space,
         const Node& root, double mass, const Settings& settings);

  const Lattice& lattice() const { return lattice_; }
  /// Where the near images lie. The first is the tree itself.
  std::vector<Position> shifts() const;
  double mean_density() const { return density_; }
  /// Weaker accelerations are allowed the same absolute error as this one. Such a floor is needed
  /// because on a lattice all accelerations are 0.
  double least_acceleration() const { return least_acceleration_; }

  /// Good enough for accelerations like those of a clustered box.
  const FarImages& coarse(const Softening& softening) { return far(softening, coarse_precision_); }
  const FarImages& finest(const Softening& softening);
  /// Good enough for this acceleration.
  const FarImages& fit_for(double acceleration, const Softening& softening);

 private:
  const FarImages& far(const Softening& softening, double precision);

  TreeReader& tree_;
  const Kinds& kinds_;
  const Units& units_;
  const Lattice lattice_;
  const double accuracy_;
  const double coarse_precision_;
  const double finest_precision_;
  double density_;
  double least_acceleration_;
  /// At most two for each kind. Each is made when it is first needed.
  std::map<std::pair<int, double>, FarImages> far_;
};

}  // namespace epocharray::trees::gravity
