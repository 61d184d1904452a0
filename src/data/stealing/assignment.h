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
  /// A digest of all workers' shares. If two workers' digests differ, some item may have run twice
  /// or never.
  uint64_t digest = 0;
  /// This worker's share of the items that earlier phases of the loop finished. Only for reports.
  uint64_t finished_before = 0;

  void add(uint64_t item);
  bool has(uint64_t item) const;
  /// The item must be in this share.
  void remove(uint64_t item);
};

/// Every worker computes the same assignment, so nobody has to hand out the items. An item goes to
/// its *home*, the rank that `home` returns, unless that rank already has far more than its share.
/// The remaining items go to the ranks with the fewest, in consecutive runs. `home` may be empty,
/// and returns -1 for an item without a home.
Assignment assign_items(uint64_t count, const std::function<int(uint64_t)>& home, int rank,
                        int size);

/// Like `assign_items`, but the items without a home go in runs to the machines, and within each
/// run to that machine's workers in turn. `machine_starts` has each machine's first rank, followed
/// by the number of workers.
Assignment assign_by_machine(uint64_t count, const std::function<int(uint64_t)>& home, int rank,
                             std::span<const int> machine_starts);

/// Calls `assign_by_machine` if `items.by_machine` is set, or else `assign_items`.
Assignment assignment_for(const Items& items, int rank, std::span<const int> machine_starts);

}  // namespace epocharray
