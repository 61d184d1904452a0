// A worker's own writes of one epoch: which bytes they are, and their way to two disks.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <boost/intrusive/list.hpp>

#include "base/run_list.h"
#include "cache/cache.h"
#include "claims/claimant.h"

namespace epocharray {

/// The program writes in place, into the cache's frames. A block with bytes that have not been sent
/// yet is a *draft*, and can't be evicted. Flushing copies those bytes out and sends them to the
/// extent's owner and backup. A block has at most one flush under way, so its writes stay in order.
///
/// An entry that is not visible holds nothing but its draft's unsent bytes.
class Writer {
  struct Extent {
    IntervalSet written;
    BlockMask discarded = 0;
    BlockMask flushed = 0;
    Placement target;  // Fixed by the first flush.

    size_t heap_bytes() const { return written.heap_bytes(); }
    std::string pack() const;
    static Extent unpack(std::string_view bytes);
  };

 public:
  /// Leave to call `open` and `discard` for the blocks of one extent.
  using Permit = ExtentTable<Extent>::Handle;

  Writer(Context& context, Peers& peers, const Layout& layout, Placer& placer, Claimant& claimant,
         Cache& cache, BufferPool& buffers, const TableSpace& space);

  /// Waits while unfinished blocks, or the record of what was written, take too much memory.
  Task<Permit> permit(ExtentId extent);
  /// Begins a write of claimed bytes into a pinned entry. They count as written from now on.
  void open(const Permit& permit, Cache::Entry& entry, Interval bytes);
  void close(BlockId block);
  /// Writes zeros over a whole claimed block that has no entry, without using a frame.
  void discard(const Permit& permit, BlockId block);

  /// Whether finished blocks are waiting for their flush, and so frames will soon be evictable.
  bool is_behind() const { return !finished_.empty(); }
  /// Starts to make frames evictable. False if there are none that it could.
  bool relieve();

  /// Returns once all writes have reached their holders, with what the sync must report of them.
  struct Report {
    std::string blocks;
    std::string moves;
  };
  Task<Report> drain();
  Task<> close_records() { return extents_.close(); }

  /// What a read of the block must lay over its committed bytes.
  struct Own {
    bool discarded = false;
    IntervalSet sent;  ///< To be had from `holder`, unless they are also `unsent`.
    WorkerId holder{};
  };
  Task<Own> own_bytes(BlockId block);
  IntervalSet unsent(BlockId block) const;
  /// False only if it has not.
  bool may_have_written(BlockId block) const;
  /// True only if a visible entry of the block is what the commit will make it.
  bool is_sole_writer(BlockId block) const;

  /// Tells a load that the block was flushed or discarded under it. One for each block at most.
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

 private:
  struct Draft : boost::intrusive::list_base_hook<
                     boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    BlockId block{};
    IntervalSet unsent;
    int open_writes = 0;
    bool in_flight = false;
  };
  struct Summary;
  /// What one message carries: a whole block, or parts of blocks of one extent.
  using Batch = absl::InlinedVector<Draft*, 8>;
  using Queue = boost::intrusive::list<Draft, boost::intrusive::constant_time_size<false>>;

  Interval place_in_extent(BlockId block, Interval bytes) const;
  bool is_overfull() const;
  bool is_rewritten(const Extent& extent) const;
  bool may_move(ExtentId id, const Extent& extent) const;
  Placement target_of(ExtentId id, Extent& extent);
  void disturb(BlockId block);
  void enqueue(Draft& draft);
  Draft* next_to_flush();
  Task<> flush_for_ever();
  Batch batch_from(Draft& first);
  Task<> flush(Batch batch, Placement target, Buffer buffer);
  Payload take_whole(Draft& draft, const Buffer& buffer, wire::Write& write);
  Payload take_parts(const Batch& batch, const Buffer& buffer, wire::WriteParts& parts);
  IntervalSet begin_flight(Draft& draft);
  void end_flight(Draft& draft);
  IntervalSet take_unsent(Draft& draft);
  void report(ExtentId id, const Extent& extent, Summary& summary);
  Task<> send_discards(std::map<WorkerId, RunWriter>& by_holder);

  Context& context_;
  Peers& peers_;
  const Layout& layout_;
  Placer& placer_;
  Claimant& claimant_;
  Cache& cache_;
  BufferPool& buffers_;
  Scope& scope_;
  const uint32_t block_bytes_;
  const size_t max_unsent_heap_bytes_;

  ExtentTable<Extent> extents_;
  absl::node_hash_map<BlockId, Draft> drafts_;
  absl::flat_hash_map<BlockId, bool> watches_;
  Queue gathering_;  // A few drafts that nothing more is expected for,
  Queue finished_;   // and bursts of those, which are flushed at once.
  Queue lingering_;  // The others, oldest first: flushed when their frames are needed.
  size_t dirty_frames_ = 0;
  size_t unsent_heap_bytes_ = 0;  // What the drafts' lists of unsent bytes take.
  size_t frames_wanted_ = 0;
  size_t flushes_ = 0;
  bool draining_ = false;
  Signal work_;
  Signal flushed_;
};

}  // namespace epocharray
