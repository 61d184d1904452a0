#include "trees/gravity/mesh/shape.h"

#include <cmath>

#include "trees/gravity/multipole.h"
#include "trees/gravity/softening.h"
#include "trees/gravity/tuning.h"

namespace epocharray::trees::gravity {
namespace {

/// The transforms take only factors of 2, 3 and 5.
bool is_smooth(std::int64_t number) {
  for (const int factor : {2, 3, 5}) {
    while (number % factor == 0) number /= factor;
  }
  return number == 1;
}

/// Whether a lattice beats with cells of that many of its spacings, at a wave number that neither
/// the stencil nor the split damps.
bool beats(double width) { return width > 0.65 && width < 0.88; }

/// The number of bricks for a side of that many mean spacings. Ideally a cell is one spacing wide.
std::int64_t bricks_for(double spacings) {
  // Gas and dark matter start on a lattice each, which has half of the points.
  const double of_two = spacings / std::cbrt(2.0);
  const double sites = std::abs(of_two - std::round(of_two)) < 1e-4 ? of_two : spacings;
  std::int64_t coarser = 0;
  for (std::int64_t bricks = std::ceil(spacings / (1.2 * kBrickSide));; ++bricks) {
    const double cells = bricks * kBrickSide, width = spacings / cells;
    if (!is_smooth(bricks) || beats(sites / cells)) continue;
    if (width <= 1.01) return width >= 0.88 || coarser == 0 ? bricks : coarser;
    coarser = bricks;
  }
}

std::int64_t finer_than(std::int64_t bricks) {
  bricks += (bricks + 4) / 5;
  while (!is_smooth(bricks)) ++bricks;
  return bricks;
}

/// Whether the group of points that holds that index is much denser than the mean.
bool is_in_clump(TreeReader& tree, std::uint64_t index, const MeshShape& shape) {
  const Node node = leaf_holding(tree, index);
  const std::size_t first = (index - node.points.begin) / kGroupPoints * kGroupPoints;
  const std::size_t count = std::min<std::size_t>(kGroupPoints, node.points.size() - first);
  Box box;
  for (const SourcePoint& point : tree.read_sources(node).subspan(first, count))
    box.include(point.where());
  const double volume = std::pow(box.squared_diagonal() / 3, 1.5);
  return count > 1 && count > tuning::kClumpDensity * shape.points * (volume / shape.volume());
}

}  // namespace

std::optional<MeshShape> mesh_shape_for(const Space& space, std::uint64_t points,
                                        const Settings& settings, int level) {
  if (!space.periodic() || points < tuning::kLeastMeshPoints) return std::nullopt;
  MeshShape shape{.lengths = space.lengths(), .points = points};
  const double mean_spacing = std::cbrt(shape.volume() / points);
  double widest = mean_spacing;
  for (int axis = 0; axis < 3; ++axis) {
    shape.bricks[axis] = bricks_for(shape.lengths[axis] / mean_spacing);
    for (int i = 0; i < level; ++i) shape.bricks[axis] = finer_than(shape.bricks[axis]);
    widest = std::max(widest, shape.spacing(axis));
  }
  const double aim = std::max(settings.accuracy / std::pow(4, level), Settings::kFinestAccuracy);
  shape.sharpness = tuning::mesh_sharpness_for(aim);
  shape.reach = tuning::mesh_reach_for(aim) * widest;

  const Kinds kinds(settings);
  if (kSplineReach * kinds.largest() > shape.reach) return std::nullopt;
  if (settings.kernel == Kernel::spline) return shape;
  // Plummer's softening matters at every distance, but beyond the reach the mesh applies one length
  // to all kinds. So the lengths must be nearly equal.
  shape.softening = kinds.largest();
  const double least = std::ranges::min(kinds.lengths());
  const double neglected = (shape.softening - least) * (shape.softening + least);
  if (neglected > tuning::kNeglectedSoftening * settings.accuracy * mean_spacing * mean_spacing) {
    return std::nullopt;
  }
  return shape;
}

MeshShape witness_of(MeshShape shape) {
  const double widest = std::max({std::cbrt(shape.volume() / shape.points), shape.spacing(0),
                                  shape.spacing(1), shape.spacing(2)});
  shape.sharpness = tuning::mesh_sharpness_for(Settings::kFinestAccuracy);
  shape.is_witness = true;
  shape.reach = tuning::kWitnessReach * widest;
  return shape;
}

bool is_even(TreeReader& tree, const MeshShape& shape) {
  constexpr int kSamples = 64;
  int crowded = 0;
  for (int sample = 0; sample < kSamples; ++sample) {
    const std::uint64_t index = (sample + 0.5) / kSamples * shape.points;
    crowded += is_in_clump(tree, index, shape);
  }
  return crowded <= kSamples * 2 / 5;
}

}  // namespace epocharray::trees::gravity
