// Hands out the slots of the blocks file, and takes and returns the disk space beneath them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

#include "storage/store/block_table.h"
#include "storage/store/quota.h"
#include "storage/store/watched_disk.h"

namespace epocharray::store {

/// Decides at each commit how many free pages keep their disk space. Space that recent epochs
/// took again after it was freed will probably be taken once more, so it stays. Space that was
/// freed for the first time, as by a drop, goes back at once.
class SparePolicy {
 public:
  /// All in pages.
  struct Commit {
    uint64_t written = 0;
    uint64_t freed = 0;
    uint64_t live = 0;   ///< Afterwards.
    uint64_t spare = 0;  ///< Afterwards.
  };

  /// `slack` is a number of pages that is not worth the system calls.
  uint64_t pages_to_release(const Commit& commit, uint64_t slack) {
    // What would be spare now, had the recent commits released nothing.
    uint64_t once_spare = spare_before_;
    for (const Past& past : recent_) once_spare += past.released;
    Past& now = recent_[commits_++ % recent_.size()];
    now.reused = std::min(commit.written, std::max(commit.freed, once_spare));
    now.peak = commit.live + commit.freed;

    const uint64_t up_to_peak = std::max(certain_peak(), commit.live) - commit.live;
    const uint64_t keep = std::min({typical(&Past::reused), up_to_peak, commit.live});
    const bool is_worth_it = commit.spare > keep + std::max(slack, commit.live / 256);
    now.released = is_worth_it ? commit.spare - keep : 0;
    spare_before_ = commit.spare - now.released;
    return now.released;
  }

 private:
  struct Past {
    uint64_t reused = 0;
    uint64_t released = 0;
    uint64_t peak = 0;  ///< What was in slots just before the commit.
  };

  /// The figure's median over the recent epochs, each weighted by the space that it reused. So
  /// small epochs between large ones don't count, and neither does an occasional peak: each worker
  /// has its own at another time, and keeping them all would let the disks creep up together.
  uint64_t typical(uint64_t Past::*figure) const {
    auto sorted = recent_;
    std::ranges::sort(sorted, {}, figure);
    uint64_t total = 0;
    for (const Past& past : sorted) total += past.reused;
    uint64_t smaller = 0;
    for (const Past& past : sorted) {
      smaller += past.reused;
      if (smaller > total / 2) return past.*figure;
    }
    return 0;
  }

  /// The lowest of the peaks that are about the typical one. Workers share the data a little
  /// differently in each epoch, so the sum of their typical peaks is more than any epoch needs.
  uint64_t certain_peak() const {
    const uint64_t usual = typical(&Past::peak);
    uint64_t lowest = usual;
    for (const Past& past : recent_) {
      if (past.peak >= usual - usual / 16) lowest = std::min(lowest, past.peak);
    }
    return lowest;
  }

  std::array<Past, 16> recent_{};
  uint64_t commits_ = 0;
  uint64_t spare_before_ = 0;
};

/// A page goes round: hole (no space on the disk), spare, part of a slot, and spare again. On its
/// way back it may have to wait twice: *retired*, while the durable manifest still names it, and
/// *pinned*, while the disk is reading or writing it. Nothing here costs time in proportion to the
/// file.
///
/// Slots differ in length, so spare pages can lie in gaps that no new image fits. Those count as
/// spare like any others, and are given back to the file system before a write is refused.
class SlotPool {
 public:
  /// `record_soon` is called when retired slots are wanted.
  SlotPool(Loop& loop, WatchedDisk& disk, Quota& quota, std::function<void()> record_soon);

  /// Starts afresh, with every page of the file spare but those that are then marked as taken.
  /// Needs `quiet`.
  void reset(uint32_t block_bytes, uint64_t file_bytes);
  void mark_taken(Slot slot);

  /// For an image of so many bytes: the start of the shortest spare run that fits. Waits for
  /// those that are on their way back before it takes more space.
  Task<Slot> take(uint32_t bytes);
  /// For a slot that no durable record names.
  void free(Slot slot);
  /// For a slot that one may name.
  void retire(Slot slot);
  size_t retired_count() const { return retired_.size(); }
  uint64_t retired_pages() const { return retired_pages_; }
  /// The durable manifest no longer names any of them.
  void free_retired();

  /// Keeps the slot from being reused until the result has been called.
  [[nodiscard]] std::function<void()> pin(Slot slot);

  /// Those that have space on the disk and are in no slot, or in one that is on its way back.
  uint64_t spare_pages() const { return spare_.pages() + retired_pages_ + freed_but_pinned_pages_; }
  /// Call it after the commit has retired its slots. Gives back the space that seems not needed.
  void after_commit(uint64_t written_pages, uint64_t freed_pages);
  /// At least so much, if there is that much; at once, and durably.
  Task<> release_spare(uint64_t bytes);
  /// Gives back at once what the last commit left to be given back.
  Task<> finish_releasing();
  /// Waits until no request of the pool's, or on a pinned slot, is under way.
  Task<> quiet();
  void wake_waiters() { changed_.notify_all(); }

 private:
  struct Pin {
    uint32_t requests = 0;
    bool freed = false;
  };

  void unpin(Slot slot);
  uint64_t allocated_pages() const { return quota_.slot_bytes / kPageBytes; }
  uint64_t whole_blocks(uint64_t pages) const;

  Task<> grow(uint32_t least_pages);
  PageRun room_to_grow() const;
  uint64_t quota_bytes_per_block() const;
  uint64_t pages_to_be_had() const;
  void count_as_spare(PageRun run);

  void start_releasing();
  PageRun next_to_release() const;
  Task<> release();

  Loop& loop_;
  WatchedDisk& disk_;
  Quota& quota_;
  std::function<void()> record_soon_;
  uint32_t block_pages_ = 0;
  uint32_t end_page_ = 0;
  PageRuns spare_;
  PageRuns holes_;
  std::vector<Slot> retired_;
  uint64_t retired_pages_ = 0;
  absl::flat_hash_map<uint32_t, Pin> pins_;  ///< By first page.
  uint64_t freed_but_pinned_pages_ = 0;

  bool resizing_ = false;      ///< One `grow` or `release` at a time.
  uint64_t wanted_pages_ = 0;  ///< By the calls of `take` that are waiting.
  uint64_t grown_this_epoch_ = 0;
  uint64_t refusals_ = 0;
  std::optional<uint64_t> pages_to_keep_;  ///< In all. Set while some are to be given back.
  uint64_t impatient_ = 0;                 ///< Tasks that are waiting for that.
  uint64_t requests_ = 0;                  ///< Counts reads and writes of slots.
  Time release_from_{};
  std::unique_ptr<Pending> pause_;
  bool can_release_ = true;
  SparePolicy policy_;
  Signal changed_;
  Scope background_;
};

}  // namespace epocharray::store
