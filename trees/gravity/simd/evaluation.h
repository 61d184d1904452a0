// One call of the solver.
#pragma once

#include "trees/gravity/cell_cache.h"

namespace epocharray::trees::gravity {
namespace {

/// What the parts of one evaluation share.
struct Evaluation {
  CellCache& cells;
  std::span<const Cell> roots;  ///< One for each kind.
  /// The root of the targets' cells. It is either the root of their kind, with `scattered` null, or
  /// the root of the scattered targets' own cells.
  const Cell& target_root;
  const Targets* scattered;
  Range wanted;  ///< Of the points of `target_root`.
  std::span<Force> forces;
  Softening softening;
  float accuracy;   ///< The setting.
  float tolerance;  ///< For one interaction, as a share of the acceleration.
  Work& work;
  /// How many cells may be pinned by the upper half of the walk, and by the lower half for one pack
  /// of groups.
  CellCounts upper_limits, lower_limits;

  // In a periodic box.
  const FarImages* far_images = nullptr;
  float least_strength = 0;  ///< No acceleration counts as weaker.
  float mean_density = 0;
  /// For each wanted point, 1 / the square of the acceleration that the last run found, in units of
  /// `least_strength`. Empty in the first run.
  std::span<const float> weaknesses = {};

  /// The upper half has reached its limit, and the call has given up.
  bool must_be_split = false;

  /// The sum over a leaf's points of (the acceleration that was assumed / the one found)^2.
  double overestimates = 0;

  /// The acceleration that the points of a target had in the last run, as a mean in which the
  /// weakest count most.
  float found_strength(const Cell& target) const {
    std::uint64_t begin = target.node->points.begin, end = target.node->points.end;
    if (target.group != nullptr) end = (begin += target.group->first_place) + target.leaf_points;
    begin = std::max(begin, wanted.begin);
    end = std::min(end, wanted.end);
    if (weaknesses.empty() || begin >= end) return kInfinity;
    float sum = 0;
    for (const float weakness : weaknesses.subspan(begin - wanted.begin, end - begin))
      sum += weakness;
    return least_strength / std::sqrt(sum / (end - begin));
  }
};

}  // namespace
}  // namespace epocharray::trees::gravity
