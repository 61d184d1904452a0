// Answers other workers' requests for committed blocks.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "data/fetch/fetcher.h"
#include "data/fetch/hot_blocks.h"

namespace epocharray {

/// What this worker's cache can offer to its peers. View implements it, since only that knows which
/// frames have this worker's own writes in them.
class CachedBlocks {
 public:
  /// The committed bytes, or null. They stay valid until the caller's next wait.
  virtual const std::byte* committed(BlockId block) const = 0;
  /// Returns once the block is no longer on its way into the cache.
  virtual Task<> arrival(BlockId block) = 0;
  /// Starts to bring the block in, for a child in the tree of relays. False if it is here or on its
  /// way, or could not be passed on, or there is no room.
  virtual bool load_for_child(BlockId block) = 0;
  /// For a committed encoded block that more than one peer has asked for. Their reads count as uses
  /// of the block, so that the caches together hold what the job reads most. For a block that is
  /// cached already, `encoded` may be empty. Otherwise its bytes must not change any more.
  virtual void keep_for_peers(BlockId block, const Buffer& encoded) = 0;

 protected:
  ~CachedBlocks() = default;
};

/// As a replica it sends a block from the cache or the disk, unless HotBlocks sends the requester
/// elsewhere. As a relay it sends only from the cache. It lives for one epoch, on the loop.
class BlockServer {
 public:
  /// Replies wait for nothing but `buffers` and the disk, and nobody else draws on `buffers`.
  BlockServer(Context& context, Peers& peers, Store& store, Fetcher& fetcher, Cache& cache,
              BufferPool& buffers, CachedBlocks& cached);

  Task<> fetch(Incoming call);
  void list_blocks(Incoming call) const;
  HotBlocks::Hottest hottest() const { return hot_.hottest(); }

 private:
  bool send_elsewhere(Incoming& call, BlockId block, bool is_stampede);
  Task<> relay(Incoming& call, BlockId block);
  Task<bool> send_own_copy(Incoming& call, BlockId block);
  uint32_t count_copy(BlockId block);
  Task<> heal(BlockId block);

  Context& context_;
  Store& store_;
  Fetcher& fetcher_;
  Cache& cache_;
  BufferPool& buffers_;
  CachedBlocks& cached_;
  HotBlocks hot_;
  absl::flat_hash_set<BlockId> healing_;  // Also those that could not be healed.
};

}  // namespace epocharray
