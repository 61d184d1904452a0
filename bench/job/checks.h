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
  /// How many of Expectation::moved are missing, or have another position or velocity.
  std::uint64_t misplaced = 0;
  std::uint64_t altered = 0;  ///< Points whose mass or user's field has changed since the load.
};

/// What the census compares the points with.
struct Expectation {
  const JobPoints& loaded;
  std::span<const trees::Point> moved;  ///< Some points, where the last step should have put them.
};

Census take_census(Job& job, const trees::Tree& tree, const Expectation& expected);
Census take_census(Job& job, const trees::PointSet& set, const Expectation& expected);

/// Copies of the points with those indices.
std::vector<trees::Point> read_probes(Job& job, const trees::Tree& tree,
                                      std::span<const std::uint64_t> indices);

// These two read only the tree's SourcePoints, and so may be called after a step has kicked the
// tree's points.

/// How many of the probes have results that differ from brute force.
std::uint64_t count_wrong_neighbours(Job& job, const trees::Tree& tree, int k,
                                     std::span<const trees::Point> probes);

/// A point before a step, and the force that the step used for it.
struct ForceProbe {
  trees::Point point;
  trees::gravity::Force force;
};
trees::gravity::ForceErrors check_forces(Job& job, const trees::Tree& tree, double softening,
                                         std::span<const ForceProbe> probes);

}  // namespace epocharray::bench
