// Answers other workers' requests for committed blocks.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "data/fetch/fetcher.h"
#include "data/fetch/hot_blocks.h"

namespace epocharray {

/// What this worker's cache can offer to its peers. View implements this interface, since only View
/// knows which frames hold this worker's uncommitted writes.
class CachedBlocks {
 public:
  /// The committed bytes, or null. They stay valid until the caller's next wait.
  virtual const std::byte* committed(BlockId block) const = 0;
  /// Returns once the block is no longer on its way into the cache.
  virtual Task<> arrival(BlockId block) = 0;
  /// Starts to load the block for a child in the tree of relays. Returns false if the block is
  /// cached or being loaded already, if this worker has written to it, or if no frame is free.
  virtual bool load_for_child(BlockId block) = 0;
  /// Caches a committed block that peers have asked for more than once. Their reads count as uses
  /// of the block, so that the caches together hold what the job reads most. If the block is cached
  /// already, `encoded` may be empty. Otherwise the caller must not change `encoded` afterwards.
  virtual void keep_for_peers(BlockId block, const Buffer& encoded) = 0;

 protected:
  ~CachedBlocks() = default;
};

/// If this worker is a replica of the block, the server sends it from the cache or the disk, unless
/// HotBlocks redirects the requester. If this worker is a relay, the server sends only from the
/// cache. It lives for one epoch, on the loop.
class BlockServer {
 public:
  /// A replica's reply waits only for `buffers` and the disk. `buffers` are used only for replies.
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
  const Peers& peers_;
  Store& store_;
  Fetcher& fetcher_;
  Cache& cache_;
  BufferPool& buffers_;
  CachedBlocks& cached_;
  HotBlocks hot_;
  absl::flat_hash_set<BlockId> healing_;  // Blocks being healed, and those that could not be.
};

}  // namespace epocharray
