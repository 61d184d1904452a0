// A worker's own writes of one epoch: which bytes they are, and how they reach both replicas.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "data/claims/claimant.h"
#include "data/write/dirty_blocks.h"
#include "data/write/extent_writes.h"
#include "data/write/flights.h"
#include "data/write/mover.h"
#include "data/write/outbox.h"

namespace epocharray {

/// Records each write, and *flushes* the DirtyBlocks as they come due: it copies their unsent bytes
/// out of the cache, and sends them to the extent's owner and backup. Whole blocks go as
/// Flights, and parts go through the Outbox. If this worker rewrites a whole extent, the Writer
/// may also make it the extent's new owner. The Writer lives for one epoch, on the loop.
class Writer {
 public:
  /// Flushes of whole blocks copy them into `buffers`.
  Writer(Context& context, Peers& peers, const Layout& layout, Placer& placer, Claimant& claimant,
         Cache& cache, BufferPool& buffers, FlushPace& pace, const TableSpace& space);

  // ---- Writing

  /// Keeps one extent's record in memory, so that the calls below need not wait for it.
  using Permit = ExtentTable<ExtentWrites>::Handle;
  /// Waits while unfinished blocks, or the record of what was written, take too much memory.
  Task<Permit> permit(ExtentId extent);
  /// Returns nothing if `permit` might have to wait.
  std::optional<Permit> try_permit(ExtentId extent);
  /// Copies claimed bytes into the entry, from `offset` on. A block's records end at `used_bytes`.
  /// A write up to there includes the padding, so that writing all records counts as a whole block.
  void write(const Permit& permit, Cache::Entry& entry, uint32_t offset,
             std::span<const std::byte> bytes, uint32_t used_bytes);
  /// Like `write`, for a whole block in a lent frame. That frame becomes the block's entry, unless
  /// the present entry is pinned.
  void replace(const Permit& permit, BlockId block, Buffer frame, uint32_t used_bytes,
               Arrival arrival);
  /// Writes zeros over a whole claimed block that has no entry, without using a frame.
  void discard(const Permit& permit, BlockId block);

  // ---- Writing straight into the Outbox, without a frame

  /// Fixes the extent's replicas for this epoch, as the first flush would.
  Task<Permit> permit_to_post(ExtentId extent);
  bool can_post(BlockId block) const {
    return !outbox_.is_full() && !dirty_blocks_.is_in_flight(block);
  }
  Task<> wait_to_post(BlockId block);
  /// Returns memory for the whole block, into which the caller puts claimed bytes at their offsets.
  /// The caller must then call `post` with that memory, without waiting in between.
  std::byte* begin_post(const Permit& permit, BlockId block);
  void post(const Permit& permit, BlockId block, const IntervalSet& bytes,
            const std::byte* contents);

  /// For tasks that wait for a frame. See DirtyBlocks.
  bool is_behind() const { return dirty_blocks_.is_behind(); }
  bool relieve() { return dirty_blocks_.relieve(); }

  // ---- Reading what was written

  /// What a read of the block must lay over its committed bytes.
  struct Own {
    bool discarded = false;
    Placement replicas;  ///< Empty if nothing has left the cache.
    /// The bytes to take from the replicas. If this worker has forgotten them, the arbiter knows.
    std::optional<IntervalSet> written;
    std::string parts_in_outbox;  ///< These go on top of the replicas' bytes.
  };
  /// Waits for the block's flush, if one is under way.
  Task<Own> own_bytes(BlockId block);
  IntervalSet unsent(BlockId block) const { return dirty_blocks_.unsent(block); }
  /// May give a false positive, since it does not wait for a record that is not in memory.
  bool may_have_written(BlockId block) const;
  /// Likewise, and also if the extent has had too many writes to remember.
  bool may_have_written(BlockId block, Interval bytes) const;

  /// Tells a load that its block was flushed or discarded while it ran, so that the result of
  /// `own_bytes` is out of date. A block has at most one Watch.
  class Watch {
   public:
    Watch(Writer& writer, BlockId block);
    Watch(const Watch&) = delete;
    Watch& operator=(const Watch&) = delete;
    ~Watch() { writer_.watches_.erase(block_); }
    bool disturbed() const { return writer_.watches_.at(block_); }

   private:
    Writer& writer_;
    BlockId block_;
  };

  // ---- The sync

  /// Whether whole blocks are due, or on their way.
  bool is_flushing() const { return is_behind() || !flights_.empty(); }
  /// As the run lists of wire::Changes.
  struct Report {
    std::string blocks;
    std::string moves;
  };
  /// Returns once all writes have reached their replicas, with what the sync must report of them.
  Task<Report> drain();
  Task<> close_records() { return extents_.close(); }
  /// Whether no other worker can have written to the block, so that a visible entry already holds
  /// what the commit will make of it. May give a false negative.
  bool is_sole_writer(BlockId block) const;

 private:
  using DirtyBlock = DirtyBlocks::DirtyBlock;
  /// Whole blocks of one extent that are being encoded at the same time. They are sent when the
  /// last is ready, so that they fill their packets, and the replica answers them together.
  struct Burst {
    Burst(Loop& loop, ExtentId extent) : extent(extent), ready(loop) {}
    ExtentId extent;
    size_t blocks_encoding = 0;
    Signal ready;
  };

  void record(ExtentWrites& writes, Cache::Entry& entry, Interval bytes);
  bool is_rewritten(const ExtentWrites& writes) const;
  bool may_move(ExtentId extent, const ExtentWrites& writes) const;
  bool is_finished(BlockId block) const;
  Placement target_of(ExtentId extent, ExtentWrites& writes);
  void disturb(BlockId block);

  Task<> flush_for_ever();
  bool try_hold_back(DirtyBlock& dirty, const Replicas& replicas);
  Task<> watch_replicas();
  bool is_at_own_limit() const;
  void limit_backlog();
  bool lacks_buffers_for_burst() const;
  std::shared_ptr<Burst> join_burst(ExtentId extent);
  Task<> flush_whole(DirtyBlock& dirty, Replicas replicas, Buffer buffer);
  Task<Payload> take_whole(DirtyBlock& dirty, const Buffer& buffer);
  void flush_part(DirtyBlock& dirty, Placement target);
  void end_flight(DirtyBlock& dirty);
  IntervalSet begin_flight(DirtyBlock& dirty);
  Task<> send_discards(std::map<WorkerId, RunWriter>& by_replica);

  Context& context_;
  Peers& peers_;
  const Layout& layout_;
  Placer& placer_;
  Claimant& claimant_;
  Cache& cache_;
  BufferPool& buffers_;
  FlushPace& pace_;
  Scope& scope_;
  const uint32_t block_bytes_;

  ExtentTable<ExtentWrites> extents_;
  DirtyBlocks dirty_blocks_;
  Flights flights_;
  Mover mover_;
  Outbox outbox_;
  std::vector<std::byte> scratch_block_;        // For posts to blocks that have no entry.
  absl::flat_hash_map<BlockId, bool> watches_;  // Whether each has been disturbed.
  Signal flushed_;
  std::shared_ptr<Burst> last_burst_;
};

}  // namespace epocharray
