#include "data/write/drafts.h"

namespace epocharray {
namespace {

/// How many lingering drafts go out each time that the cache is found full.
constexpr size_t kReliefFrames = 8;

}  // namespace

Drafts::Drafts(Loop& loop, Cache& cache, Options options)
    : cache_(cache), options_(std::move(options)), became_due_(loop) {}

bool Drafts::add(Cache::Entry& entry, Interval bytes) {
  Draft& draft = drafts_[entry.block];
  draft.block = entry.block;
  heap_bytes_ -= draft.unsent.heap_bytes();
  draft.unsent.add(bytes);
  heap_bytes_ += draft.unsent.heap_bytes();
  if (!std::exchange(entry.dirty, true)) ++dirty_frames_;
  if (!cache_.is_visible(entry) && is_whole(draft)) cache_.make_visible(entry);
  enqueue(draft);
  return is_whole(draft);
}

void Drafts::reconsider(ExtentId extent) {
  for (uint32_t position = 0; position < kExtentBlocks; ++position) {
    const auto found = drafts_.find(block_at(extent, position));
    if (found != drafts_.end()) enqueue(found->second);
  }
}

void Drafts::forget(BlockId block) {
  const auto found = drafts_.find(block);
  if (found == drafts_.end()) return;
  dequeue(found->second);
  if (!take_unsent(found->second).empty()) --dirty_frames_;
  if (!found->second.in_flight) drafts_.erase(found);
}

IntervalSet Drafts::unsent(BlockId block) const {
  const auto found = drafts_.find(block);
  return found == drafts_.end() ? IntervalSet() : found->second.unsent;
}

bool Drafts::is_in_flight(BlockId block) const {
  const auto found = drafts_.find(block);
  return found != drafts_.end() && found->second.in_flight;
}

/// Unfinished blocks leave some of the cache to the parts that this worker collects for others.
bool Drafts::is_overfull() const {
  const size_t most_frames =
      finished_.empty() ? cache_.frames() / 8 * 5 : options_.max_backlog_blocks;
  return heap_bytes_ > options_.max_heap_bytes || dirty_frames_ > most_frames;
}

bool Drafts::relieve() {
  frames_wanted_ = kReliefFrames;
  finished_.splice(finished_.end(), gathering_);
  became_due_.notify_all();
  return !finished_.empty() || !lingering_.empty() || flights_ > 0;
}

void Drafts::drain() {
  is_draining_ = true;
  became_due_.notify_all();
}

Drafts::Draft* Drafts::next_due() {
  if (!finished_.empty()) return &finished_.front();
  const bool is_pressed = is_draining_ || frames_wanted_ > 0 ||
                          dirty_frames_ > cache_.frames() / 2 ||
                          heap_bytes_ > options_.max_heap_bytes / 2;
  Queue& next = gathering_.empty() ? lingering_ : gathering_;
  return is_pressed && !next.empty() ? &next.front() : nullptr;
}

size_t Drafts::due_in_extent() const {
  size_t count = 0;
  for (const Draft& draft : finished_) {
    if (extent_of(draft.block) != extent_of(finished_.front().block)) break;
    ++count;
  }
  return count;
}

IntervalSet Drafts::begin_flight(Draft& draft) {
  EA_CHECK(!draft.in_flight && !draft.unsent.empty() && dirty_frames_ > 0);
  dequeue(draft);
  draft.in_flight = true;
  cache_.make_clean(*cache_.find(draft.block));
  --dirty_frames_;
  ++flights_;
  if (frames_wanted_ > 0) --frames_wanted_;
  return take_unsent(draft);
}

void Drafts::end_flight(Draft& draft) {
  EA_CHECK(draft.in_flight && flights_ > 0);
  --flights_;
  draft.in_flight = false;
  if (draft.unsent.empty()) {
    drafts_.erase(BlockId(draft.block));
  } else {
    enqueue(draft);
  }
}

void Drafts::enqueue(Draft& draft) {
  if (draft.in_flight) return;
  dequeue(draft);
  (is_whole(draft) && options_.is_finished(draft.block) ? gathering_ : lingering_).push_back(draft);
  // A burst ends with its extent, since the next one's blocks will probably go to other holders.
  if (gathering_.size() >= options_.burst_blocks ||
      position_in_extent(draft.block) == kExtentBlocks - 1) {
    finished_.splice(finished_.end(), gathering_);
  }
  if (next_due() != nullptr) became_due_.notify_all();
}

/// A miss may be waiting for the frame of a finished draft. If the last of those is taken back, no
/// flush is coming to wake it.
void Drafts::dequeue(Draft& draft) {
  const bool was_behind = is_behind();
  draft.unlink();
  if (was_behind && !is_behind()) cache_.notify();
}

IntervalSet Drafts::take_unsent(Draft& draft) {
  heap_bytes_ -= draft.unsent.heap_bytes();
  IntervalSet taken;
  std::swap(taken, draft.unsent);
  return taken;
}

}  // namespace epocharray
