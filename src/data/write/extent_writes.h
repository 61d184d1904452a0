// What a worker remembers of its own writes to an extent, and what the sync is told of them.
#pragma once

#include <array>
#include <map>

#include "base/interval_set.h"
#include "base/run_list.h"
#include "cluster/ownership/layout.h"

namespace epocharray {

/// One worker's writes to one extent in this epoch. It is a record of an ExtentTable.
struct ExtentWrites {
  /// The bytes written, whether they have been sent or not, including discarded blocks. The set
  /// only saves asking the arbiter, so it is dropped once it has too many intervals.
  std::optional<IntervalSet> written = IntervalSet();
  BlockMask touched = 0;    ///< The blocks of which anything has been written.
  BlockMask whole = 0;      ///< The blocks that are known to be written entirely.
  BlockMask discarded = 0;  ///< The blocks whose last write was a whole discard.
  BlockMask flushed = 0;    ///< The blocks of which anything has been sent.
  Placement target;         ///< The replicas that flushes go to. The first flush sets them.
  bool has_sent_parts = false;
  /// The replicas that the Mover has replaced, and then `none`. An extent moves at most twice.
  std::array<WorkerId, 2> abandoned{WorkerId::none, WorkerId::none};

  /// Notes that these bytes of the block have been written.
  void add(BlockId block, Interval bytes, uint32_t block_bytes);

  size_t heap_bytes() const { return written ? written->heap_bytes() : 0; }
  std::string pack() const;
  static ExtentWrites unpack(std::string_view bytes);
};

/// Sums up an epoch's writes, once all have been flushed.
struct WriteSummary {
  /// Extents must come in ascending order. `before` is the extent's placement in this epoch.
  void add(ExtentId extent, const ExtentWrites& writes, Placement before);

  RunWriter blocks;  ///< The blocks that the commit changes.
  RunWriter moves;   ///< From extents to their new placements.
  /// The discarded blocks, by the replica that has yet to hear of them.
  std::map<WorkerId, RunWriter> discards;
  /// How many extents were discarded whole. Those move to no placement, which frees them.
  uint64_t extents_released = 0;
};

}  // namespace epocharray
