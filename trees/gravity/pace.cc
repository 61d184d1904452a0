#include "trees/gravity/pace.h"

#include "trees/gravity/flyby.h"
#include "trees/gravity/multipole.h"
#include "trees/gravity/surroundings.h"

namespace epocharray::trees::gravity {
namespace {

double size_of(const Force& force) {
  const auto [x, y, z] = force.acceleration;
  return std::sqrt(squared_distance({x, y, z}, {}));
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
  const double harmless = leapfrog.steepness_for(leapfrog.length_for(0)) / constant;
  std::vector<double> floors(points.size());
  for (std::size_t i = 0; i < points.size(); ++i) {
    const double softening = softening_of(settings, points[i].id);
    if (softening == 0) return paces;  // No step can be chosen.
    floors[i] = std::max(harmless, size_of(forces[i]) / softening);
  }
  const std::vector<Surroundings> around = surroundings_of(points, floors, tree, settings);
  for (std::size_t i = 0; i < points.size(); ++i) paces[i].local = constant * around[i].steepness();
  if (settings.is_part) return paces;  // The step of all bodies has heeded their flybys.

  // This makes a squared speed comparable with the solver's potential, which may be comoving.
  const double scale =
      (physics.expansion ? physics.momentum_scale / std::sqrt(leapfrog.state().time) : 1) /
      std::sqrt(constant);
  std::vector<Velocity64> velocities(points.size());
  Sums unused;
  for (std::size_t i = 0; i < points.size(); ++i) {
    velocities[i] = leapfrog.measure(points[i], forces[i], settings, unused).velocity;
    for (int axis = 0; axis < 3; ++axis)
      velocities[i][axis] = scale * (velocities[i][axis] - frame[axis]);
  }
  Flybys flybys(tree, settings, points, velocities);
  for (std::size_t i = 0; i < points.size(); ++i)
    paces[i].flyby = constant * flybys.add(i, forces[i].potential);
  return paces;
}

}  // namespace epocharray::trees::gravity
