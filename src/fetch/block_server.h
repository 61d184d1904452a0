// Answers other workers' requests for committed blocks.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "fetch/fetcher.h"
#include "fetch/hot_blocks.h"

namespace epocharray {

class BlockServer {
 public:
  /// What this worker's cache can offer.
  struct Cached {
    /// The committed bytes, or null. They stay valid until the caller's next wait.
    std::function<const std::byte*(BlockId)> committed;
    /// Tells it that a peer has just been sent this committed image, and not the first to be.
    std::function<void(BlockId, const Buffer&)> sent_again;
    /// Starts to bring the block into the cache. False if it is there or on its way, or can't be.
    std::function<bool(BlockId)> load_for_child;
    /// Returns once the block is no longer on its way into the cache.
    std::function<Task<>(BlockId)> arrival;
  };

  /// Replies wait for nothing but `buffers` and the disk, and nobody else draws on `buffers`.
  BlockServer(Context& context, Peers& peers, Store& store, Fetcher& fetcher, Cache& cache,
              BufferPool& buffers, Cached cached);

  Task<> fetch(Incoming call);
  void list_blocks(Incoming call) const;
  HotBlocks::Hottest hottest() const { return hot_.hottest(); }

 private:
  bool send_elsewhere(Incoming& call, BlockId block, bool is_stampede);
  Task<> relay(Incoming& call, BlockId block);
  Task<bool> send_own_copy(Incoming& call, BlockId block);
  void send_part(Incoming& call, const std::byte* block, const Buffer& buffer) const;
  uint32_t count_copy(BlockId block);
  Task<> heal(BlockId block);

  Context& context_;
  Store& store_;
  Fetcher& fetcher_;
  Cache& cache_;
  BufferPool& buffers_;
  Cached cached_;
  HotBlocks hot_;
  absl::flat_hash_set<BlockId> healing_;
};

/// The reply to a Fetch.
void reply_fetched(Incoming& call, wire::Fetched::Status status, Payload payload = {});

}  // namespace epocharray
