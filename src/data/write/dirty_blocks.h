// The blocks that this worker has written to and not yet sent, and the order in which they go.
#pragma once

#include <absl/container/node_hash_map.h>

#include <boost/intrusive/list.hpp>
#include <map>
#include <set>

#include "base/interval_set.h"
#include "storage/cache/cache.h"

namespace epocharray {

/// Released writes lie in the cache's frames. A block with bytes that have not been sent yet is a
/// *dirty block*, and can't be evicted. While a flush of it is under way it is *in flight*.
/// Otherwise it waits in one of these queues:
///
///   batching   Whole blocks that are not expected to change again. They wait to form a burst.
///   finished   Bursts of such blocks, which are flushed at once.
///   deferred   The rest, oldest first. They are flushed only when their memory is needed.
///   held back  Whole blocks that were due when a replica's window was full: one queue for each.
///
/// A block has at most one flush under way, so its writes stay in order. This class only decides:
/// the Writer does the sending. It lives for one epoch, on the loop.
class DirtyBlocks {
 public:
  struct DirtyBlock : boost::intrusive::list_base_hook<
                          boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    BlockId block{};
    IntervalSet unsent;
    bool in_flight = false;
    bool is_in_backlog = false;  ///< It is queued, and not deferred.
    WorkerId held_for = WorkerId::none;
  };

  struct Options {
    uint32_t block_bytes = 0;
    /// Finished blocks are flushed in bursts of this many, which share packets, wake-ups and disk
    /// requests.
    size_t burst_blocks = 1;
    /// With more dirty blocks than this, the program waits while finished blocks are flushed.
    size_t max_backlog_blocks = SIZE_MAX;
    /// The most heap memory that the lists of unsent bytes may take.
    size_t max_heap_bytes = 0;
    /// Called for a dirty block whose bytes are all unsent. Returns whether there is no reason left
    /// to delay its flush.
    std::function<bool(BlockId)> is_finished;
  };

  DirtyBlocks(Loop& loop, Cache& cache, Options options);

  // ---- The program's side

  /// Notes that these bytes of the entry have been written. Returns whether the unsent bytes now
  /// cover the whole block. In an entry that is not visible only the unsent bytes are valid, so the
  /// entry is made visible once they cover the block.
  bool add(Cache::Entry& entry, Interval bytes);
  /// Calls `is_finished` again for the extent's queued dirty blocks, and moves them between queues.
  void reconsider(ExtentId extent);
  /// Drops the unsent bytes of a block whose entry has been erased.
  void forget(BlockId block);

  IntervalSet unsent(BlockId block) const;
  bool is_in_flight(BlockId block) const;
  bool empty() const { return dirty_blocks_.empty(); }

  // ---- Pressure

  /// Whether finished blocks are waiting for their flush, and so frames will soon be evictable.
  /// When that stops being so, the cache's `changed` is notified.
  bool is_behind() const { return !finished_.empty() || held_blocks_ > stalled_blocks_; }
  bool awaits_buffers() const { return !finished_.empty(); }
  bool holds_back() const { return held_blocks_ > 0; }
  /// The program waits while the backlog has more blocks than this.
  void limit_backlog(size_t blocks) { most_in_backlog_ = blocks; }
  /// Whether the program should wait for flushes before it writes more.
  bool is_overfull() const;
  /// Makes a few dirty blocks due, in order to free their frames. Returns false if no flush is
  /// queued or under way, so that no frame will come free.
  bool relieve();
  /// Makes every dirty block due from now on.
  void drain();
  bool is_draining() const { return is_draining_; }

  // ---- The flusher's side

  /// The dirty block to flush next, or null if none is due.
  DirtyBlock* next_due();
  /// How many of the dirty blocks that are due next belong to one extent, and so have the same
  /// replicas.
  size_t due_in_extent() const;
  /// Notified when a dirty block may have become due.
  Signal& became_due() { return became_due_; }
  bool is_whole(const DirtyBlock& dirty) const {
    return dirty.unsent.covers({0, options_.block_bytes});
  }
  /// Starts a flush, for which the caller copies the unsent bytes out of the frame. Returns which
  /// bytes they are.
  IntervalSet begin_flight(DirtyBlock& dirty);
  /// Ends a flush, once the replicas or the Outbox have its bytes. The DirtyBlock is destroyed,
  /// unless the block has been written again meanwhile.
  void end_flight(DirtyBlock& dirty);

  // ---- The replicas' queues

  /// Takes a whole block that is due out of the way. The replica's queue is *closed* from now on.
  void hold_back(DirtyBlock& dirty, WorkerId replica);
  bool is_closed(WorkerId replica) const {
    return held_back_.contains(replica) && !reopened_.contains(replica);
  }
  /// Makes the blocks of the replica's queue due, ahead of others.
  void reopen(WorkerId replica);
  /// Until it is reopened, the replica's queue does not count as frames that will soon be free.
  void note_stalled(WorkerId replica);

  // ---- For the Mover

  std::set<ExtentId> extents_held_for(WorkerId replica) const;
  bool has_block_of(ExtentId extent) const;
  bool will_be_sent_whole(BlockId block) const {
    return unsent(block).covers({0, options_.block_bytes});
  }
  /// Makes the extent's blocks that were held back due again.
  void release(ExtentId extent);
  /// Like `begin_flight`, for bytes that were sent before. Unsent bytes wait for `end_flight`.
  DirtyBlock& begin_copy(BlockId block);

 private:
  using Queue = boost::intrusive::list<DirtyBlock, boost::intrusive::constant_time_size<false>>;
  struct HeldBack {
    Queue queue;
    size_t blocks = 0;
    bool is_stalled = false;
  };

  const Queue& first_queue() const;
  void enqueue(DirtyBlock& dirty);
  void dequeue(DirtyBlock& dirty);
  IntervalSet take_unsent(DirtyBlock& dirty);

  Cache& cache_;
  const Options options_;
  absl::node_hash_map<BlockId, DirtyBlock> dirty_blocks_;
  Queue batching_;
  Queue finished_;
  Queue deferred_;
  std::map<WorkerId, HeldBack> held_back_;  // No queue is empty.
  std::set<WorkerId> reopened_;
  size_t held_blocks_ = 0;
  size_t stalled_blocks_ = 0;  // Of those.
  size_t backlog_ = 0;
  size_t most_in_backlog_ = SIZE_MAX;
  size_t dirty_frames_ = 0;
  size_t heap_bytes_ = 0;
  size_t frames_wanted_ = 0;
  size_t flights_ = 0;
  bool is_draining_ = false;
  Signal became_due_;
};

}  // namespace epocharray
