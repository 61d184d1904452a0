#include "storage/cache/replacement.h"

#include <algorithm>
#include <bit>

namespace epocharray {
namespace {

constexpr size_t kMinArrivalsPerTick = 4;
/// How long an awaited block is spared.
constexpr Ticks kTimeout = 2 * kTicksPerCache;
constexpr size_t kMaxExpectedBlocks = 512;

constexpr size_t kMaxReviews = 256;
/// The cost of a miss that crosses the network, relative to one that this host's disks can serve.
constexpr float kRemoteMissCost = 8;
/// The same for a block that can be copied from another cache of this machine.
constexpr float kDuplicateMissCost = 1.0F / 3;
/// While a block lies unused, those caches are searched for it at this interval.
constexpr Ticks kTicksPerDuplicateTest = 8;

// The highest queue that a hit density can give, and the queues of protected blocks above it.
constexpr uint8_t kQueueOfCertainHits = 187;
constexpr uint8_t kQueueOfBusy = 188;
constexpr uint8_t kQueueOfPinned = 189;  ///< Frames that were pinned when last examined.
constexpr uint8_t kQueueOfExpected = 190;
constexpr uint8_t kQueueOfAwaited = 191;
constexpr uint8_t kQueueOfUnwanted = 0;  ///< Spent blocks, and prefetches that were never used.

/// A float's upper bits are its logarithm, here in eight steps for each doubling.
uint8_t queue_of_density(float density) {
  constexpr int kDroppedBits = 20;
  const auto steps_below_one =
      (std::bit_cast<int32_t>(1.0F) - std::bit_cast<int32_t>(density)) >> kDroppedBits;
  return static_cast<uint8_t>(
      std::clamp(kQueueOfCertainHits - steps_below_one, 1, +kQueueOfCertainHits));
}

}  // namespace

Replacement::Replacement(size_t frames)
    : marks_(frames),
      arrivals_per_tick_(std::max(kMinArrivalsPerTick, frames / kTicksPerCache)),
      residents_(frames),
      ghosts_(frames * kHorizon / kTicksPerCache),
      expected_(std::min(frames, kMaxExpectedBlocks)) {}

void Replacement::admit(FrameIndex frame, BlockId block, Arrival arrival) {
  advance_hand();
  Resident& resident = residents_[frame];
  resident.is_admitted = resident.is_busy = true;
  resident.is_remote = resident.is_duplicate = false;
  resident.is_expected = expected_.recall(block).has_value();
  resident.accesses = {.last_use = now_, .arrival = arrival};
  if (const std::optional<AccessHistory> accesses = ghosts_.recall(block)) {
    if (accesses->last_use != now_) hit_density_.count_use(*accesses, now_);
    resident.accesses = *accesses;
    resident.accesses.add_use(now_, arrival);
  }
  set_mark(frame, arrival == Arrival::prefetch ? Mark::awaited : Mark::none);
  if (arrival == Arrival::prefetch) awaited_.push_back(resident);
  offer(frame);
}

void Replacement::remove(FrameIndex frame, BlockId block) {
  collect_mark(frame);
  Resident& resident = residents_[frame];
  if (!is_unused_prefetch(frame)) ghosts_.remember(block, resident.accesses, now_);
  stop_awaiting(resident);
  dequeue(resident);
  resident.is_admitted = false;
}

void Replacement::advance_hand() {
  const size_t step = arrivals_in_tick_++;
  const size_t end = (step + 1) * residents_.size() / arrivals_per_tick_;
  for (size_t frame = step * residents_.size() / arrivals_per_tick_; frame < end; ++frame) {
    Resident& resident = residents_[frame];
    if (!resident.is_admitted) continue;
    review(resident);
    if ((now_ - resident.accesses.last_use) % kTicksPerDuplicateTest == kTicksPerDuplicateTest - 1)
      test_for_duplicate(resident);
    resident.is_busy = false;
    if (!is_unused_prefetch(frame_of(resident)))
      hit_density_.count_waiting(resident.accesses, now_ + 1, 1);
    if (!resident.queue_link.is_linked()) continue;
    if (const uint8_t queue = queue_for(resident); queue != resident.queue)
      enqueue(resident, queue);
  }
  ghosts_.count_waiting(hit_density_, now_ + 1, step, arrivals_per_tick_);
  if (arrivals_in_tick_ < arrivals_per_tick_) return;
  arrivals_in_tick_ = 0;
  ++now_;
  hit_density_.end_tick();
}

void Replacement::collect_mark(FrameIndex frame) {
  if (mark_of(frame) == Mark::spent) return stop_awaiting(residents_[frame]);
  if (mark_of(frame) != Mark::used) return;
  set_mark(frame, Mark::none);
  Resident& resident = residents_[frame];
  resident.is_busy = true;
  resident.is_duplicate = false;
  if (resident.is_awaited()) {
    stop_awaiting(resident);
    resident.accesses.last_use = now_;  // The prefetch has already been counted as this use.
  } else if (resident.accesses.last_use != now_) {
    hit_density_.count_use(resident.accesses, now_);
    resident.accesses.add_use(now_, Arrival::none);
  }
}

void Replacement::stop_awaiting(Resident& resident) {
  if (resident.is_awaited()) awaited_.erase(awaited_.iterator_to(resident));
}

void Replacement::test_for_duplicate(Resident& resident) {
  resident.is_duplicate = is_duplicate_ && is_duplicate_(frame_of(resident));
}

void Replacement::review(Resident& resident) {
  collect_mark(frame_of(resident));
  if (now_ - resident.accesses.last_use > kTimeout) stop_awaiting(resident);
}

void Replacement::review_awaited() {
  for (size_t left = std::min(awaited_.size(), kMaxReviews); left > 0; --left) {
    Resident& resident = awaited_.front();
    awaited_.splice(awaited_.end(), awaited_, awaited_.begin());
    review(resident);
  }
}

bool Replacement::is_in_use(FrameIndex frame) const {
  const Resident& resident = residents_[frame];
  const AccessHistory& accesses = resident.accesses;
  return resident.is_awaited() ||
         (accesses.interval < kHorizon && accesses.arrival != Arrival::overwrite &&
          (now_ - accesses.last_use) / 2 < accesses.interval);
}

uint8_t Replacement::queue_for(Resident& resident) {
  const FrameIndex frame = frame_of(resident);
  collect_mark(frame);
  const AccessHistory& accesses = resident.accesses;
  const Ticks age = now_ - accesses.last_use;
  if (age > kTicksPerCache || accesses.arrival == Arrival::none) resident.is_expected = false;
  if (resident.is_awaited()) return kQueueOfAwaited;
  if (is_unused_prefetch(frame)) return kQueueOfUnwanted;
  if (resident.is_expected) return kQueueOfExpected;
  if (mark_of(frame) == Mark::spent) return kQueueOfUnwanted;
  if (resident.is_busy) return kQueueOfBusy;
  // HitDensity is slow to credit blocks that all wait at the same time. So a block that is reused
  // regularly gets a minimum density, of half a hit per interval.
  const bool is_regular = accesses.reuses == AccessHistory::kOften &&
                          accesses.arrival == Arrival::none && is_in_use(frame);
  const float least = is_regular ? 0.5F / accesses.interval : 0;
  const float cost = resident.is_duplicate ? kDuplicateMissCost
                     : resident.is_remote  ? kRemoteMissCost
                                           : 1;
  return queue_of_density(cost * std::max(hit_density_.density(accesses, now_), least));
}

void Replacement::offer(FrameIndex frame) {
  enqueue(residents_[frame], queue_for(residents_[frame]));
}

void Replacement::enqueue(Resident& resident, uint8_t queue) {
  dequeue(resident);
  resident.queue = queue;
  // Among awaited blocks the latest prefetch is evicted first, since it will be needed last. In the
  // other queues the oldest frame goes first.
  auto& list = queues_[queue];
  list.insert(queue == kQueueOfAwaited ? list.begin() : list.end(), resident);
  queues_in_use_[queue / 64] |= uint64_t{1} << queue % 64;
}

void Replacement::dequeue(Resident& resident) {
  if (!resident.queue_link.is_linked()) return;
  auto& list = queues_[resident.queue];
  list.erase(list.iterator_to(resident));
  if (list.empty()) queues_in_use_[resident.queue / 64] &= ~(uint64_t{1} << resident.queue % 64);
}

/// The first queue from `queue` on that is not empty, or kQueues if there is none.
size_t Replacement::first_queue_from(size_t queue) const {
  for (; queue < kQueues; queue = (queue / 64 + 1) * 64) {
    const uint64_t in_use = queues_in_use_[queue / 64] >> queue % 64;
    if (in_use != 0) return queue + std::countr_zero(in_use);
  }
  return kQueues;
}

/// Each frame that can't be the victim leaves the front of the queue, so that the next call need
/// not examine it again.
FrameIndex Replacement::victim_in(size_t queue, ObstacleOf obstacle_of) {
  for (size_t left = queues_[queue].size(); left > 0; --left) {
    Resident& resident = queues_[queue].front();
    const FrameIndex frame = frame_of(resident);
    const Obstacle obstacle = obstacle_of(frame);
    if (obstacle == Obstacle::dirty) {
      dequeue(resident);
      continue;
    }
    // A pin counts as a use. Otherwise a block that was pinned for a long time would look long
    // unused when it is released.
    if (obstacle == Obstacle::pinned) note_use(frame);
    if (resident.is_duplicate) test_for_duplicate(resident);  // The other cache may have let go.
    const uint8_t present_queue = queue_for(resident);
    if (obstacle == Obstacle::none && present_queue <= queue) return frame;
    enqueue(resident,
            obstacle == Obstacle::pinned ? std::max(present_queue, kQueueOfPinned) : present_queue);
  }
  return kNoFrame;
}

FrameIndex Replacement::choose_victim(ObstacleOf obstacle_of) {
  for (size_t queue = first_queue_from(0); queue < kQueues; queue = first_queue_from(queue + 1)) {
    if (const FrameIndex victim = victim_in(queue, obstacle_of); victim != kNoFrame) return victim;
  }
  return kNoFrame;
}

}  // namespace epocharray
