// The cache's policy: which block goes next.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <boost/intrusive/list.hpp>
#include <vector>

#include "cache/frame.h"
#include "cache/history.h"

namespace epocharray {

/// Chooses which block to evict: the one with the worst Prospects. A use only sets a mark on its
/// frame. At the end of each tick the marks are collected, and the worst blocks are listed as the
/// *candidates* for the next. Three kinds of block are evicted only as a last resort, for a while:
/// those in use right now, those that peers may be sent for, and the *awaited* ones, which were
/// prefetched and have not been used.
///
/// Everything runs on the loop, except `note_use` and `note_reuse`.
class Replacement {
 public:
  using CanEvict = absl::FunctionRef<bool(FrameIndex)>;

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
  void remove(FrameIndex frame, BlockId block);
  /// For a frame that could not be evicted, and now can. Otherwise it waits for the next tick.
  void offer(FrameIndex frame);
  /// kNoFrame only if `can_evict` refused every admitted frame. The victim stays until `remove`.
  FrameIndex choose_victim(CanEvict can_evict);

  bool is_unused_prefetch(FrameIndex frame) const { return mark_of(frame) == Mark::awaited; }
  /// Whether the block is awaited, or has been read again and is not yet long overdue.
  bool is_in_use(FrameIndex frame) const;
  size_t awaited() const { return awaited_.size(); }
  /// Stops awaiting the blocks that have been used, or that nobody seems to want after all.
  void review_awaited();

 private:
  /// Threads race on a mark, and may lose each other's updates. It is only a hint.
  enum class Mark : uint8_t { none, used, awaited };

  struct Resident : boost::intrusive::list_base_hook<> {  // Linked while it is awaited.
    Past past;
    bool is_admitted = false;
    bool is_expected = false;
  };
  struct Candidate {
    float worth = 0;
    Ticks age = 0;
    FrameIndex frame = kNoFrame;

    bool is_better_than(const Candidate& other) const {
      return worth != other.worth ? worth > other.worth : age < other.age;
    }
  };

  Mark mark_of(FrameIndex frame) const { return marks_[frame].load(std::memory_order_relaxed); }
  void set_mark(FrameIndex frame, Mark mark) {
    marks_[frame].store(mark, std::memory_order_relaxed);
  }
  void end_tick();
  void collect_mark(FrameIndex frame);
  void stop_awaiting(Resident& resident);
  Candidate appraise(FrameIndex frame);
  void list_candidates(CanEvict can_evict);
  FrameIndex worst_candidate(CanEvict can_evict);

  std::vector<std::atomic<Mark>> marks_;

  // What follows changes with every miss, and is kept off the line above.
  alignas(kCacheLineBytes) const size_t arrivals_per_tick_;
  size_t arrivals_ = 0;
  Ticks now_ = 0;
  std::vector<Resident> residents_;
  boost::intrusive::list<Resident> awaited_;
  History history_;
  History expected_;
  Prospects prospects_;
  /// A heap with the worst on top, which may name frames that have changed since.
  std::vector<Candidate> candidates_;
  /// Blocks that are worth more were left off that list. Negative while there is no list.
  float cutoff_ = -1;
};

}  // namespace epocharray
