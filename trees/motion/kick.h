// The arithmetic of a KickLaw. Logs are replayed with it, so a change of any bit that it gives is a
// new version of their format (force_log.h).
#pragma once

#include "trees/kick_law.h"
#include "trees/remainders.h"

namespace epocharray::trees {

/// Rounds a point's velocity as KickLaw::Rounding::dithered says.
Velocity dithered(const Velocity64& exact, std::uint64_t id, std::uint64_t step);

/// Gives each of the active points its acceleration. A step and its replay share this one compiled
/// loop, which must not be vectorized: see CMakeLists.txt.
[[gnu::noinline]] void accelerate(KickLaw law, std::span<const Point> points,
                                  std::span<const Acceleration> accelerations,
                                  std::span<ActivePoint> active);

}  // namespace epocharray::trees
