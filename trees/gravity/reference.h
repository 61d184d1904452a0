// What the solver measures its error against, and falls back on.
#pragma once

#include <limits>

#include "trees/gravity/point_walk.h"

namespace epocharray::trees::gravity {

/// Forces from walk_points with a far lower tolerance than the solver's. They have none of the
/// errors of a target's series, of float32 sums or of a mesh. Every call unpins the cells that were
/// pinned briefly.
class Reference {
 public:
  /// A point of the tree, in the caller's units.
  struct Body {
    std::uint64_t index;
    Position position;
    double mass;
    int kind;
    Force force = {};  ///< As far as it is known.
  };

  /// `roots` are those of `cells`, which must outlive this.
  Reference(CellCache& cells, std::span<const Cell> roots, double accuracy, PointWalker walker);

  /// Each body has the solver's force. Ever finer walks replace it, until two forces in a row
  /// agree. Consecutive bodies share their walks. Returns the square of the relative error that
  /// each force had, in units of the accuracy.
  std::vector<double> refine(std::span<Body> bodies);
  /// The same with one coarser walk. Its own error, of about 0.2 of the accuracy, adds to the
  /// result.
  std::vector<double> estimate_errors(std::vector<Body> bodies);
  /// For a force that came out below `weakest_pull`. Throws UsageError if the body is pulled, but
  /// by less than that in all, or if its pulls cancel and its force misses what is left of them.
  void require_storable_pulls(const Body& body);

 private:
  /// The walks of one body so far.
  struct Refinement {
    Body* body;
    Force first;
    double least_strength;  ///< No acceleration counts as weaker. In the solver's units.
    double* squared_error;
  };

  /// `refine`, with walks of at most these shares of the tolerance.
  std::vector<double> refine(std::span<Body> bodies, std::span<const double> shares);
  /// Gives the bodies, which are of one kind, a walk with that share of the tolerance. Removes
  /// those for which this settles it.
  void walk(std::vector<Refinement>& unsettled, const Softening& softening, double share);
  double error_of(const Force& found, const Refinement& right) const;
  double most_strength(const Body& body) const;
  double strength_of(const Refinement& refinement) const;

  CellCache& cells_;
  const std::span<const Cell> roots_;
  const std::vector<CellImage> sources_;
  const double accuracy_;
  const PointWalker walker_;
  double tolerance_;
  double per_acceleration_;  // From the solver's units to the caller's.
  double least_strength_;    // Of most bodies.
};

/// Below this, the steps of float32 are coarser than the accuracy.
inline double weakest_pull(double accuracy) {
  return std::numeric_limits<float>::denorm_min() / accuracy;
}

/// The places of `count` of `size` points: one from each of `count` equal stretches. They depend on
/// the arguments alone, so work that is repeated after a failure draws the same.
std::vector<std::uint64_t> draw_sample(std::uint64_t size, std::uint64_t count, std::uint64_t seed);

}  // namespace epocharray::trees::gravity
