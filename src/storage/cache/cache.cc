#include "storage/cache/cache.h"

namespace epocharray {

Cache::Cache(Loop& loop, size_t frames, size_t block_bytes)
    : tags_(frames),
      entries_(frames),
      pool_(loop, frames, block_bytes),
      index_(frames),
      pins_(frames),
      replacement_(frames),
      exhausted_(loop) {
  for (std::atomic<BlockId>& tag : tags_) tag.store(kHidden, std::memory_order_relaxed);
}

Cache::Entry* Cache::find(BlockId block) {
  const FrameIndex frame =
      index_.find(block, [&](FrameIndex candidate) { return entries_[candidate].block == block; });
  return frame == kNoFrame ? nullptr : &entries_[frame];
}

Cache::Pin Cache::pin(Entry& entry) {
  const FrameIndex frame = frame_of(entry);
  replacement_.note_use(frame);
  return {pool_.address_of(frame), &pins_.own_stripe().pin(frame)};
}

bool Cache::keep(BlockId block) {
  const FrameIndex frame = find_visible(block);
  if (frame != kNoFrame) replacement_.note_reuse(frame);
  return frame != kNoFrame;
}

void Cache::know_duplicates(std::function<bool(BlockId)> test) {
  if (!test) return replacement_.know_duplicates(nullptr);
  replacement_.know_duplicates(
      [this, test = std::move(test)](FrameIndex frame) { return test(entries_[frame].block); });
}

bool Cache::is_pinned(const Entry& entry) const { return pins_.is_pinned(frame_of(entry)); }

Buffer Cache::try_allocate(bool keep_reused) {
  if (pool_.available() == 0) {
    std::erase_if(erased_but_pinned_,
                  [&](const Buffer& frame) { return !pins_.is_pinned(pool_.index_of(frame)); });
  }
  // An eviction frees nothing yet if a disk or socket operation shares the entry's buffer.
  while (pool_.available() == 0 && evict_one(keep_reused)) continue;
  return pool_.try_acquire();
}

std::vector<Buffer> Cache::try_allocate_from_end(size_t count) {
  const auto try_vacate = [this](FrameIndex frame) {
    return entries_[frame].frame && obstacle_of(frame) == Replacement::Obstacle::none &&
           !is_worth_keeping(frame) && try_evict(frame);
  };
  const std::vector<bool> is_free = pool_.which_are_free();
  size_t first = frames();
  while (count > 0 && first > 0) {
    --first;
    if (is_free[first] || try_vacate(first)) --count;
  }
  return pool_.try_acquire_from(first);
}

Replacement::Obstacle Cache::obstacle_of(FrameIndex frame) const {
  using enum Replacement::Obstacle;
  return entries_[frame].dirty ? dirty : pins_.is_pinned(frame) ? pinned : none;
}

/// Hides the frame from `try_pin`. If the frame is pinned, this undoes that and returns false.
bool Cache::try_hide(FrameIndex frame) {
  const BlockId tag = tags_[frame].exchange(kHidden);
  if (!pins_.is_pinned(frame)) return true;
  tags_[frame] = tag;
  return false;
}

/// That includes a block that is waiting to be compressed: evicting it would make the loop do the
/// compression itself.
bool Cache::is_worth_keeping(FrameIndex frame) const {
  return replacement_.is_in_use(frame) || !entries_[frame].reader.expired();
}

bool Cache::try_evict(FrameIndex frame) {
  if (!try_hide(frame)) return false;
  ++counters_.evictions;
  if (replacement_.is_unused_prefetch(frame)) ++counters_.prefetches_evicted_unused;
  remove(frame);
  return true;
}

bool Cache::evict_one(bool keep_reused) {
  while (true) {
    const FrameIndex victim =
        replacement_.choose_victim([this](FrameIndex frame) { return obstacle_of(frame); });
    if (victim == kNoFrame) return false;
    if (keep_reused && is_worth_keeping(victim)) return false;
    if (try_evict(victim)) return true;  // Otherwise a reader has just pinned it.
  }
}

Cache::Entry& Cache::insert(BlockId block, Buffer frame, Arrival arrival) {
  const size_t index = pool_.index_of(frame);
  EA_CHECK(index < entries_.size() && !entries_[index].frame && !find(block));
  entries_[index] = {.block = block, .frame = std::move(frame)};
  ++entry_count_;
  index_.insert(block, index);
  replacement_.admit(index, block, arrival);
  notify();
  return entries_[index];
}

void Cache::make_visible(Entry& entry) {
  tags_[frame_of(entry)].store(entry.block, std::memory_order_release);
}

bool Cache::is_visible(const Entry& entry) const { return tags_[frame_of(entry)] != kHidden; }

void Cache::make_clean(Entry& entry) {
  entry.dirty = false;
  replacement_.offer(frame_of(entry));
  notify();
}

void Cache::read_off_loop(Entry& entry, const std::shared_ptr<OffLoopWork>& work) {
  // An entry remembers only one reader. If an earlier reader's work is still pending, it is run
  // now.
  if (!work) return;
  if (const auto earlier = std::exchange(entry.reader, work).lock()) earlier->run();
}

void Cache::before_write(const Entry& entry) const {
  if (const auto work = entry.reader.lock()) work->run();
  if (watcher_) watcher_(entry.block);
}

Buffer Cache::remove(FrameIndex frame) {
  before_write(entries_[frame]);
  Entry entry = std::exchange(entries_[frame], {});
  --entry_count_;
  index_.erase(entry.block, frame);
  replacement_.remove(frame, entry.block);
  return std::move(entry.frame);
}

Buffer Cache::try_take(Entry& entry) {
  return try_hide(frame_of(entry)) ? remove(frame_of(entry)) : Buffer();
}

void Cache::erase(Entry& entry) {
  const FrameIndex frame = frame_of(entry);
  tags_[frame] = kHidden;
  Buffer buffer = remove(frame);
  if (pins_.is_pinned(frame)) erased_but_pinned_.push_back(std::move(buffer));
}

void Cache::erase_if(const std::function<bool(const Entry&)>& condition) {
  for (Entry& entry : entries_) {
    if (entry.frame && condition(entry)) erase(entry);
  }
}

std::vector<BlockId> Cache::blocks() const {
  std::vector<BlockId> blocks;
  for (const Entry& entry : entries_) {
    if (entry.frame) blocks.push_back(entry.block);
  }
  return blocks;
}

size_t Cache::lent_frames() const {
  return frames() - pool_.available() - entry_count_ - erased_but_pinned_.size();
}

Cache::Counters Cache::counters() const {
  Counters counters = counters_;
  counters.hits = pins_.hits();
  return counters;
}

}  // namespace epocharray
