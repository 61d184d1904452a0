#include "trees/gravity/mesh/shape.h"

#include <cmath>

#include "trees/gravity/multipole.h"
#include "trees/gravity/softening.h"
#include "trees/gravity/tuning.h"

namespace epocharray::trees::gravity {
namespace {

/// The transforms take only factors of 2, 3 and 5.
std::int64_t smooth_number_from(std::int64_t least) {
  for (;; ++least) {
    std::int64_t rest = least;
    for (const int factor : {2, 3, 5}) {
      while (rest % factor == 0) rest /= factor;
    }
    if (rest == 1) return least;
  }
}

/// The density of points in the leaf that holds that index, over the mean.
double crowding_at(TreeReader& tree, std::uint64_t index, const MeshShape& shape) {
  Node nodes[2];
  Part unused[2];
  read_parts(tree, 0, 0, {nodes, 1}, unused);
  Node node = nodes[0];
  while (!node.is_leaf()) {
    read_parts(tree, 0, node.children, nodes, unused);
    node = nodes[index >= nodes[0].points.end];
  }
  double share = 1;
  for (int axis = 0; axis < 3; ++axis) {
    share *=
        std::min(1.0, std::max(node.box.width(axis), shape.spacing(axis)) / shape.lengths[axis]);
  }
  return node.points.size() / (share * shape.points);
}

}  // namespace

std::optional<MeshShape> mesh_shape_for(const Space& space, std::uint64_t points,
                                        const Settings& settings) {
  if (!space.periodic() || points < tuning::kLeastMeshPoints) return std::nullopt;
  MeshShape shape{.lengths = space.lengths(), .points = points};
  const double mean_spacing = std::cbrt(shape.volume() / points);
  double widest = tuning::kLeastReachSpacing * mean_spacing;
  for (int axis = 0; axis < 3; ++axis) {
    const double cells = shape.lengths[axis] / (tuning::kMeshSpacing * mean_spacing);
    shape.bricks[axis] = smooth_number_from(std::ceil(cells / kBrickSide));
    widest = std::max(widest, shape.spacing(axis));
  }
  shape.sharpness = tuning::mesh_sharpness_for(settings.accuracy);
  shape.reach = tuning::mesh_reach_for(settings.accuracy) * widest;

  const Kinds kinds(settings);
  if (kSplineReach * kinds.largest() > shape.reach) return std::nullopt;
  if (settings.kernel == Kernel::spline) return shape;
  // Plummer's lengths never cease to count, and beyond the reach there is only the mesh's.
  shape.softening = kinds.largest();
  const double least = std::ranges::min(kinds.lengths());
  const double neglected = (shape.softening - least) * (shape.softening + least);
  if (neglected > tuning::kNeglectedSoftening * settings.accuracy * mean_spacing * mean_spacing) {
    return std::nullopt;
  }
  return shape;
}

bool is_even(TreeReader& tree, const MeshShape& shape) {
  constexpr int kSamples = 32;
  int crowded = 0;
  for (int sample = 0; sample < kSamples; ++sample) {
    const std::uint64_t index = (sample + 0.5) / kSamples * shape.points;
    crowded += crowding_at(tree, index, shape) > tuning::kMostLeafCrowding;
  }
  return crowded <= kSamples / 2;
}

}  // namespace epocharray::trees::gravity
