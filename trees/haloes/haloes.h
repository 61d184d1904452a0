// The centres, circular velocities and spherical masses of friends-of-friends groups. Neither a
// halo nor the catalogue needs to fit in memory.
//
// 1. The members are sorted by halo, and within each along a Morton curve.
// 2. A thread takes whole haloes, and finds their centres and velocities (member_tree.h).
// 3. The haloes are sorted by place, so that the tree is read about once for their spheres
//    (spheres.h).
#pragma once

#include "dataflow/shuffle/sorted_records.h"
#include "trees/fof/fof.h"
#include "trees/haloes/member_tree.h"
#include "trees/haloes/spheres.h"

namespace epocharray::trees::haloes {

struct Halo {
  std::uint64_t place_key;  ///< Haloes are ordered by it.
  std::uint64_t number;
  std::uint64_t first_member;  ///< How many members the haloes with lower numbers have.
  std::uint64_t centre_id;     ///< The member of least potential.
  Position centre;
  double mass_over_radius;  ///< The greatest, of the members around the centre.
  fof::Group group;
  std::uint32_t padding = 0;

  friend bool operator<(const Halo& a, const Halo& b) {
    return std::tie(a.place_key, a.number) < std::tie(b.place_key, b.number);
  }
};

struct Membership {
  std::uint64_t halo, id;

  friend auto operator<=>(const Membership&, const Membership&) = default;
};

/// The members of all haloes. All calls are collective.
class Members {
 public:
  /// Lists the `groups`, which were found in `tree` with that `link`. The names of its arrays start
  /// with `name`.
  Members(Job& job, const std::string& name, const Tree& tree, fof::Groups& groups, double link);

  std::uint64_t size() const { return members_.size(); }
  /// The members by halo, and then by id.
  std::unique_ptr<SortedRecords<Membership>> sort_by_id() const;
  /// Consumes the members, and returns a new array of the haloes, in their order by place.
  /// `softening` is a Plummer length.
  Array<Halo> into_haloes(double softening);

 private:
  /// The haloes whose first members lie in that range.
  Range haloes_in(Range members) const;

  Job& job_;
  std::string name_;
  const Tree& tree_;
  Array<fof::Group> catalogue_;
  Offsets offsets_;
  Array<Member> members_;
};

}  // namespace epocharray::trees::haloes
