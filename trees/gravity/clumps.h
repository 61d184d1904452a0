// What the searches for a step's length see of a tree: boxes with masses, and the bodies at hand.
#pragma once

#include <deque>
#include <optional>
#include <unordered_map>

#include "trees/gravity/leapfrog.h"
#include "trees/node.h"

namespace epocharray::trees::gravity {

/// Points of a tree whose forces, and so whose velocities, are known.
struct Bodies {
  std::span<const Point> points;
  std::span<const Force> forces;
  std::uint64_t first = 0;                      ///< As in a Batch.
  std::span<const std::uint64_t> indices = {};  ///< As in a Batch.
};

/// The velocities of some Bodies, in the unit in which G is 1. Not thread-safe.
class Velocities {
 public:
  /// They count from `frame`, which is scaled as a Point's velocity. `leapfrog` must outlive this.
  Velocities(const Bodies& bodies, const Leapfrog& leapfrog, const Velocity64& frame);

  Velocity64 at(std::size_t place) const {
    const Point& point = bodies_.points[place];
    Velocity64 velocity =
        has_remainders_ ? velocity64_of(point) : with_remainders(point.velocity, {});
    for (int axis = 0; axis < 3; ++axis) {
      const double kick = kick_ * bodies_.forces[place].acceleration[axis];
      velocity[axis] = scale_ * (velocity[axis] + kick - frame_[axis]);
    }
    return velocity;
  }
  /// Of the tree's point of that index, if it is among the bodies. Sources have no velocities.
  std::optional<Velocity64> of_index(std::uint64_t index);

 private:
  const Bodies bodies_;
  const Velocity64 frame_;
  const bool has_remainders_;
  double kick_, scale_;
  std::unordered_map<std::uint64_t, std::size_t> places_;  // By index, once one is needed.
};

/// A node of the tree, or a part of a leaf.
struct Clump {
  Box box;
  Position centre{};
  double squared_size = 0;  ///< Of the box's diagonal.
  double mass = 0;
  double heaviest = 0;  ///< No member has more mass. The bound falls as the clump is explored.
  /// The mass over the softened size, and the same kind of bound for that of any node below.
  double peak = 0, peak_below = 0;
  Range points, leaf;          ///< The leaf that holds the points, if one does.
  std::uint64_t children = 0;  ///< As in a Node.
  Clump* parts = nullptr;      ///< Two in a row, once it is opened.

  bool is_group() const { return children == 0 && points.size() <= kGroupPoints; }
};

/// Makes clumps when they are first needed, and keeps a bounded number. Not thread-safe.
class Clumps {
 public:
  /// `tree` must outlive this object, and nothing else may read through it meanwhile.
  Clumps(TreeReader& tree, const Settings& settings);
  /// Has the clumps of one that is complete, which must outlive it. Each thread may have such a
  /// view.
  Clumps(TreeReader& tree, const Clumps& complete);

  /// Makes and keeps all clumps, in about 20 bytes for each point.
  void complete();

  const Space& space() const { return tree_.space(); }
  /// Begins a walk. The clumps of earlier walks may be gone.
  Clump& root();
  /// Calls `visit` with both parts of a clump that is not a group. They may be gone afterwards.
  void open(Clump& clump, const auto& visit) {
    const std::size_t before = pairs_.size();
    const bool is_new = clump.parts == nullptr;
    if (is_new) make_parts(clump);
    visit(clump.parts[0], clump.parts[1]);
    if (is_complete_) return;
    tighten(clump);
    if (!is_new || before < kMostPairs) return;
    pairs_.resize(before);
    clump.parts = nullptr;
  }
  /// Of a leaf or a part of one. Valid until the next call of this or of `open`.
  std::span<const SourcePoint> sources_of(const Clump& clump);

 private:
  static constexpr std::size_t kMostPairs = 4096;

  static void tighten(Clump& clump);
  void make_all(Clump& clump);
  void make_parts(Clump& clump);
  void read(std::uint64_t first, std::span<Clump> into);
  void sum_up(Clump& clump, std::span<const SourcePoint> sources);

  TreeReader& tree_;
  const int kinds_;
  const double softening_;  // The least.
  bool is_complete_ = false;
  Clump root_;
  std::deque<std::array<Clump, 2>> pairs_;
  Range leaf_;  // The one that `sources_` has.
  std::span<const SourcePoint> sources_;
};

}  // namespace epocharray::trees::gravity
