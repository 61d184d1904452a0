// How short a step each body needs. It needs no job.
#pragma once

#include <bit>

#include "trees/gravity/clumps.h"

namespace epocharray::trees::gravity {

/// A *steepness* is an acceleration over a softening, or anything else that is one over a squared
/// time. A body's rung is the exponent of its square. Each kRungsPerHalving higher, the step is
/// half as long.
using Rung = std::int32_t;
inline constexpr Rung kRungsPerHalving = 4;

inline Rung rung_of(double steepness) {
  return static_cast<Rung>(std::bit_cast<std::uint64_t>(steepness * steepness) >>
                           (std::numeric_limits<double>::digits - 1));
}

/// The greatest steepnesses of some bodies.
struct Pace {
  /// What the steps of some body must follow, even where the pulls cancel (surroundings.h).
  double local = 0;
  /// The same for the steps of all, since the other body of a flyby (flyby.h) may be slow.
  double flyby = 0;
  /// Nothing below this was searched for, so no step may be longer than it allows.
  double floor = 0;
};

/// The velocity of the centre of mass, scaled as a Point's. Speeds count from it. Any other frame
/// is safe too, but may cost steps: the second form gives 0 until the run knows its momentum.
Velocity64 frame_of(std::span<const Point> all_points);
Velocity64 frame_of(const Leapfrog& leapfrog, TreeReader& tree);

/// The places of the leaves below that node, in order.
std::vector<Range> leaves_below(std::span<const Node> nodes, std::uint64_t index = 0);

/// Finds the paces at one time. Thread-safe.
class Pacer {
 public:
  /// `leapfrog` must outlive this object. For individual steps, give the least mass of any Point.
  Pacer(const Leapfrog& leapfrog, const Velocity64& frame, std::optional<float> lightest);

  /// False if the steps are fixed, or if none can be chosen.
  bool is_needed() const;
  /// For the bodies in those `leaves`. With individual steps it also fills in their `rungs`, which
  /// are indexed as the bodies are.
  Pace of(const Bodies& bodies, std::span<const Range> leaves, Clumps& clumps,
          std::span<Rung> rungs) const;

 private:
  double steepness_of(const Bodies& bodies, std::size_t place) const;
  double margin_of(const Point& point) const;

  const Leapfrog& leapfrog_;
  const Settings settings_;
  const Velocity64 frame_;
  const std::optional<float> lightest_;
  const double constant_;
  double harmless_ = 0;  // With G = 1. It allows the longest step that may come next.
};

}  // namespace epocharray::trees::gravity
