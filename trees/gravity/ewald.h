// Direct summation in float64 for any settings and space, to check the solver against. The two
// share no code. For one Plummer length in open space, DirectSum is many times faster.
#pragma once

#include <span>
#include <vector>

#include "trees/gravity/settings.h"
#include "trees/space.h"

namespace epocharray::trees::gravity {

/// The acceleration and then the potential of each probe, as `compare` in direct.h takes them. A
/// source with a probe's id is that probe. In a periodic box these are Ewald's sums for point
/// masses, with a mean potential of 0, and only the nearest image of a source is softened.
std::vector<double> exact_forces(std::span<const Point> probes, std::span<const Point> sources,
                                 const Settings& settings, const Space& space);

}  // namespace epocharray::trees::gravity
