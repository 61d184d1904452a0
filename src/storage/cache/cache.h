// The block cache: frames, the index over them, pins and eviction. It does no I/O.
#pragma once

#include <atomic>
#include <functional>
#include <vector>

#include "base/ids.h"
#include "io/buffer_pool.h"
#include "io/off_loop.h"
#include "storage/cache/pin_table.h"
#include "storage/cache/replacement.h"
#include "storage/cache/set_index.h"

namespace epocharray {

/// A frame is either free, or *lent* (allocated, and being filled or used for something else), or
/// holds an entry. An entry is *visible* once all of its bytes are valid. Everything runs on the
/// loop, except `try_pin`, `is_visible`, `keep`, `evict_first` and `unpin`.
class Cache {
 public:
  /// Keeps a frame's memory in place until `unpin`, even if its entry is erased.
  struct Pin {
    std::byte* data = nullptr;
    std::atomic<uint32_t>* count = nullptr;
    explicit operator bool() const { return data != nullptr; }
  };

  struct Entry {
    BlockId block{};
    Buffer frame;
    /// It holds bytes that exist nowhere else, so it can't be evicted until `make_clean`.
    bool dirty = false;
    std::weak_ptr<OffLoopWork> reader;  ///< See `read_off_loop`.
  };

  struct Counters {
    uint64_t hits = 0;  ///< Successful calls of `try_pin`.
    uint64_t evictions = 0;
    uint64_t prefetches_evicted_unused = 0;
  };

  /// About what a frame costs beside its block, with 16 threads. It matters for small blocks.
  static constexpr size_t kBookkeepingBytesPerFrame = 448;

  Cache(Loop& loop, size_t frames, size_t block_bytes);

  /// The hit path, for any thread. It takes no lock, and writes no cache line that other threads
  /// write. It finds only visible entries, and may miss one that overflowed its set in the
  /// SetIndex.
  Pin try_pin(BlockId block);
  bool is_visible(BlockId block) const { return find_visible(block) != kNoFrame; }
  /// For a prefetch. Returns whether the block is visible, and if so counts a use like
  /// `note_reuse`.
  bool keep(BlockId block);
  /// Makes a visible block one of the next victims, unless it is used before.
  void evict_first(BlockId block) {
    if (const FrameIndex frame = find_visible(block); frame != kNoFrame)
      replacement_.note_spent(frame);
  }
  static void unpin(std::atomic<uint32_t>* count) { detail::unpin(count); }

  /// Entries stay at their address until they are erased or evicted. A lookup does not count as a
  /// use.
  Entry* find(BlockId block);
  /// Pins an entry, visible or not, and counts that as a use.
  Pin pin(Entry& entry);
  /// Counts a use without a pin. It does nothing for a prefetched entry that has not been used yet,
  /// which stays protected until its first real use.
  void note_reuse(const Entry& entry) { replacement_.note_reuse(frame_of(entry)); }
  /// For a block that is being loaded: keeps it in the cache for a while, since peers may be
  /// redirected here for it.
  void expect_reuse(BlockId block) { replacement_.expect_reuse(block); }
  /// Notes that reloading the block would cross the network, so that it is kept longer than others.
  void note_remote(const Entry& entry) { replacement_.note_remote(frame_of(entry)); }
  /// `test` says whether another cache of this machine has a block. Such a block is cheap to get
  /// back, and is evicted sooner. Null if there are no such caches.
  void know_duplicates(std::function<bool(BlockId)> test);
  bool is_pinned(const Entry& entry) const;
  bool any_pinned() const { return pins_.any_pinned(); }
  /// Counts the pins that are sure to end soon. Each end notifies `changed`.
  void begin_brief_pin() { ++brief_pins_; }
  void end_brief_pin() {
    --brief_pins_;
    notify();
  }
  bool has_brief_pins() const { return brief_pins_ > 0; }

  /// Lends a frame, evicting for it if need be. Empty if every frame is pinned, dirty or lent.
  /// Dropping the buffer frees the frame.
  /// With `keep_reused`, also empty rather than evict a block that is in regular use.
  Buffer try_allocate(bool keep_reused = false);
  /// Lends up to `count` frames whose memory is going to be released. They come from the end of
  /// the cache, so that the rest keeps its huge pages. This evicts no block that is in regular use.
  std::vector<Buffer> try_allocate_from_end(size_t count);
  /// Gives the memory of lent frames back to the system. For any thread.
  void release_memory(std::span<const Buffer> frames) { pool_.release_memory(frames); }
  /// Turns a lent frame into the entry of a block that has none. It is not yet visible.
  Entry& insert(BlockId block, Buffer frame, Arrival arrival);
  /// Shows the entry to `try_pin`, once all of its bytes are valid.
  void make_visible(Entry& entry);
  bool is_visible(const Entry& entry) const;
  void make_clean(Entry& entry);
  /// Notes that `work`, if it is not null, will read the entry's bytes outside the loop. If those
  /// bytes are about to change or be evicted first, the cache runs the work at once.
  static void read_off_loop(Entry& entry, const std::shared_ptr<OffLoopWork>& work);

  /// `watcher` is told of each entry before it is evicted or erased, and of each `before_write`.
  void watch_changes(std::function<void(BlockId)> watcher) { watcher_ = std::move(watcher); }
  /// Call it before changing the bytes of an entry: others may be reading them.
  void before_write(const Entry& entry) const;

  /// Erases the entry and lends its frame, which keeps its bytes. If the entry is pinned, this does
  /// nothing and returns an empty buffer.
  Buffer try_take(Entry& entry);
  /// If the entry is pinned, its frame is freed only once the last pin is gone.
  void erase(Entry& entry);
  void erase_if(const std::function<bool(const Entry&)>& condition);

  /// The blocks that have an entry, in no order.
  std::vector<BlockId> blocks() const;
  size_t frames() const { return pool_.count(); }
  /// Whether `address` lies in one of the frames. For any thread.
  bool contains(const void* address) const { return pool_.contains(address); }
  size_t lent_frames() const;
  /// How many entries arrived by prefetch and have not been used. A hit does not update this count,
  /// so it may be too high. Each call of `recount_unused_prefetches` rechecks a few hundred
  /// entries.
  size_t unused_prefetches() const { return replacement_.awaited(); }
  void recount_unused_prefetches() { replacement_.review_awaited(); }
  Counters counters() const;

  /// Notified when a lent frame comes back or becomes an entry, and by `notify`.
  Signal& changed() { return pool_.released(); }
  /// Notified by a task that needs a frame while all are pinned or lent. Those who have borrowed
  /// frames wait on it, and then give them back.
  Signal& exhausted() { return exhausted_; }
  void notify() { changed().notify_all(); }

 private:
  /// The tag of a frame that shows no block.
  static constexpr BlockId kHidden{~uint64_t{0}};

  FrameIndex find_visible(BlockId block) const {
    return index_.find_in_set(block, [&](FrameIndex frame) { return tags_[frame] == block; });
  }
  FrameIndex frame_of(const Entry& entry) const {
    return static_cast<FrameIndex>(&entry - entries_.data());
  }
  Replacement::Obstacle obstacle_of(FrameIndex frame) const;
  bool try_hide(FrameIndex frame);
  bool is_worth_keeping(FrameIndex frame) const;
  bool try_evict(FrameIndex frame);
  bool evict_one(bool keep_reused);
  Buffer remove(FrameIndex frame);

  // Both are indexed by frame. A tag is the block that `try_pin` may find in that frame. An entry
  // without a buffer is unused.
  std::vector<std::atomic<BlockId>> tags_;
  std::vector<Entry> entries_;
  BufferPool pool_;
  SetIndex index_;
  PinTable pins_;
  Replacement replacement_;
  size_t entry_count_ = 0;
  size_t brief_pins_ = 0;
  /// The frames of erased entries, which were pinned when last seen.
  std::vector<Buffer> erased_but_pinned_;
  Counters counters_;
  std::function<void(BlockId)> watcher_;
  Signal exhausted_;
};

inline Cache::Pin Cache::try_pin(BlockId block) {
  const FrameIndex frame = find_visible(block);
  if (frame == kNoFrame) [[unlikely]]
    return {};
  const PinTable::Stripe stripe = pins_.own_stripe();
  PinTable::Count& count = stripe.pin(frame);
  // The loop hides a frame before it looks for pins, and this thread pins before it rereads the
  // tag. So either the loop sees this pin, or this thread sees that the frame is hidden.
  if (tags_[frame] != block) [[unlikely]] {
    unpin(&count);
    return {};
  }
  stripe.count_hit();
  replacement_.note_use(frame);
  return {pool_.address_of(frame), &count};
}

}  // namespace epocharray
