// Exact friends-of-friends groups of a stored tree's points. README.md tells how they are found.
//
//     fof::Groups groups(job, "haloes", tree, {.link = 0.2, .min_members = 20});
//     const Array<fof::Group> catalogue = groups.store_catalogue("catalogue");
//     sweep(job, "use them", tree, [&](const Batch& batch) {
//       const std::vector<std::int64_t> numbers = groups.numbers_of(batch.range());
//     });
#pragma once

#include "trees/sweep.h"

namespace epocharray::trees::fof {

struct Settings {
  /// Two points are friends if the root of their Space::squared_distance is at most `link`.
  double link = 0;
  std::uint64_t min_members = 1;
  /// The room for links between the tree's parts, for each point of an item. Clustered points use
  /// about 0.01. If an item needs more, a second sweep finds the links again.
  double links_per_point = 32;
};

/// A row of the catalogue. The means are weighted by mass, unless the group has no mass. It is
/// packed, so no reference may be bound to a member.
struct [[gnu::packed]] alignas(4) Group {
  static constexpr char kRecordType[] =
      "[('members', '<i8'), ('mass', '<f8'), ('centre', '<f8', (3,)), ('velocity', '<f4', (3,))]";

  std::uint64_t members;
  double mass;
  /// A group that crosses a face of a periodic box is unwrapped first. Along an axis on which it
  /// reaches all the way round, this is the mean of the wrapped coordinates.
  double centre[3];
  float velocity[3];
};

/// The groups that have at least `min_members` are numbered from 0, largest first, and by their
/// lowest id if they are equally large. So the numbers depend on nothing but the points.
class Groups {
 public:
  static constexpr std::int64_t kTooSmall = -1;
  /// Gets consecutive rows of the catalogue, and may change them.
  using Sink = std::function<void(std::uint64_t first_number, std::span<Group> groups)>;

  /// Collective. The names of its arrays start with `name`. It reads the tree once, and needs
  /// it no more after that.
  Groups(Job& job, const std::string& name, const Tree& tree, const Settings& settings);

  std::uint64_t size() const;

  /// The caller runs the pass that numbers the groups. That pass also yields the catalogue, which
  /// can thus go straight to a file. Run it with `schedule`, call `list` in each item, and then
  /// call `finish`, which is collective.
  Schedule schedule() const;
  void list(Phase& phase, std::uint64_t item, const Sink& sink) const;
  void finish(const PassResults& results);
  /// Collective. Runs that pass, into an array of that name.
  Array<Group> store_catalogue(const std::string& name);

  /// After that pass. The number of members of group 0, or 0 if there are no groups.
  std::uint64_t largest() const;
  /// In a later phase, on any thread. The group of each of these points of the tree.
  std::vector<std::int64_t> numbers_of(Range points) const;
  /// Collective. Like a sweep, but it reads only the ids. Within an item, the points come in order.
  using PointVisit =
      std::function<void(Phase& phase, std::uint64_t first, std::span<const std::uint64_t> ids,
                         std::span<const std::int64_t> numbers)>;
  PassResults visit_points(const std::string& name, const PointVisit& visit) const;
  /// Collective.
  void drop() const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace epocharray::trees::fof
