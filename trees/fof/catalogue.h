// Summing the members, mass and momentum of every group.
#pragma once

#include "trees/fof/fragments.h"

namespace epocharray::trees::fof {

/// Of a group, or of some of its points.
struct Sums {
  std::uint64_t members = 0;
  std::uint64_t first_id = ~std::uint64_t{0};  ///< The lowest of the members'.
  std::uint64_t fragment = 0;                  ///< The group's lowest.
  double weight = 0;
  Position moment{}, momentum{};

  /// A point's weight is its mass plus this, so that a group without mass has a centre too. It is
  /// lost in the rounding of any float32 but 0.
  static constexpr double kLeastWeight = 0x1p-300;
  double mass() const { return weight < std::numeric_limits<float>::denorm_min() ? 0 : weight; }

  void add(const Point& point);
  void add(const Sums& other);

  /// The order of a catalogue.
  friend bool operator<(const Sums& a, const Sums& b) {
    return a.members != b.members ? a.members > b.members : a.first_id < b.first_id;
  }
};

struct SummedGroups {
  /// In no order. Beside all groups that are large enough, it has those of several fragments.
  Array<Sums> sums;
  std::uint64_t large_enough = 0;
};

/// Collective: a sweep, and two small passes. A moment may put the centre outside a periodic box.
SummedGroups sum_groups(Job& job, const std::string& name, const Tree& tree,
                        const Fragments& fragments, std::uint64_t min_members);

}  // namespace epocharray::trees::fof
