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

/// Decides at each commit how many unused pages keep their disk space. If recent epochs have reused
/// freed space, the next epochs probably will too, so that much is kept. Space that is freed for
/// the first time, as by dropping an array, is returned to the file system at once.
class TrimPolicy {
 public:
  /// All in pages.
  struct Commit {
    uint64_t written = 0;
    uint64_t freed = 0;
    uint64_t live = 0;    ///< Afterwards.
    uint64_t unused = 0;  ///< Afterwards.
  };

  /// An excess of up to `negligible_pages` is kept, since it is not worth the system calls.
  uint64_t pages_to_release(const Commit& commit, uint64_t negligible_pages) {
    // What would be unused now, had the recent commits released nothing.
    uint64_t once_unused = unused_before_;
    for (const Sample& past : recent_) once_unused += past.released;
    Sample& now = recent_[commits_++ % recent_.size()];
    now.reused = std::min(commit.written, std::max(commit.freed, once_unused));
    now.peak = commit.live + commit.freed;

    const uint64_t up_to_peak = std::max(certain_peak(), commit.live) - commit.live;
    const uint64_t keep = std::min({typical(&Sample::reused), up_to_peak, commit.live});
    const bool is_worth_it = commit.unused > keep + std::max(negligible_pages, commit.live / 256);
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

  /// The median of `figure` over the recent epochs, each weighted by the space that it reused.
  /// Small epochs between large ones therefore don't count, and neither does an occasional peak.
  /// Each worker has its peak at a different time, so if each kept room for its own, the total
  /// would creep up.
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

  /// The lowest of the recent peaks that are close to the typical peak, or above it. The data are
  /// spread over the workers a little differently in each epoch, so the sum of the workers' typical
  /// peaks is more than any epoch needs.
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

/// A page starts as a *hole*, which has no space on the disk. It becomes *unused* when space is
/// allocated for it, then part of a slot, and then unused again. Before it is unused again it may
/// have to wait in two states: *retired*, while the durable manifest still names it, and *pinned*,
/// while the disk is reading or writing it. No operation here takes time in proportion to the size
/// of the file.
///
/// Slots differ in length, so unused pages can lie in gaps that are too short for any new block.
/// Those pages count as unused like any others, and are returned to the file system before a write
/// is refused.
class SlotPool {
 public:
  /// `record_soon` is called when the pool needs its retired slots, and should have the manifest
  /// record the last outcome. `on_free` is called with each slot that becomes unused.
  SlotPool(Loop& loop, WatchedDisk& disk, Quota& quota, std::function<void()> record_soon,
           std::function<void(Slot)> on_free);

  /// Starts afresh. Every page of the file is unused until `mark_taken` says otherwise. Wait for
  /// `quiet` first.
  void reset(uint32_t block_bytes, uint64_t file_bytes);
  void mark_taken(Slot slot);

  /// Takes a slot for an encoded block of `bytes`, at the start of the shortest unused run that
  /// fits. It waits for retired and pinned slots to become unused before it grows the file.
  Task<Slot> take(uint32_t bytes);
  /// For a slot that no durable record names.
  void free(Slot slot);
  /// For a slot that a durable record may still name.
  void retire(Slot slot);
  /// While the retired slots are withheld, nothing asks or waits for them.
  void withhold_retired() { withholds_retired_ = true; }
  void stop_withholding();
  size_t retired_count() const { return retired_.size(); }
  uint64_t retired_pages() const { return retired_pages_; }
  /// What the calls of `take` that are still waiting have asked for.
  uint64_t wanted_pages() const { return wanted_pages_; }
  /// Whether the file system refused so much, or the shortest step, when the file last grew in this
  /// epoch. It refuses long steps well before short ones, so this is a warning.
  bool was_refused(uint64_t bytes) const;
  /// Call it once the durable manifest no longer names any retired slot.
  void free_retired();

  /// Like a pin, but for minutes: `take` grows the file rather than wait for `thaw`.
  void freeze(Slot slot);
  void thaw(Slot slot);

  /// Keeps the slot from being reused until the result has been called.
  [[nodiscard]] std::function<void()> pin(Slot slot);
  /// Makes a read of the slot, which stays pinned meanwhile. An error may pass, so by default the
  /// read is tried a few times.
  static constexpr int kReadTries = 3;
  Task<std::error_code> read(Slot slot, DiskRequest request, int tries = kReadTries);

  /// The pages that have space on the disk and are unused, retired, or freed but still pinned.
  uint64_t unused_pages() const {
    return unused_.pages() + retired_pages_ + freed_but_pinned_pages_;
  }
  /// Call it after the commit has retired its slots. Releases the space that the TrimPolicy does
  /// not want to keep.
  void after_commit(uint64_t written_pages, uint64_t freed_pages);
  /// Releases at least `bytes` of unused space, or all of it if there is less, at once and durably.
  Task<> release_unused(uint64_t bytes);
  /// Releases at once the space that the last commit chose to release, without the usual delays.
  Task<> finish_releasing();
  /// Waits until the file is not being resized and no slot is pinned.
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
  uint64_t obtainable_pages() const;
  void count_as_unused(PageRun run);

  void start_releasing();
  PageRun next_to_release() const;
  Task<> release();

  Loop& loop_;
  WatchedDisk& disk_;
  Quota& quota_;
  std::function<void()> record_soon_;
  std::function<void(Slot)> on_free_;
  uint32_t block_pages_ = 0;
  uint32_t end_page_ = 0;
  PageRuns unused_;
  PageRuns holes_;
  std::vector<Slot> retired_;
  uint64_t retired_pages_ = 0;
  bool withholds_retired_ = false;
  absl::flat_hash_map<uint32_t, Pin> pins_;  ///< By first page.
  uint64_t freed_but_pinned_pages_ = 0;
  struct Freezing {
    uint16_t holders = 0;
    bool is_freed = false;
  };
  absl::flat_hash_map<uint32_t, Freezing> frozen_;  ///< By first page.
  uint64_t freed_but_frozen_slots_ = 0;

  bool resizing_ = false;      ///< One `grow` or `release` at a time.
  uint64_t wanted_pages_ = 0;  ///< By the calls of `take` that are waiting.
  uint64_t grown_this_epoch_ = 0;
  uint64_t refusals_ = 0;
  std::optional<uint64_t> least_refused_pages_;
  std::optional<uint64_t> pages_to_keep_;  ///< The total to keep allocated. Set during a release.
  uint64_t release_waiters_ = 0;           ///< Calls of `finish_releasing` under way.
  uint64_t requests_ = 0;                  ///< Counts reads and writes of slots.
  uint64_t taken_lately_ = 0;              ///< Pages, since a release was last put off.
  Time release_from_{};
  Time release_by_{};
  std::unique_ptr<Pending> pause_;
  bool can_release_ = true;
  TrimPolicy policy_;
  Signal changed_;
  Scope background_;
};

}  // namespace epocharray::store
