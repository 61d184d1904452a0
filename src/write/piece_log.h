// Where parts of blocks wait for the rest.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "base/interval_set.h"
#include "write/segments.h"

namespace epocharray {

/// When many workers write into the same blocks, but not at the same time, merging each part into
/// its block would rewrite the block once for every part. Instead the parts are packed into
/// Segments, and a block is put together once. A *piece* is one interval of a part, or as much of
/// it as fitted into its segment. It lives for one epoch, on the loop.
class PieceLog {
 public:
  PieceLog(Context& context, SpillArea& spill, BufferPool& reserve, Cache& cache, Scope& scope);

  /// Logs `bytes` of the block, which lie back to back in `packed`, on top of what it has of it.
  Task<> append(BlockId block, const IntervalSet& bytes, std::span<const std::byte> packed);
  /// Copies what it has of the block now into `image`, forgets that, and says which bytes they
  /// were.
  Task<IntervalSet> replay(BlockId block, Buffer image);
  void forget(BlockId block);
  /// Holds back a writer that has sent a part of the block, and may be far ahead of the others. If
  /// memory is getting short, it waits for the block to be finished; but only as long as blocks do
  /// get finished, since the other parts may never come.
  Task<> keep_pace(BlockId block);
  /// Once it is empty, and before the store prepares.
  Task<> close() { return segments_.close(); }

  bool contains(BlockId block) const { return index_.contains(block); }
  /// Whether it has a block's worth of pieces. Unless bytes were written twice, that is all of it.
  bool is_ripe(BlockId block) const;
  /// Whether `replay` would not have to wait for the disk. It must contain the block.
  bool is_in_memory(BlockId block) const;
  /// The block to merge next. They go in the order of their first pieces, which is the order that
  /// reads each segment least often.
  std::optional<BlockId> oldest(const std::function<bool(BlockId)>& is_eligible) const;
  /// Whether it takes more memory or disk than it should, so that some block must be merged.
  bool is_overfull() const;

 private:
  struct Piece {
    Segments::Run run;
    Interval bytes;
  };
  using Pieces = absl::InlinedVector<Piece, 1>;  // Oldest first.
  struct Logged {
    Logged(BlockId block, Loop& loop) : block(block), taken(loop) {}
    BlockId block;
    Signal taken;  // For the writers that are held back.
    uint32_t bytes = 0;
    Pieces pieces;
  };

  void add(BlockId block, Piece piece);
  Pieces take(BlockId block);

  Context& context_;
  const uint32_t block_bytes_;
  Segments segments_;
  std::list<Logged> order_;
  absl::flat_hash_map<BlockId, std::list<Logged>::iterator> index_;
  size_t pieces_ = 0;
  /// Writers are held back until then. Each block that gets finished puts it off.
  std::optional<Time> patient_until_;
};

}  // namespace epocharray
