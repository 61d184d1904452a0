#include "data/write/dirty_blocks.h"

namespace epocharray {
namespace {

/// How many deferred dirty blocks go out each time that the cache is found full.
constexpr size_t kReliefFrames = 8;

}  // namespace

DirtyBlocks::DirtyBlocks(Loop& loop, Cache& cache, Options options)
    : cache_(cache), options_(std::move(options)), became_due_(loop) {}

bool DirtyBlocks::add(Cache::Entry& entry, Interval bytes) {
  DirtyBlock& dirty = dirty_blocks_[entry.block];
  dirty.block = entry.block;
  heap_bytes_ -= dirty.unsent.heap_bytes();
  dirty.unsent.add(bytes);
  heap_bytes_ += dirty.unsent.heap_bytes();
  if (!std::exchange(entry.dirty, true)) ++dirty_frames_;
  if (!cache_.is_visible(entry) && is_whole(dirty)) cache_.make_visible(entry);
  enqueue(dirty);
  return is_whole(dirty);
}

void DirtyBlocks::reconsider(ExtentId extent) {
  for (uint32_t position = 0; position < kExtentBlocks; ++position) {
    const auto found = dirty_blocks_.find(block_at(extent, position));
    if (found != dirty_blocks_.end()) enqueue(found->second);
  }
}

void DirtyBlocks::forget(BlockId block) {
  const auto found = dirty_blocks_.find(block);
  if (found == dirty_blocks_.end()) return;
  dequeue(found->second);
  if (!take_unsent(found->second).empty()) --dirty_frames_;
  if (!found->second.in_flight) dirty_blocks_.erase(found);
}

IntervalSet DirtyBlocks::unsent(BlockId block) const {
  const auto found = dirty_blocks_.find(block);
  return found == dirty_blocks_.end() ? IntervalSet() : found->second.unsent;
}

bool DirtyBlocks::is_in_flight(BlockId block) const {
  const auto found = dirty_blocks_.find(block);
  return found != dirty_blocks_.end() && found->second.in_flight;
}

/// Unfinished blocks may take only five eighths of the cache. That leaves frames for the PartLog,
/// in which this worker collects other workers' parts.
bool DirtyBlocks::is_overfull() const {
  const bool has_too_many_frames = is_behind()
                                       ? dirty_frames_ > options_.max_backlog_blocks
                                       : dirty_frames_ - held_blocks_ > cache_.frames() / 8 * 5;
  return heap_bytes_ > options_.max_heap_bytes || has_too_many_frames ||
         backlog_ > std::min(most_in_backlog_, options_.max_backlog_blocks);
}

bool DirtyBlocks::relieve() {
  frames_wanted_ = kReliefFrames;
  finished_.splice(finished_.end(), batching_);
  became_due_.notify_all();
  return !finished_.empty() || !deferred_.empty() || flights_ > 0;
}

void DirtyBlocks::drain() {
  is_draining_ = true;
  became_due_.notify_all();
}

const DirtyBlocks::Queue& DirtyBlocks::first_queue() const {
  return reopened_.empty() ? finished_ : held_back_.at(*reopened_.begin()).queue;
}

DirtyBlocks::DirtyBlock* DirtyBlocks::next_due() {
  if (!reopened_.empty()) return &held_back_.at(*reopened_.begin()).queue.front();
  if (!finished_.empty()) return &finished_.front();
  const bool is_pressed = is_draining_ || frames_wanted_ > 0 ||
                          dirty_frames_ - held_blocks_ > cache_.frames() / 2 ||
                          heap_bytes_ > options_.max_heap_bytes / 2;
  Queue& next = batching_.empty() ? deferred_ : batching_;
  return is_pressed && !next.empty() ? &next.front() : nullptr;
}

size_t DirtyBlocks::due_in_extent() const {
  size_t count = 0;
  const Queue& due = first_queue();
  for (const DirtyBlock& dirty : due) {
    if (extent_of(dirty.block) != extent_of(due.front().block)) break;
    ++count;
  }
  return count;
}

IntervalSet DirtyBlocks::begin_flight(DirtyBlock& dirty) {
  EA_CHECK(!dirty.in_flight && !dirty.unsent.empty() && dirty_frames_ > 0);
  dequeue(dirty);
  dirty.in_flight = true;
  cache_.make_clean(*cache_.find(dirty.block));
  --dirty_frames_;
  ++flights_;
  if (frames_wanted_ > 0) --frames_wanted_;
  return take_unsent(dirty);
}

void DirtyBlocks::end_flight(DirtyBlock& dirty) {
  EA_CHECK(dirty.in_flight && flights_ > 0);
  --flights_;
  dirty.in_flight = false;
  if (dirty.unsent.empty()) {
    dirty_blocks_.erase(BlockId(dirty.block));
  } else {
    enqueue(dirty);
  }
}

void DirtyBlocks::hold_back(DirtyBlock& dirty, WorkerId replica) {
  EA_CHECK(!dirty.in_flight && is_whole(dirty));
  reopened_.erase(replica);
  if (dirty.held_for == replica) return;
  dequeue(dirty);
  HeldBack& held = held_back_[replica];
  held.queue.push_back(dirty);
  dirty.held_for = replica;
  dirty.is_in_backlog = true;
  ++held.blocks;
  ++held_blocks_;
  ++backlog_;
  if (held.is_stalled) ++stalled_blocks_;
  if (frames_wanted_ > 0) --frames_wanted_;
}

void DirtyBlocks::reopen(WorkerId replica) {
  const auto held = held_back_.find(replica);
  if (held == held_back_.end()) return;
  if (std::exchange(held->second.is_stalled, false)) stalled_blocks_ -= held->second.blocks;
  reopened_.insert(replica);
  became_due_.notify_all();
}

void DirtyBlocks::note_stalled(WorkerId replica) {
  if (!is_closed(replica)) return;
  HeldBack& held = held_back_.at(replica);
  if (!std::exchange(held.is_stalled, true)) stalled_blocks_ += held.blocks;
  if (!is_behind()) cache_.notify();
}

std::set<ExtentId> DirtyBlocks::extents_held_for(WorkerId replica) const {
  std::set<ExtentId> extents;
  if (const auto held = held_back_.find(replica); held != held_back_.end()) {
    for (const DirtyBlock& dirty : held->second.queue) extents.insert(extent_of(dirty.block));
  }
  return extents;
}

bool DirtyBlocks::has_block_of(ExtentId extent) const {
  for (uint32_t position = 0; position < kExtentBlocks; ++position) {
    if (dirty_blocks_.contains(block_at(extent, position))) return true;
  }
  return false;
}

void DirtyBlocks::release(ExtentId extent) {
  for (uint32_t position = 0; position < kExtentBlocks; ++position) {
    const auto found = dirty_blocks_.find(block_at(extent, position));
    if (found == dirty_blocks_.end() || found->second.held_for == WorkerId::none) continue;
    DirtyBlock& dirty = found->second;
    dequeue(dirty);
    finished_.push_back(dirty);
    dirty.is_in_backlog = true;
    ++backlog_;
  }
  became_due_.notify_all();
}

DirtyBlocks::DirtyBlock& DirtyBlocks::begin_copy(BlockId block) {
  DirtyBlock& dirty = dirty_blocks_[block];
  EA_CHECK(!dirty.in_flight);
  dirty.block = block;
  dequeue(dirty);
  dirty.in_flight = true;
  ++flights_;
  return dirty;
}

void DirtyBlocks::enqueue(DirtyBlock& dirty) {
  if (dirty.in_flight) return;
  dequeue(dirty);
  dirty.is_in_backlog = is_whole(dirty) && options_.is_finished(dirty.block);
  (dirty.is_in_backlog ? batching_ : deferred_).push_back(dirty);
  if (dirty.is_in_backlog) ++backlog_;
  // A burst ends with its extent, since the next one's blocks will probably go to other replicas.
  if (batching_.size() >= options_.burst_blocks ||
      position_in_extent(dirty.block) == kExtentBlocks - 1) {
    finished_.splice(finished_.end(), batching_);
  }
  if (next_due() != nullptr) became_due_.notify_all();
}

/// A miss may be waiting for the frame of a finished block. If the last finished block leaves its
/// queue without a flush, no flush will wake that miss, so it is woken here.
void DirtyBlocks::dequeue(DirtyBlock& dirty) {
  const bool was_behind = is_behind();
  dirty.unlink();
  if (std::exchange(dirty.is_in_backlog, false)) --backlog_;
  if (const WorkerId replica = std::exchange(dirty.held_for, WorkerId::none);
      replica != WorkerId::none) {
    HeldBack& held = held_back_.at(replica);
    --held_blocks_;
    if (held.is_stalled) --stalled_blocks_;
    if (--held.blocks == 0) {
      held_back_.erase(replica);
      reopened_.erase(replica);
    }
  }
  if (was_behind && !is_behind()) cache_.notify();
}

IntervalSet DirtyBlocks::take_unsent(DirtyBlock& dirty) {
  heap_bytes_ -= dirty.unsent.heap_bytes();
  IntervalSet taken;
  std::swap(taken, dirty.unsent);
  return taken;
}

}  // namespace epocharray
