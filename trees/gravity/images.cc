#include "trees/gravity/images.h"

#include <fmt/format.h>

#include "epocharray/errors.hpp"
#include "trees/gravity/tuning.h"

namespace epocharray::trees::gravity {
namespace {

/// No far image comes closer to the box than this share of its longest side. The larger this gap,
/// the faster the polynomial of FarImages converges.
constexpr double kLeastGap = 0.9;

Lattice lattice_of(const Space& space, const Units& units) {
  Lattice lattice;
  for (int axis = 0; axis < 3; ++axis) lattice.lengths[axis] = space.length(axis) * units.length;
  for (int axis = 0; axis < 3; ++axis) {
    lattice.near[axis] = std::ceil(kLeastGap * lattice.longest() / lattice.lengths[axis]);
  }
  return lattice;
}

void require_inside(const Box& box, const Space& space) {
  for (int axis = 0; axis < 3; ++axis) {
    if (box.low[axis] >= 0 && box.high[axis] <= space.length(axis)) continue;
    throw UsageError(fmt::format("the points reach from ({}) to ({}), beyond a box of ({})",
                                 fmt::join(box.low, ", "), fmt::join(box.high, ", "),
                                 fmt::join(space.lengths(), ", ")));
  }
}

}  // namespace

Images::Images(TreeReader& tree, const Kinds& kinds, const Units& units, const Space& space,
               const Node& root, double mass, const Settings& settings)
    : tree_(tree),
      kinds_(kinds),
      units_(units),
      lattice_(lattice_of(space, units)),
      accuracy_(settings.accuracy),
      coarse_precision_(std::max(tuning::kCoarseFarShare * accuracy_, tuning::kFinestPrecision)),
      finest_precision_(settings.has_coarse_images ? coarse_precision_
                                                   : tuning::kFinestFarPrecision) {
  require_inside(root.box, space);
  density_ = mass * units.mass / lattice_.volume();
  const double spacing = std::cbrt(lattice_.volume() / std::max<double>(root.points.size(), 1));
  least_acceleration_ =
      density_ * tuning::least_acceleration(spacing, lattice_.longest(), accuracy_);
}

std::vector<Position> Images::shifts() const {
  std::vector<Position> shifts(1);
  const auto& [lengths, near] = lattice_;
  for (int x = -near[0]; x <= near[0]; ++x) {
    for (int y = -near[1]; y <= near[1]; ++y) {
      for (int z = -near[2]; z <= near[2]; ++z) {
        if (x || y || z) shifts.push_back({x * lengths[0], y * lengths[1], z * lengths[2]});
      }
    }
  }
  return shifts;
}

const FarImages& Images::fit_for(double acceleration, const Softening& softening) {
  const double allowed = tuning::kFarShare * accuracy_ * acceleration;
  if (allowed >= coarse_precision_ * density_ * lattice_.longest()) return coarse(softening);
  return finest(softening);
}

const FarImages& Images::finest(const Softening& softening) {
  return far(softening, finest_precision_);
}

const FarImages& Images::far(const Softening& softening, double precision) {
  return far_
      .try_emplace({softening.kind, precision}, tree_, kinds_, units_, lattice_, softening,
                   precision)
      .first->second;
}

}  // namespace epocharray::trees::gravity
