// How short the steps must be, so that no unbound body skips a passage that matters.
#pragma once

#include <unordered_map>

#include "trees/gravity/settings.h"
#include "trees/node.h"
#include "trees/remainders.h"

namespace epocharray::trees::gravity {

/// Finds the greatest squared *rate* of some bodies' passages, within a small factor. A rate is a
/// speed over a distance. It counts in full if the passage could double the body's potential, and
/// otherwise for less. So one light body among many sets no step. G is 1.
class Flybys {
 public:
  /// `points` are some of the tree's. `velocities` are theirs, from the centre of mass of all.
  /// All arguments must outlive this object.
  Flybys(TreeReader& tree, const Settings& settings, std::span<const Point> points,
         std::span<const Velocity64> velocities);

  /// Takes in the passages of one of the points. Returns the greatest squared rate so far.
  double add(std::size_t place, double potential);

 private:
  struct Body {
    const Point& point;
    const Velocity64& velocity;
    double depth, softening;
    double squared_speed;  ///< The most at which it closes in on a slower body.

    /// `peak` is the most that the passage could add to a potential.
    double squared_rate(double squared_pace, double squared_distance, double peak) const;
  };
  struct Cell {
    Node node;
    double mass = 0;
  };

  Cell read(std::uint64_t index);
  void visit(const Body& body, const Cell& cell);
  void visit_leaf(const Body& body, const Node& leaf);
  double squared_speed_past(const Body& body, std::uint64_t id);

  TreeReader& tree_;
  const Settings& settings_;
  const std::span<const Point> points_;
  const std::span<const Velocity64> velocities_;
  const int kinds_;
  const Cell root_;
  std::unordered_map<std::uint64_t, std::size_t> places_;  // By id, once one is needed.
  double greatest_ = 0;
};

}  // namespace epocharray::trees::gravity
