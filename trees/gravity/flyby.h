// How short the steps must be, so that no unbound body skips a passage that matters.
#pragma once

#include <vector>

#include "trees/gravity/clumps.h"

namespace epocharray::trees::gravity {

/// Finds the greatest squared *rate* of some bodies' passages, within a small factor. A rate is a
/// speed over a distance. It counts in full if the passage could double the body's potential, and
/// otherwise for less. So one light body among many sets no step. G is 1.
class Flybys {
 public:
  /// `velocities` count from the centre of mass of all. Squared rates up to `floor` don't matter.
  /// All arguments must outlive this object.
  Flybys(Clumps& clumps, const Bodies& bodies, Velocities& velocities, const Settings& settings,
         double floor);

  /// Takes in the passages of the bodies at those places, which should lie close together.
  void add(Range places);
  /// It is at least the floor.
  double greatest() const { return greatest_; }

 private:
  /// One body, or the worst case of several.
  struct Mover {
    Box box;
    double mass = 0, depth = kInfinity, softening = kInfinity;
    double squared_speed = 0;  ///< The most at which it closes in on a slower body.

    void include(const Mover& other);
    /// `peak` is the most that the passage could add to a potential.
    double squared_rate(double squared_pace, double squared_distance, double peak) const;
    double squared_rate_past(const Clump& whole, double squared_gap) const;
    /// A bound for all that lies within the clump.
    double squared_rate_within(const Clump& clump, double squared_gap) const;
  };
  struct Body : Mover {
    std::uint64_t id = 0;
    Velocity64 velocity{};
  };

  void visit(Clump& clump);
  void visit_members(const Body& body, Clump& clump);
  void visit_parts(const Box& from, Clump& clump, const auto& visit);
  double gap_between(const Box& box, const Clump& clump) const;

  Clumps& clumps_;
  const Bodies& bodies_;
  Velocities& velocities_;
  const Settings& settings_;
  double mean_depth_ = 0;
  std::vector<Body> unbound_;  // Of the present call of `add`.
  Mover all_;                  // Of those.
  double greatest_;
};

}  // namespace epocharray::trees::gravity
