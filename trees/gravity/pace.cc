#include "trees/gravity/pace.h"

#include "trees/gravity/multipole.h"
#include "trees/gravity/surroundings.h"

namespace epocharray::trees::gravity {
namespace {

/// Up to this squared speed over the potential, the acceleration and the tide resolve a passage.
constexpr double kFlybyOverPotential = 3;

/// The mass over the distance that the potential's zero hides: in a box, its mean is taken away.
double background_depth(TreeReader& tree) {
  if (!tree.space().periodic()) return 0;
  Node root;
  return read_root(tree, root).mass / std::ranges::max(tree.space().lengths());
}

double size_of(const Force& force) {
  const auto [x, y, z] = force.acceleration;
  return std::sqrt(squared_distance({x, y, z}, {}));
}

/// `Pace::flyby`, for a squared speed over G. The body's *length* is the distance in which its
/// potential, or that of its nearest neighbour, changes by its own size. So one light body among
/// many, which adds little to either, sets no step.
double flyby_of(const Point& point, const Force& force, const Surroundings& around,
                double background, double squared_speed) {
  const double depth = std::abs(force.potential) + background;
  const double given = point.mass * around.closeness;
  if (squared_speed <= kFlybyOverPotential * (depth + given)) return 0;
  const double inverse_length =
      std::max(depth > 0 ? std::max(size_of(force), around.strongest) / depth : 0,
               given > 0 ? given * around.closeness / (depth + given) : 0);
  // A pair closes in at no more than twice the speed of its faster body.
  return squared_speed * std::pow(2 * inverse_length, 2);
}

}  // namespace

Velocity64 frame_of(std::span<const Point> all_points) {
  Velocity64 frame{};
  double mass = 0;
  for (const Point& point : all_points) {
    mass += point.mass;
    for (int axis = 0; axis < 3; ++axis) frame[axis] += double{point.mass} * point.velocity[axis];
  }
  for (double& part : frame) part = mass > 0 ? part / mass : 0;
  return frame;
}

Velocity64 frame_of(const Leapfrog& leapfrog, TreeReader& tree) {
  Node root;
  const double mass = read_root(tree, root).mass * leapfrog.physics().mass_scale;
  if (mass == 0 || leapfrog.physics().expansion) return {};
  const auto [x, y, z] = leapfrog.state().last.momentum;
  return {x / mass, y / mass, z / mass};
}

std::vector<Pace> paces_of(std::span<const Point> points, std::span<const Force> forces,
                           TreeReader& tree, const Leapfrog& leapfrog, const Velocity64& frame) {
  const Physics& physics = leapfrog.physics();
  std::vector<Pace> paces(points.size());
  const double constant = std::abs(physics.gravitational_constant * physics.mass_scale);
  if (physics.dt != 0 || constant == 0) return paces;
  const Settings settings = leapfrog.settings();
  // This makes a squared speed comparable with a comoving potential.
  const double scale = physics.expansion
                           ? physics.momentum_scale * physics.momentum_scale / leapfrog.state().time
                           : 1;
  const double harmless = leapfrog.steepness_for(leapfrog.length_for(0)) / constant;
  std::vector<double> floors(points.size());
  for (std::size_t i = 0; i < points.size(); ++i) {
    const double softening = softening_of(settings, points[i].id);
    if (softening == 0) return paces;  // No step can be chosen.
    floors[i] = std::max(harmless, size_of(forces[i]) / softening);
  }
  const double background = background_depth(tree);
  Sums unused;
  for (std::size_t i = 0;
       const Surroundings& around : surroundings_of(points, floors, tree, settings)) {
    paces[i].local = constant * around.steepness();
    if (!settings.is_part) {
      const Velocity64 velocity = leapfrog.measure(points[i], forces[i], settings, unused).velocity;
      paces[i].flyby = constant * flyby_of(points[i], forces[i], around, background,
                                           scale * squared_distance(velocity, frame) / constant);
    }
    ++i;
  }
  return paces;
}

}  // namespace epocharray::trees::gravity
