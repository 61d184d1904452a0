// What the solver measures its error against, and falls back on.
#pragma once

#include <limits>

#include "trees/gravity/cell_cache.h"

namespace epocharray::trees::gravity {

/// Forces from PointWalks with a far lower tolerance than the solver's. They have none of the
/// errors of a target's series, of float32 sums or of a mesh.
class Reference {
 public:
  /// A point of the tree, in the caller's units.
  struct Body {
    std::uint64_t index;
    Position position;
    double mass;
    int kind;
  };

  /// `roots` are those of `cells`, which must outlive this.
  Reference(CellCache& cells, std::span<const Cell> roots, double accuracy);

  /// `found` is the solver's force. Ever finer walks follow it, until two forces in a row agree.
  /// This unpins the cells that were pinned briefly.
  Force force_on(const Body& body, Force found);
  /// The square of the relative error of `found`, in units of the accuracy.
  double squared_error(const Body& body, const Force& found);
  /// For a force that came out below `weakest_pull`. Throws UsageError if the body is pulled, but
  /// by less than that in all, or if its pulls cancel and `found` misses what is left of them.
  void require_storable_pulls(const Body& body, const Force& found);

 private:
  double error_of(const Force& found, const Force& right) const;
  double strength_of(const Force& force) const;

  CellCache& cells_;
  const std::span<const Cell> roots_;
  const double accuracy_;
  double tolerance_;
  double per_acceleration_;  // From the solver's units to the caller's.
  // No acceleration counts as weaker: of most bodies, and of the last one. In the solver's units.
  double usual_least_strength_, least_strength_;
};

/// Below this, the steps of float32 are coarser than the accuracy.
inline double weakest_pull(double accuracy) {
  return std::numeric_limits<float>::denorm_min() / accuracy;
}

/// The places of `count` of `size` points: one from each of `count` equal stretches. They depend on
/// the arguments alone, so work that is repeated after a failure draws the same.
std::vector<std::uint64_t> draw_sample(std::uint64_t size, std::uint64_t count, std::uint64_t seed);

}  // namespace epocharray::trees::gravity
