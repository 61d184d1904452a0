// The main job's checks. They scan all points, and use neither the tree's nodes nor its traversal.
#pragma once

#include "bench/job/points.h"
#include "trees/gravity/direct.h"
#include "trees/tree.h"

namespace epocharray::bench {

/// Distinct random indices below `points`, ascending: `count` of them, or all there are.
std::vector<std::uint64_t> choose_probes(std::uint64_t points, std::size_t count,
                                         std::uint64_t seed);

/// Sums over all points that do not depend on their order.
struct Census {
  bool every_id_once = false;
  std::uint64_t neighbour_digest = 0;  ///< Of each point's id with its Neighbourhood.
  std::uint64_t motion_digest = 0;     ///< Of each point's id with its position and velocity.
  /// Of the points that were asked for, those that are not there with that position and velocity.
  std::uint64_t misplaced = 0;
  std::uint64_t altered = 0;  ///< Points whose mass or user's field has changed since the load.
};

/// What the census compares the points with.
struct Expectation {
  const JobPoints& loaded;
  std::span<const trees::Point> moved;  ///< Some points, where the last step should have put them.
};

struct NeighbourCheck {
  Census census;
  std::uint64_t wrong = 0;  ///< Probes whose stored results differ from brute force.
};
NeighbourCheck check_neighbours(Job& job, const trees::Tree& tree, int k,
                                std::span<const std::uint64_t> probes, const Expectation& expected);

/// A point before a step, and the force that the step used for it.
struct ForceProbe {
  trees::Point point;
  trees::gravity::Force force;
};

struct ForceCheck {
  Census census;
  trees::gravity::ForceErrors errors;
};
ForceCheck check_forces(Job& job, const trees::Tree& tree, double softening,
                        std::span<const ForceProbe> probes, const Expectation& expected);

Census take_census(Job& job, const trees::PointSet& set, const Expectation& expected);

}  // namespace epocharray::bench
