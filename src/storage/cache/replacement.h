// The cache's replacement policy: which block is evicted next.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <boost/intrusive/list.hpp>
#include <functional>
#include <vector>

#include "storage/cache/frame.h"
#include "storage/cache/hit_density.h"

namespace epocharray {

/// Chooses the block with the lowest hit density as the victim. A use only sets a mark on its
/// frame. With each arrival of a block, a clock hand moves on by a few frames, so that it passes
/// every frame once per tick. The hand collects each frame's mark, and moves the frame to the queue
/// for its hit density. The victim is the first frame in the lowest queue, so no call takes time in
/// proportion to the size of the cache.
///
/// Three kinds of block are protected for a while, and are evicted only as a last resort: blocks
/// that were just used, blocks for which peers may be redirected here, and *awaited* blocks, which
/// were prefetched and have not been used yet.
///
/// Everything runs on the loop, except `note_use`, `note_reuse` and `note_spent`.
class Replacement {
 public:
  enum class Obstacle {
    none,
    pinned,  ///< The frame is looked at again later.
    dirty,   ///< The frame is left alone until `offer`.
  };
  using ObstacleOf = absl::FunctionRef<Obstacle(FrameIndex)>;

  explicit Replacement(size_t frames);

  /// These two write to a frame's mark about once per tick at most, so hits seldom share a cache
  /// line. `note_reuse` leaves an awaited block awaited.
  void note_use(FrameIndex frame) {
    if (mark_of(frame) != Mark::used) [[unlikely]]
      set_mark(frame, Mark::used);
  }
  void note_reuse(FrameIndex frame) {
    const Mark mark = mark_of(frame);
    if (mark == Mark::none || mark == Mark::spent) set_mark(frame, Mark::used);
  }
  /// The program is done with the block. The clock hand will move it to the lowest queue.
  void note_spent(FrameIndex frame) { set_mark(frame, Mark::spent); }

  /// Notes that peers may be redirected here for a block that is about to be admitted.
  void expect_reuse(BlockId block) { expected_.remember(block, {.last_use = now_}, now_); }
  void admit(FrameIndex frame, BlockId block, Arrival arrival);
  /// Notes that reloading this admitted block would cross the network.
  void note_remote(FrameIndex frame) { residents_[frame].is_remote = true; }
  /// `test` says whether another cache of this machine has a frame's block. It may be null.
  void know_duplicates(std::function<bool(FrameIndex)> test) { is_duplicate_ = std::move(test); }
  void remove(FrameIndex frame, BlockId block);
  /// For a frame that was dirty, and no longer is.
  void offer(FrameIndex frame);
  /// kNoFrame only if every admitted frame has an obstacle. The victim stays until `remove`.
  FrameIndex choose_victim(ObstacleOf obstacle_of);

  bool is_unused_prefetch(FrameIndex frame) const { return mark_of(frame) == Mark::awaited; }
  /// Whether the block is awaited, or has been read again and is not yet long overdue.
  bool is_in_use(FrameIndex frame) const;
  size_t awaited() const { return awaited_.size(); }
  /// Stops awaiting the blocks that have been used, or that have stayed unused for too long. Each
  /// call looks at the next few hundred.
  void review_awaited();

 private:
  /// Threads race on a mark, and may lose each other's updates. It is only a hint.
  enum class Mark : uint8_t { none, used, awaited, spent };

  /// Queues are numbered from the lowest hit density up. Adjacent queues differ by 7 to 12%.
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
    bool is_duplicate = false;  ///< When that was last tested.
    bool is_busy = false;  ///< It has arrived or been used since the clock hand last passed it.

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
  void test_for_duplicate(Resident& resident);
  uint8_t queue_for(Resident& resident);
  void enqueue(Resident& resident, uint8_t queue);
  void dequeue(Resident& resident);
  size_t first_queue_from(size_t queue) const;
  FrameIndex victim_in(size_t queue, ObstacleOf obstacle_of);

  std::vector<std::atomic<Mark>> marks_;

  // The members below change with every miss, so they are kept off the cache line of `marks_`,
  // which every hit reads.
  alignas(kCacheLineBytes) const size_t arrivals_per_tick_;
  size_t arrivals_in_tick_ = 0;
  Ticks now_ = 0;
  std::vector<Resident> residents_;
  List<&Resident::awaited_link> awaited_;
  GhostList ghosts_;
  GhostList expected_;
  HitDensity hit_density_;
  std::function<bool(FrameIndex)> is_duplicate_;
  std::array<List<&Resident::queue_link>, kQueues> queues_;
  std::array<uint64_t, kQueues / 64> queues_in_use_{};  ///< A bit for each that is not empty.
};

}  // namespace epocharray
