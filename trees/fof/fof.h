// Exact friends-of-friends groups of a stored tree's points. README.md tells how they are found.
//
//     const fof::Groups groups(job, "haloes", tree, {.link = 0.2, .min_members = 20});
//     sweep(job, "use them", tree, [&](const Batch& batch) {
//       const std::vector<std::int64_t> numbers = groups.numbers_of(batch);
//     });
#pragma once

#include "trees/sweep.h"

namespace epocharray::trees::fof {

class Fragments;

struct Settings {
  /// Two points are friends if their Space::squared_distance is at most `link * link`.
  double link = 0;
  std::uint64_t min_members = 1;
};

/// A row of the catalogue. The means are weighted by mass, unless the group has none.
struct Group {
  static constexpr char kRecordType[] =
      "[('members', '<i8'), ('mass', '<f8'), ('centre', '<f8', (3,)), ('velocity', '<f8', (3,))]";

  std::int64_t members;
  double mass;
  /// A group that crosses a face of a periodic box is put together first. Along an axis on which it
  /// reaches all the way round, this is the mean of the coordinates as they are.
  Position centre;
  std::array<double, 3> velocity;
};

/// A handle: a copy refers to the same arrays. The groups that have at least `min_members` are
/// numbered from 0, largest first, and by their lowest id if they are equally large. So the numbers
/// depend on nothing but the points.
class Groups {
 public:
  static constexpr std::int64_t kTooSmall = -1;

  /// Collective. The names of its arrays start with `name`. It only reads the tree.
  Groups(Job& job, const std::string& name, const Tree& tree, const Settings& settings);

  const Array<Group>& catalogue() const { return catalogue_; }
  /// The members of group 0, or 0 if there is none.
  std::uint64_t largest() const { return largest_; }
  /// In a sweep over the tree, on any thread. The group of each of the batch's points.
  std::vector<std::int64_t> numbers_of(const Batch& batch) const;
  /// Collective.
  void drop() const;

 private:
  std::shared_ptr<const Fragments> fragments_;
  Array<Group> catalogue_;
  Array<std::int64_t> numbers_;  // A group's number plus one, at its lowest fragment.
  std::uint64_t largest_ = 0;
};

}  // namespace epocharray::trees::fof
