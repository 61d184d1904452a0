// Write checkouts, from when their bytes are claimed until they are released or cancelled.
#pragma once

#include <map>

#include "data/view/array_shape.h"
#include "data/view/scattered_read.h"
#include "data/view/view.h"
#include "data/view/write_buffers.h"
#include "epocharray/array.hpp"

namespace epocharray {

/// Some records of a block, but not all, described without the catalogue.
struct BlockPart {
  BlockId block{};
  Interval bytes;
  uint32_t record_bytes = 0;
  uint32_t used_bytes = 0;  ///< Of the block, without its padding.
};

/// The loop's side of one write checkout. Destroy it on the loop.
struct OpenWrite {
  /// The private copy of some bytes of a block. Overlapping checkouts of one batch share one.
  struct Copy {
    BlockId block{};
    Interval bytes;
    uint32_t used_bytes = 0;  ///< Of the block, without its padding.
    WriteBuffers::Slice memory;
    /// The cache entry into which the release will copy. It is pinned in advance, so that a release
    /// never waits for a frame. Empty if `memory` is a whole block, which then becomes the entry.
    Pinned entry;
    Arrival arrival = Arrival::overwrite;  ///< Passed to the cache if `memory` becomes the entry.
  };

  std::shared_ptr<Copy> copy;
  Interval bytes;

  BlockId block() const { return copy->block; }
  std::span<std::byte> span() const {
    return {copy->memory.data + (bytes.begin - copy->bytes.begin), bytes.size()};
  }
};

/// The program writes into private memory, and neither the cache nor the Writer hears of a write
/// before its release. So no read sees an unfinished write, no flush sends one, and cancelling has
/// nothing to undo. It lives for one epoch, on the loop.
class OpenWrites {
 public:
  OpenWrites(Loop& loop, Cache& cache, Writer& writer, View& view, WriteBuffers& buffers);

  /// Opens segments that have been claimed, all or none. With Intent::write their memory holds the
  /// present bytes. With Intent::overwrite it holds leftovers of other blocks, which the caller
  /// must keep the program from seeing. If `parts` is given, the present bytes of a part of a block
  /// come from there, and the block is not loaded.
  Task<std::vector<OpenWrite>> open(const ArrayShape& shape, std::span<const Segment> segments,
                                    Intent intent, ScatteredReads* parts = nullptr);
  /// The fast path of `open`, for a claimed part of a block that is not open yet. Returns nothing
  /// if it would have to wait. With Intent::write the entry must be visible.
  std::optional<OpenWrite> try_open(Cache::Entry& entry, const BlockPart& part, Intent intent,
                                    Writer::Permit permit);
  /// One of these two ends each write.
  void release(OpenWrite write);
  void cancel(OpenWrite write);

  /// Throws UsageError if any of the records are in an open write. Two copies of the same bytes
  /// would hide each other's changes, and the later release would undo the earlier one.
  void check_not_open(const ArrayShape& shape, Range range) const {
    if (!open_.empty() && !range.empty()) check_range_not_open(shape, range);
  }
  bool is_open(BlockId block, Interval bytes) const {
    return !open_.empty() && find_open({block, bytes.begin}, {block, bytes.end}) != nullptr;
  }

 private:
  using Copy = OpenWrite::Copy;
  using PartKey = std::pair<BlockId, uint32_t>;
  struct Reservation {
    uint32_t end = 0;
    size_t checkouts = 0;
    std::optional<Writer::Permit> permit;
  };

  const std::pair<const PartKey, Reservation>* find_open(PartKey begin, PartKey end) const;
  void check_range_not_open(const ArrayShape& shape, Range range) const;
  void check_not_open(const ArrayShape& shape, PartKey begin, PartKey end) const;
  std::vector<OpenWrite> reserve(const ArrayShape& shape, std::span<const Segment> segments);
  Task<> prepare_all(std::span<const OpenWrite> writes, uint32_t record_bytes, Intent intent,
                     ScatteredReads* parts);
  Task<> prepare(Copy& copy, uint32_t record_bytes, Intent intent, ScatteredReads* parts);
  Task<> prepare_whole(Copy& copy, Intent intent);
  Task<> prepare_part(Copy& copy, uint32_t record_bytes, Intent intent, ScatteredReads* parts);
  Reservation& reservation_of(const Copy& copy) { return open_.at({copy.block, copy.bytes.begin}); }

  Loop& loop_;
  Cache& cache_;
  Writer& writer_;
  View& view_;
  WriteBuffers& buffers_;
  /// Keyed by the first byte of each Copy. The copies never overlap.
  std::map<PartKey, Reservation> open_;
};

}  // namespace epocharray
