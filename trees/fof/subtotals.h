// Putting together the sums of the groups that may have several fragments.
#pragma once

#include "dataflow/shuffle/components.h"
#include "trees/fof/entry.h"

namespace epocharray::trees::fof {

/// A periodic box is cut into 64 slabs along each axis. These are the ones that a box occupies.
using Slabs = std::array<std::uint64_t, 3>;
Slabs slabs_of(const Box& box, const Space& space);
/// Those that lie between two points' nearest images.
Slabs slabs_between(const Position& a, const Position& b, const Space& space);

inline void operator|=(Slabs& slabs, const Slabs& more) {
  for (int axis = 0; axis < 3; ++axis) slabs[axis] |= more[axis];
}

/// The sums of one fragment, or of several fragments of one group that occupy the same slabs. No
/// fragment crosses a face, so a subtotal lies on one side of any gap in its group.
struct Subtotal {
  std::uint64_t fragment;
  Slabs slabs;
  Slabs linked;  ///< Those that its links span. They are no gap, even if they have no points.
  Sums sums;
};

using SubtotalVisit = std::function<void(std::span<const Subtotal> some)>;
/// Gives `take` the sums of each group, unwrapped. `read` is called twice. It must show all
/// subtotals of those groups, each with its group's root as its `fragment`.
void add_up_subtotals(const std::function<void(const SubtotalVisit&)>& read, const Space& space,
                      const std::function<void(std::uint64_t root, const Sums&)>& take);

/// Collective. For one pass over the layout's items. A Subtotal goes to the item that has its
/// fragment.
Shuffle shuffle_for_subtotals(Job& job, const std::string& name, Layout layout);

/// Collective: two passes. Consumes `subtotals`, which must be finished. Each item adds up the
/// subtotals of the groups whose roots it has, and gives the sums to `writer(phase, item)`. Returns
/// the results of that second pass.
PassResults join_subtotals(Job& job, const std::string& name, const Tree& tree,
                           const Shuffle& subtotals, const Components& components,
                           const std::function<EntryWriter(Phase&, std::uint64_t)>& writer);

}  // namespace epocharray::trees::fof
