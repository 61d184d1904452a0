// What a worker remembers of its own writes to an extent, and what the sync is told of them.
#pragma once

#include <map>

#include "base/interval_set.h"
#include "base/run_list.h"
#include "ownership/layout.h"

namespace epocharray {

/// One worker's writes to one extent in this epoch. It is a record of an ExtentTable.
struct ExtentWrites {
  IntervalSet written;      ///< Sent or not, and with the discarded blocks.
  BlockMask discarded = 0;  ///< The blocks that were last written by a discard of the whole.
  BlockMask flushed = 0;    ///< The blocks of which anything has been sent.
  Placement target;         ///< Where flushes go. The first one fixes it.

  size_t heap_bytes() const { return written.heap_bytes(); }
  std::string pack() const;
  static ExtentWrites unpack(std::string_view bytes);
};

/// Where a block lies among the bytes of its extent.
inline Interval place_in_extent(BlockId block, uint32_t block_bytes) {
  const uint32_t start = position_in_extent(block) * block_bytes;
  return {start, start + block_bytes};
}

/// Sums up an epoch's writes, once all have been flushed.
struct WriteSummary {
  /// Extents must come in ascending order. `before` is the extent's placement in this epoch.
  void add(ExtentId extent, const ExtentWrites& writes, Placement before, uint32_t block_bytes);

  RunWriter blocks;  ///< Those that change.
  RunWriter moves;   ///< From extents to their new placements.
  /// The discarded blocks, by the holder that has yet to hear of them.
  std::map<WorkerId, RunWriter> discards;
  /// How many extents were discarded whole. Those move to no placement, which frees them.
  uint64_t extents_released = 0;
};

}  // namespace epocharray
