// The cache's policy: which block goes next.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <boost/intrusive/list.hpp>
#include <vector>

#include "storage/cache/frame.h"
#include "storage/cache/hit_density.h"

namespace epocharray {

/// Chooses which block to evict: the one with the worst HitDensity. A use only sets a mark on its
/// frame. With each arrival a hand moves on by a few frames, so that it passes every frame once in
/// a tick. It collects the frame's mark, and puts the frame in the queue for blocks of its worth.
/// The victim is the first in the lowest queue, so no call takes time in proportion to the cache.
///
/// Three kinds of block are evicted only as a last resort, for a while: those in use right now,
/// those that peers may be sent for, and the *awaited* ones, which were prefetched and have not
/// been used.
///
/// Everything runs on the loop, except `note_use` and `note_reuse`.
class Replacement {
 public:
  enum class Obstacle {
    none,
    pinned,  ///< The frame is looked at again later.
    dirty,   ///< The frame is left alone until `offer`.
  };
  using ObstacleOf = absl::FunctionRef<Obstacle(FrameIndex)>;

  explicit Replacement(size_t frames);

  /// They write once a tick at most. `note_reuse` leaves an awaited block awaited.
  void note_use(FrameIndex frame) {
    if (mark_of(frame) != Mark::used) [[unlikely]]
      set_mark(frame, Mark::used);
  }
  void note_reuse(FrameIndex frame) {
    if (mark_of(frame) == Mark::none) set_mark(frame, Mark::used);
  }

  /// Of a block that is about to be admitted: peers may be sent here for it.
  void expect_reuse(BlockId block) { expected_.remember(block, {.last_use = now_}, now_); }
  void admit(FrameIndex frame, BlockId block, Arrival arrival);
  /// Of an admitted block: it could only be had again over the network.
  void note_remote(FrameIndex frame) { residents_[frame].is_remote = true; }
  void remove(FrameIndex frame, BlockId block);
  /// For a frame that was dirty, and no longer is.
  void offer(FrameIndex frame);
  /// kNoFrame only if every admitted frame has an obstacle. The victim stays until `remove`.
  FrameIndex choose_victim(ObstacleOf obstacle_of);

  bool is_unused_prefetch(FrameIndex frame) const { return mark_of(frame) == Mark::awaited; }
  /// Whether the block is awaited, or has been read again and is not yet long overdue.
  bool is_in_use(FrameIndex frame) const;
  size_t awaited() const { return awaited_.size(); }
  /// Stops awaiting the blocks that have been used, or that nobody seems to want after all. Each
  /// call looks at the next few hundred.
  void review_awaited();

 private:
  /// Threads race on a mark, and may lose each other's updates. It is only a hint.
  enum class Mark : uint8_t { none, used, awaited };

  /// Queues are numbered from the least worth up. Neighbours differ in worth by 7 to 12%.
  static constexpr size_t kQueues = 192;
  using Link = boost::intrusive::list_member_hook<>;
  struct Resident {
    Link awaited_link;
    Link queue_link;  ///< Unlinked while the frame is known to be dirty.
    AccessHistory accesses;
    uint8_t queue = 0;
    bool is_admitted = false;
    bool is_expected = false;
    bool is_remote = false;
    bool is_busy = false;  ///< It has arrived or been used since the hand last passed it.

    bool is_awaited() const { return awaited_link.is_linked(); }
  };
  template <Link Resident::*link>
  using List =
      boost::intrusive::list<Resident, boost::intrusive::member_hook<Resident, Link, link>>;

  Mark mark_of(FrameIndex frame) const { return marks_[frame].load(std::memory_order_relaxed); }
  void set_mark(FrameIndex frame, Mark mark) {
    marks_[frame].store(mark, std::memory_order_relaxed);
  }
  FrameIndex frame_of(const Resident& resident) const {
    return static_cast<FrameIndex>(&resident - residents_.data());
  }
  void advance_hand();
  void collect_mark(FrameIndex frame);
  void review(Resident& resident);
  void stop_awaiting(Resident& resident);
  uint8_t queue_for(Resident& resident);
  void enqueue(Resident& resident, uint8_t queue);
  void dequeue(Resident& resident);
  size_t first_queue_from(size_t queue) const;
  FrameIndex victim_in(size_t queue, ObstacleOf obstacle_of);

  std::vector<std::atomic<Mark>> marks_;

  // What follows changes with every miss, and is kept off the line above.
  alignas(kCacheLineBytes) const size_t arrivals_per_tick_;
  size_t arrivals_in_tick_ = 0;
  Ticks now_ = 0;
  std::vector<Resident> residents_;
  List<&Resident::awaited_link> awaited_;
  GhostList ghosts_;
  GhostList expected_;
  HitDensity hit_density_;
  std::array<List<&Resident::queue_link>, kQueues> queues_;
  std::array<uint64_t, kQueues / 64> queues_in_use_{};  ///< A bit for each that is not empty.
};

}  // namespace epocharray
