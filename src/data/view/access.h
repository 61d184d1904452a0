// Checkouts and copies in terms of arrays and records.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "base/ids.h"
#include "data/view/array_shape.h"
#include "data/view/open_writes.h"
#include "data/view/scatter_order.h"
#include "data/view/scattered_read.h"
#include "data/view/view.h"
#include "epocharray/array.hpp"

namespace epocharray {

/// Detects sequential reads. It tracks a few *streams*, which are series of misses of consecutive
/// blocks. From a stream's third miss on, it asks for blocks to be prefetched. Their number doubles
/// with each further miss, up to an extent's worth.
class ReadAhead {
 public:
  ReadAhead(uint64_t max_blocks, int threads);

  /// Returns how many of the blocks after `missed` to prefetch. `end` is the end of its array.
  uint64_t note_miss(BlockId missed, BlockId end);

 private:
  struct Stream {
    BlockId expected{};
    uint32_t misses = 0;
  };

  const uint64_t max_blocks_;
  std::vector<Stream> streams_;
  size_t oldest_ = 0;
};

/// The entry point for every access to an array's contents, except a cache hit. It checks the
/// program's request, claims the bytes through the Claimant, pins the blocks through the View, and
/// reports writes to the Writer.
///
/// It lives for one epoch, on the loop. Its calls may throw UsageError, Overlap, CacheExhausted and
/// DataUnavailable. None of these ends the epoch.
class Access {
 public:
  Access(Context& context, const Catalogue& catalogue, const Roster& roster, uint32_t block_bytes,
         Cache& cache, Claimant& claimant, Writer& writer, View& view, ScatteredReads& scattered,
         WriteBuffers& write_buffers, Scope& scope);

  /// Checkouts: one for each block of each range. See OpenWrites for what a write holds at first.
  Task<std::vector<Segment>> read(ArrayId array, std::vector<Range> ranges);
  Task<std::vector<OpenWrite>> write(ArrayId array, std::vector<Range> ranges, Intent intent);
  /// One of these two ends each write.
  void release(OpenWrite write) { open_writes_.release(std::move(write)); }
  void cancel(OpenWrite write) { open_writes_.cancel(std::move(write)); }

  /// Writes records within one block, from record `first` on, without a checkout.
  Task<> put_in_block(ArrayId array, uint64_t first, std::span<const std::byte> from);
  /// Fast paths of `put_in_block` and `write`, for records whose bounds the caller has checked.
  /// They succeed only if they need no wait and no message. Otherwise the caller takes the slow
  /// path.
  bool try_put(const BlockPart& part, std::span<const std::byte> from);
  std::optional<OpenWrite> try_write(const BlockPart& part, Intent intent);
  /// As in RawArray. `order` has the indices.
  Task<> scatter(ArrayId array, ScatterOrder& order, std::span<const std::byte> records);
  Task<> put_scattered(ArrayId array, std::span<const Range> ranges,
                       std::span<const std::byte> from);
  /// Copies the ranges into `into`, back to back.
  Task<> get_scattered(ArrayId array, std::span<const Range> ranges, std::span<std::byte> into);

  /// Claims the range as a whole, so that checkouts within it can't be refused.
  Task<> claim(ArrayId array, Range range);
  Task<> claim(ArrayId array, std::span<const Range> ranges);
  /// `discard`, `prefetch` and `place` are as in RawArray.
  Task<> discard(ArrayId array, Range range);
  /// Returns true if it prefetches only a part of a block.
  bool prefetch(ArrayId array, std::span<const Range> ranges, Intent intent);
  Task<> place(ArrayId array, Copy copy, std::span<const Home> homes);

  /// Whether the program has tried to write or discard any of the array in this epoch.
  bool has_written(ArrayId array) const { return written_arrays_.contains(array); }
  /// Writes to an array are forbidden while it accumulates.
  void forbid_writes(ArrayId array, bool is_forbidden);

 private:
  /// Call it before every claim. Throws if writes are forbidden, or else marks the array as
  /// written.
  void begin_writing(const ArrayShape& shape);
  ArrayShape shape_of(ArrayId array, std::span<const Range> ranges) const;
  std::vector<Segment> segments_of(const ArrayShape& shape, std::span<const Range> ranges) const;
  void read_ahead_if_missing(const ArrayShape& shape, BlockId block);
  Task<> pin(Segment& segment);
  Task<> claim_all(const ArrayShape& shape, std::span<const Range> ranges);
  std::optional<Writer::Permit> try_claim(const BlockPart& part);
  void prepare_claims(const ArrayShape& shape, std::span<const Range> ranges);
  void end_claim(const ArrayShape& shape, Time asked, const std::optional<Refusal>& refusal);
  bool discard_whole(const ArrayShape& shape, const Writer::Permit& permit, const Segment& segment);
  Task<> write_zeros(const ArrayShape& shape, const Writer::Permit& permit, const Segment& segment);

  Context& context_;
  const Catalogue& catalogue_;
  const Roster& roster_;
  const uint32_t block_bytes_;
  Cache& cache_;
  Claimant& claimant_;
  Writer& writer_;
  View& view_;
  ScatteredReads& scattered_;
  Scope& scope_;
  ReadAhead read_ahead_;
  OpenWrites open_writes_;
  absl::flat_hash_set<ArrayId> written_arrays_;
  absl::flat_hash_set<ArrayId> forbidden_arrays_;
};

}  // namespace epocharray
