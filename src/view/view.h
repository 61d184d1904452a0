// What this worker sees of each block: the committed bytes, with its own writes on top.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "fetch/fetcher.h"
#include "write/writer.h"

namespace epocharray {

/// Owns one pin of a frame.
class Pinned {
 public:
  Pinned() = default;
  explicit Pinned(Cache::Pin pin) : pin_(pin) {}
  Pinned(Pinned&& other) noexcept : pin_(other.give_up()) {}
  Pinned& operator=(Pinned&& other) noexcept {
    std::swap(pin_, other.pin_);
    return *this;
  }
  ~Pinned() {
    if (pin_) Cache::unpin(pin_.count);
  }

  explicit operator bool() const { return static_cast<bool>(pin_); }
  std::byte* data() const { return pin_.data; }
  Cache::Pin give_up() { return std::exchange(pin_, {}); }

 private:
  Cache::Pin pin_;
};

/// Brings blocks into the cache, on demand and ahead of it. Lives for one epoch.
class View {
 public:
  /// `scratch_frames` counts the frames that are lent to the program, and so won't come back soon.
  View(Context& context, Peers& peers, Fetcher& fetcher, Writer& writer, Cache& cache,
       BufferPool& overlays, const size_t& scratch_frames, Scope& scope);

  /// All of the block's bytes. Concurrent misses share one load.
  Task<Pinned> pin(BlockId block);
  /// Copies some of the block's bytes. If a peer has to be asked, it sends only those.
  Task<> copy_out(BlockId block, Interval bytes, std::span<std::byte> into);
  /// The block's entry, whatever it holds.
  Task<Pinned> pin_without_loading(BlockId block);
  /// Waits while a frame is sure to come free; otherwise throws CacheExhausted.
  Task<Buffer> allocate();

  bool is_loading(BlockId block) const { return loads_.contains(block); }
  /// False if the queue is full.
  bool prefetch(BlockId block);
  /// Ends prefetching for this epoch, and waits for the loads that are under way.
  Task<> close();

  /// For serving peers: the committed bytes if they are cached, and a wait for them to arrive.
  const std::byte* committed(BlockId block) const;
  Task<> arrival(BlockId block);
  /// Starts a load for a child in the tree of relays. False if the block is here or on its way, or
  /// could not be passed on, or there is no room.
  bool load_for_child(BlockId block);
  /// A peer's read counts as a use of the block, so the caches together hold what the job reads
  /// most.
  void keep_for_peers(BlockId block, const Buffer& image);

 private:
  struct Load {
    explicit Load(Loop& loop) : finished(loop) {}
    Signal finished;
    bool is_done = false;
    bool is_demanded = false;
    bool is_for_child = false;
    std::exception_ptr error;
    Pinned guard;  // Keeps the entry until those who waited for it have run.
  };

  std::shared_ptr<Load> start_load(BlockId block, bool is_demanded, Buffer frame);
  Task<> load(BlockId block, std::shared_ptr<Load> load, Buffer frame);
  Task<Buffer> assemble(BlockId block, Writer::Own own, Buffer frame);
  Task<> read_back(BlockId block, WorkerId holder, Buffer into);
  Cache::Entry& install(BlockId block, Buffer frame, Cache::Arrival arrival);
  bool is_visible(BlockId block) const;
  Task<> prefetch_for_ever();
  bool prefetches_fill_cache();

  Context& context_;
  Peers& peers_;
  Fetcher& fetcher_;
  Writer& writer_;
  Cache& cache_;
  BufferPool& overlays_;
  const size_t& scratch_frames_;
  Scope& scope_;
  absl::flat_hash_map<BlockId, std::shared_ptr<Load>> loads_;
  std::deque<BlockId> wishes_;
  Signal wished_;
  Signal load_ended_;
};

}  // namespace epocharray
