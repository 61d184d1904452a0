// What this worker sees of each block: the committed bytes, with its own writes on top.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "data/fetch/block_server.h"
#include "data/sharing/machine_sharing.h"
#include "data/view/segment.h"
#include "data/view/write_buffers.h"
#include "data/write/writer.h"

namespace epocharray {

/// Brings blocks into the cache: on demand, as prefetches, and for peers. A *load* gets a block's
/// committed bytes from another worker of this machine or from the Fetcher. It then lays this
/// worker's own writes over them, as the Writer describes those. The View lives for one epoch, on
/// the loop.
class View final : public CachedBlocks {
 public:
  /// `scratch_frames` and `write_buffers` count the frames that are lent to the program, and so
  /// won't come back soon.
  View(Context& context, Peers& peers, MachineSharing& sharing, Fetcher& fetcher, Writer& writer,
       Cache& cache, const size_t& scratch_frames, const WriteBuffers& write_buffers, Scope& scope);

  /// Pins the block with all of its bytes valid. Concurrent misses share one load.
  Task<Pinned> pin(BlockId block);
  /// Pins the block's entry, which is created if need be. Its bytes may not be valid.
  Task<Pinned> pin_without_loading(BlockId block);
  /// A free frame. Waits while one is sure to come free; otherwise throws CacheExhausted.
  Task<Buffer> allocate();

  /// Whether the block is neither cached nor being loaded, and this worker has not written to it. A
  /// read then needs exactly the committed bytes.
  bool must_fetch_committed(BlockId block) const {
    return !is_visible(block) && !is_loading(block) && !writer_.may_have_written(block);
  }
  /// The same for some of its bytes. The worker may have written others.
  bool must_fetch_committed(BlockId block, Interval bytes) const {
    return !is_visible(block) && !is_loading(block) && !writer_.may_have_written(block, bytes);
  }
  const MachineSharing& sharing() const { return sharing_; }
  bool is_loading(BlockId block) const { return loads_.contains(block); }
  /// Starts a load that somebody is about to wait for, if a frame can be had at once.
  void start_loading(BlockId block);
  /// Queues a load. False if the queue is full.
  bool prefetch(BlockId block);
  /// Ends prefetching for this epoch, and waits for the loads that are under way.
  Task<> close();
  /// For a sync during which reads go on. The replicas are about to merge this worker's writes with
  /// those of other workers, and can then no longer return them alone. So from now on, a load of a
  /// block that this worker has written waits until the commit cancels it. Returns once no load of
  /// a written block is still reading.
  Task<> close_own_writes();

  const std::byte* committed(BlockId block) const override;
  Task<> arrival(BlockId block) override;
  bool load_for_child(BlockId block) override;
  void keep_for_peers(BlockId block, const Buffer& encoded) override;

 private:
  struct Load {
    explicit Load(Loop& loop) : finished(loop) {}
    Signal finished;
    bool is_done = false;
    bool is_demanded = false;  // The program is waiting for it.
    bool is_for_child = false;
    std::exception_ptr error;
    std::optional<BriefPin> guard;  // Pins the entry until the tasks that waited for it have run.
  };

  void recall_frames();
  std::shared_ptr<Load> start_load(BlockId block, bool is_demanded, Buffer frame);
  Task<> load(BlockId block, std::shared_ptr<Load> load, Buffer frame);
  Task<Buffer> assemble(BlockId block, Writer::Own own, Buffer frame);
  Task<> read_back(BlockId block, const Writer::Own& own, Buffer into);
  Task<> expand_for_peers(BlockId block, Buffer encoded, Buffer frame);
  Cache::Entry& install(BlockId block, Buffer frame, Arrival arrival);
  bool is_visible(BlockId block) const;
  Task<> prefetch_for_ever();
  bool prefetches_fill_cache();

  Context& context_;
  Peers& peers_;
  MachineSharing& sharing_;
  Fetcher& fetcher_;
  Writer& writer_;
  Cache& cache_;
  const size_t& scratch_frames_;
  const WriteBuffers& write_buffers_;
  Scope& scope_;
  absl::flat_hash_map<BlockId, std::shared_ptr<Load>> loads_;
  std::deque<BlockId> prefetch_queue_;
  int loads_of_own_writes_ = 0;
  bool are_own_writes_closed_ = false;
  Signal may_prefetch_;
  Signal load_ended_;
};

}  // namespace epocharray
