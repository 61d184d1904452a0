// Where parts of blocks wait for the rest.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "base/interval_set.h"
#include "write/segments.h"

namespace epocharray {

/// When many workers write into the same blocks, but not at the same time, merging each part into
/// its block would rewrite the block once for every part. Instead the parts are packed into
/// Segments, and a block is put together once. Lives for one epoch.
class PieceLog {
 public:
  PieceLog(Context& context, Store& store, BufferPool& reserve, Cache& cache, Scope& scope);

  /// Logs `bytes` of the block, which lie back to back in `packed`, on top of what it has of it.
  Task<> append(BlockId block, const IntervalSet& bytes, std::span<const std::byte> packed);
  /// Copies what it has of the block now into `image`, forgets that, and says which bytes they
  /// were.
  Task<IntervalSet> replay(BlockId block, Buffer image);
  void forget(BlockId block);
  /// For a writer that has sent a part of the block, and may be far ahead of the others. If memory
  /// is getting short, and blocks do get finished, this waits a little for that one.
  Task<> keep_pace(BlockId block);
  /// Once it is empty, and before the store prepares.
  Task<> close() { return segments_.close(); }

  bool contains(BlockId block) const { return index_.contains(block); }
  /// Whether it has a block's worth of pieces. Unless bytes were written twice, that is all of it.
  bool is_ripe(BlockId block) const;
  /// Of a block that it contains.
  bool is_in_memory(BlockId block) const;
  /// In the order of their first pieces, which is the order that reads each segment least often.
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
    Signal taken;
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
  std::optional<Time> patient_until_;
};

}  // namespace epocharray
