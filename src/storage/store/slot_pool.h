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
class TrimPolicy {
 public:
  /// All in pages.
  struct Commit {
    uint64_t written = 0;
    uint64_t freed = 0;
    uint64_t live = 0;    ///< Afterwards.
    uint64_t unused = 0;  ///< Afterwards.
  };

  /// `slack` is a number of pages that is not worth the system calls.
  uint64_t pages_to_release(const Commit& commit, uint64_t slack) {
    // What would be unused now, had the recent commits released nothing.
    uint64_t once_unused = unused_before_;
    for (const Sample& past : recent_) once_unused += past.released;
    Sample& now = recent_[commits_++ % recent_.size()];
    now.reused = std::min(commit.written, std::max(commit.freed, once_unused));
    now.peak = commit.live + commit.freed;

    const uint64_t up_to_peak = std::max(certain_peak(), commit.live) - commit.live;
    const uint64_t keep = std::min({typical(&Sample::reused), up_to_peak, commit.live});
    const bool is_worth_it = commit.unused > keep + std::max(slack, commit.live / 256);
    now.released = is_worth_it ? commit.unused - keep : 0;
    unused_before_ = commit.unused - now.released;
    return now.released;
  }

 private:
  struct Sample {
    uint64_t reused = 0;
    uint64_t released = 0;
    uint64_t peak = 0;  ///< What was in slots just before the commit.
  };

  /// The figure's median over the recent epochs, each weighted by the space that it reused. So
  /// small epochs between large ones don't count, and neither does an occasional peak: each worker
  /// has its own at another time, and keeping them all would let the disks creep up together.
  uint64_t typical(uint64_t Sample::*figure) const {
    auto sorted = recent_;
    std::ranges::sort(sorted, {}, figure);
    uint64_t total = 0;
    for (const Sample& past : sorted) total += past.reused;
    uint64_t smaller = 0;
    for (const Sample& past : sorted) {
      smaller += past.reused;
      if (smaller > total / 2) return past.*figure;
    }
    return 0;
  }

  /// The lowest of the peaks that are about the typical one. Workers share the data a little
  /// differently in each epoch, so the sum of their typical peaks is more than any epoch needs.
  uint64_t certain_peak() const {
    const uint64_t usual = typical(&Sample::peak);
    uint64_t lowest = usual;
    for (const Sample& past : recent_) {
      if (past.peak >= usual - usual / 16) lowest = std::min(lowest, past.peak);
    }
    return lowest;
  }

  std::array<Sample, 16> recent_{};
  uint64_t commits_ = 0;
  uint64_t unused_before_ = 0;
};

/// A page goes round: hole (no space on the disk), unused, part of a slot, and unused again. On its
/// way back it may have to wait twice: *retired*, while the durable manifest still names it, and
/// *pinned*, while the disk is reading or writing it. Nothing here costs time in proportion to the
/// file.
///
/// Slots differ in length, so unused pages can lie in gaps that no new encoded block fits. Those
/// count as unused like any others, and are given back to the file system before a write is
/// refused.
class SlotPool {
 public:
  /// `record_soon` is called when retired slots are wanted.
  SlotPool(Loop& loop, WatchedDisk& disk, Quota& quota, std::function<void()> record_soon);

  /// Starts afresh, with every page of the file unused but those that are then marked as taken.
  /// Needs `quiet`.
  void reset(uint32_t block_bytes, uint64_t file_bytes);
  void mark_taken(Slot slot);

  /// For an encoded block of so many bytes: the start of the shortest unused run that fits. Waits
  /// for those that are on their way back before it takes more space.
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
  uint64_t unused_pages() const {
    return unused_.pages() + retired_pages_ + freed_but_pinned_pages_;
  }
  /// Call it after the commit has retired its slots. Gives back the space that seems not needed.
  void after_commit(uint64_t written_pages, uint64_t freed_pages);
  /// At least so much, if there is that much; at once, and durably.
  Task<> release_unused(uint64_t bytes);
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
  void count_as_unused(PageRun run);

  void start_releasing();
  PageRun next_to_release() const;
  Task<> release();

  Loop& loop_;
  WatchedDisk& disk_;
  Quota& quota_;
  std::function<void()> record_soon_;
  uint32_t block_pages_ = 0;
  uint32_t end_page_ = 0;
  PageRuns unused_;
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
  TrimPolicy policy_;
  Signal changed_;
  Scope background_;
};

}  // namespace epocharray::store
