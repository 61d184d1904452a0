#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <span>

#include "epocharray/checkout.hpp"

namespace epocharray {

struct Items;

/// One worker's first share of a parallel loop.
struct Assignment {
  std::deque<Range> items;
  /// Of the whole assignment. If two workers' digests differ, some item may have run twice or
  /// never.
  uint64_t digest = 0;
  /// This worker's share of the items that earlier phases of the loop finished. Only for reports.
  uint64_t finished_before = 0;

  void add(uint64_t item);
  bool has(uint64_t item) const;
  /// It must have the item.
  void remove(uint64_t item);
};

/// Every worker computes the same assignment, so nobody has to hand out the items. An item goes to
/// its home unless that has far more than its share; the rest fill up the others, in consecutive
/// runs. `home` may be empty, and gives -1 for an item without one.
Assignment assign_items(uint64_t count, const std::function<int(uint64_t)>& home, int rank,
                        int size);

/// The same, but the items without a home go in runs to the machines, and within each run to that
/// machine's workers in turn. `machine_starts` has each machine's first rank, and then the size.
Assignment assign_by_machine(uint64_t count, const std::function<int(uint64_t)>& home, int rank,
                             std::span<const int> machine_starts);

/// Whichever of the two the items ask for.
Assignment assignment_for(const Items& items, int rank, std::span<const int> machine_starts);

}  // namespace epocharray
