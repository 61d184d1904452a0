// A tree over the members of one halo, which need not fit in memory, and what is found with it: the
// member of least potential, and the greatest circular velocity.
#pragma once

#include <tuple>

#include "trees/gravity/direct.h"
#include "trees/haloes/paged.h"
#include "trees/space.h"

namespace epocharray::trees::haloes {

/// Members are sorted by halo, and within a halo along a Morton curve.
struct Member {
  static constexpr std::uint64_t kPerPage = 16;

  std::uint64_t halo, key, id;
  Position position;
  double mass;

  friend bool operator<(const Member& a, const Member& b) {
    return std::tie(a.halo, a.key, a.id) < std::tie(b.halo, b.key, b.id);
  }
};

/// The Morton key of a position among cubes of side `width`. It repeats every 2^21 cubes.
std::uint64_t morton_key(const Position& position, double width);

/// A node of a MemberTree. The cells lie in preorder.
struct Cell {
  static constexpr std::uint64_t kPerPage = 4;  ///< A walk skips most of a cell's subtree.

  Position centre{};  ///< Of mass.
  double mass = 0;
  double inertia = 0;  ///< The sum of the masses times their squared distances from `centre`.
  double radius = 0;   ///< No member is further from `centre`.
  Range members;
  std::uint64_t next = 0;  ///< The first cell after this subtree.
  /// In a leaf: a bit for each member that may still be the deepest, a bound on their depths, and
  /// the place of the one that was deepest when they were last measured.
  std::uint32_t candidates = 0;
  std::uint32_t champion = 0;
  double most_depth = 0;
};

/// A member's *depth* is minus its potential in the field of the other members, with G = 1.
/// Use it in an item of a pass. It has safepoints, so that a large halo does not hold up the saves.
class MemberTree {
 public:
  /// `cells` has room for twice the members. In a periodic space, each member is taken at its image
  /// nearest to `anchor`. `softening` is a Plummer length.
  MemberTree(Paged<Member> members, Paged<Cell> cells, const Space& space, const Position& anchor,
             double softening);

  /// Returns the deepest member, as a direct sum would. Of members that are equally deep but for
  /// rounding, it is the one with the lowest id. Call it only once.
  Member find_deepest();
  /// The greatest M / r, where M is the members' mass within r of `centre`. Radii below the
  /// softening count as that, and a radius of 0 does not count.
  double greatest_mass_over_radius(const Member& centre);

 private:
  struct Subtree {
    Cell root;
    Box box;
  };
  /// What a sum misses by taking some cells as points.
  struct Neglected {
    double error = 0;
    bool has_targets = false;  ///< The targets lie in such a cell, and so have pulled themselves.
  };
  struct Profile;

  Position unwrapped(Position position) const;
  Subtree build(std::uint64_t index, Range members);
  Subtree make_leaf(Range members);
  std::uint64_t cut(Range members);

  /// Calls `visit(cell)` for each leaf that has candidates, and stores its changes.
  void update_leaves(const auto& visit);
  /// Bounds the depths of the leaf's candidates, and raises `deepest_`. Cells that have a radius
  /// below `angle` times their distance count as points. It must be below 1.
  void measure(Cell& leaf, double angle);
  void set_point(const Member& member, Point& point) const;
  Neglected add_sources(const Cell& leaf, double angle, gravity::DirectSum& sum);
  double cutoff() const;

  void fill(Profile& profile, const Position& centre);
  void refine(const Position& centre, double low, double high, std::uint64_t count,
              double& greatest);

  Paged<Member> members_;
  Paged<Cell> cells_;
  Space space_;
  Position anchor_;
  double softening_;
  std::uint64_t cell_count_;
  double to_unit_mass_;  // A power of two, which keeps a cell's mass within float32.
  double deepest_ = 0;   // Some member is at least so deep, in that unit.
  std::vector<Point> targets_, sources_;
};

}  // namespace epocharray::trees::haloes
