// The holder's side of writes: turns the ranges that arrive into staged blocks.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <list>

#include "fetch/fetcher.h"
#include "write/piece_log.h"

namespace epocharray {

/// The owner and the backup each merge for themselves. A whole block goes straight to the disk.
/// Parts collect in a buffer, in the hope that the rest will follow, and move to the PieceLog if
/// the buffer is needed first. Only what never comes is taken from the block's present bytes.
class Merger {
 public:
  /// `collecting` holds the parts, `segments` serves the log, and `bases` holds the present bytes
  /// while gaps are filled.
  Merger(Context& context, Store& store, Fetcher& fetcher, BufferPool& collecting,
         BufferPool& segments, BufferPool& bases);

  Task<> write(Incoming call);
  Task<> zero(Incoming call);
  /// Answers a writer that reads its own evicted bytes back.
  Task<> fetch_staged(Incoming call, BufferPool& buffers);

  /// Stages all that is still collecting. Throws DataUnavailable if any merge of the epoch lacked
  /// its block's present bytes.
  Task<> finish();
  /// After `finish`: zeroes everything from byte `offset` of `block` to the end of its extent.
  Task<> truncate(BlockId block, uint32_t offset);

 private:
  struct Partial {
    BlockId block{};
    Buffer buffer;
    IntervalSet filled;
  };
  using Partials = std::list<Partial>;

  /// While a task has a block's turn, nobody else touches its partial or stages it.
  Task<> take_turn(BlockId block);
  void end_turn(BlockId block);

  Task<> collect(BlockId block, const IntervalSet& bytes, Buffer packed);
  Task<Partials::iterator> partial_of(BlockId block);
  Task<Buffer> acquire_for_partial();
  Task<> merge_in_turn(BlockId block);
  Task<> merge(BlockId block);
  Task<> compress_and_stage(BlockId block, const Buffer& bytes);
  Task<> fill_gaps(Partial& partial);
  std::optional<BlockId> oldest_logged() const;
  void forget(BlockId block);
  std::optional<Partial> take_partial(BlockId block);
  Task<Buffer> present_bytes(BlockId block);

  Context& context_;
  Store& store_;
  Fetcher& fetcher_;
  BufferPool& collecting_;
  BufferPool& bases_;
  const uint32_t block_bytes_;
  PieceLog log_;
  Partials partials_;  // Least recently written first.
  absl::flat_hash_map<BlockId, Partials::iterator> index_;
  absl::flat_hash_set<BlockId> busy_;
  Signal turn_ended_;
  std::exception_ptr missing_base_;
};

}  // namespace epocharray
