// The replica's side of writes: turns the ranges that arrive into staged blocks.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>
#include <set>

#include "cluster/metadata/catalogue.h"
#include "data/fetch/fetcher.h"
#include "data/write/part_log.h"

namespace epocharray {

/// The owner and the backup merge independently. A whole block goes straight to the disk. Parts
/// wait in the PartLog, in the hope that the rest of their block will follow. Bytes that never
/// arrive are taken from the block's *present bytes*: its staged version if there is one, or else
/// its committed version. If few bytes have changed, they are staged alone, as a delta. The Merger
/// lives for one epoch, on the loop.
class Merger {
 public:
  /// Blocks are put together in `merging`, and `bases` holds their present bytes meanwhile.
  Merger(Context& context, Store& store, const Catalogue& committed, const Layout& layout,
         Fetcher& fetcher, PartLog& log, BufferPool& merging, BufferPool& bases, Scope& scope);

  /// Each answers the request of its name in rpc/wire/messages.proto.
  Task<> write(Incoming call);
  Task<> write_parts(Incoming call);
  Task<> zero(Incoming call);
  Task<> read_back(Incoming call, Peers& peers);
  /// Answers the other replica's `restore`, in one of `buffers`.
  Task<> fetch_staged(Incoming call, BufferPool& buffers);

  /// Stages all that is still in the log, and refuses writes from now on. Throws DataUnavailable if
  /// a staged block still lacks some of its committed bytes.
  Task<> finish();
  /// The staged blocks that this disk could not read back. They must be restored before a commit.
  const std::set<BlockId>& damaged() const { return damaged_; }
  /// After `finish`, when both replicas have all of the block's writes: stages the other replica's
  /// copy in place of a damaged one. Throws StagedBlockLost if that is damaged too.
  Task<> restore(BlockId block, Peers& peers, WorkerId other_replica);
  /// After `finish`: zeroes everything from byte `offset` of `block` to the end of its extent.
  Task<> truncate(BlockId block, uint32_t offset);

 private:
  /// While a task holds a block's lock, no other task stages that block.
  Task<> lock_block(BlockId block);
  void unlock_block(BlockId block);

  Task<> wait_for_room_in_log();
  Task<> wait_for_queued_disk_work();
  Task<> merge_from_memory(BlockId block);
  void merge_in_background(std::span<const BlockId> blocks);
  Task<> merge_backlog();
  Task<bool> read_staged(BlockId block, Buffer into);
  Task<> reply_with_own_bytes(Incoming& call, IntervalSet own, Buffer staged);
  Task<> lock_and_merge(BlockId block);
  Task<> merge(BlockId block);
  bool suits_delta(BlockId block, const IntervalSet& gaps) const;
  Task<bool> stage_delta(BlockId block, const IntervalSet& gaps, Buffer contents);
  Task<> compress_and_stage(BlockId block, const Buffer& bytes);
  Task<> fill_gaps(BlockId block, const IntervalSet& gaps, Buffer into);
  Task<Buffer> present_bytes(BlockId block);
  void note_damaged(BlockId block);
  void note_written_whole(BlockId block);

  Context& context_;
  Store& store_;
  const Catalogue& committed_;
  const Layout& layout_;
  Fetcher& fetcher_;
  PartLog& log_;
  BufferPool& merging_;
  BufferPool& bases_;
  Scope& scope_;
  const uint32_t block_bytes_;
  absl::flat_hash_set<BlockId> busy_;
  Signal block_unlocked_;
  bool is_finishing_ = false;
  size_t merges_from_memory_ = 0;
  uint64_t merges_ended_ = 0;
  /// Blocks whose parts have to be read from the disk.
  std::deque<BlockId> backlog_;
  size_t backlog_mergers_ = 0;
  std::set<BlockId> damaged_;
  /// The staged blocks whose committed version was out of reach, and which of their bytes are
  /// right.
  std::map<BlockId, IntervalSet> known_bytes_;
};

}  // namespace epocharray
