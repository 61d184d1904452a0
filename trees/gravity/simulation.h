// Leapfrog steps of points that attract each other.
#pragma once

#include "trees/gravity/settings.h"
#include "trees/load.h"

namespace epocharray::trees::gravity {

/// The sums over all points at one time, which a perfect integration would conserve.
struct Totals {
  std::uint64_t step = 0;  ///< How many have been taken.
  double time = 0;
  double kinetic = 0;
  double potential = 0;
  std::array<double, 3> momentum{};
  std::array<double, 3> angular_momentum{};  ///< About the origin.

  double energy() const { return kinetic + potential; }
};

struct Simulation {
  Settings settings;
  std::uint64_t steps = 1;
  double dt = 0;  ///< Negative to go back in time.
  /// Called on every worker, between phases: at the start, and after each step. A worker that
  /// replays the program gets the same values.
  std::function<void(const Totals& totals)> report = nullptr;
  double gravitational_constant = 1;
};

/// Whether a point has a mass and a velocity that can be worked with.
bool is_physical(const Point& point);

/// Collective. Takes kick-drift-kick steps, and returns the points with their positions and
/// velocities at the same, final time. `points` are consumed, and must all be physical.
///
/// The closing kick of a step and the opening kick of the next use the same forces, so they are
/// one pass. The points are rewritten once for each step, by the sort that follows it.
PointSet simulate(Job& job, LoadedPoints points, const Simulation& simulation);

}  // namespace epocharray::trees::gravity
