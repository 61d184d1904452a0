// Hands out the slots of the blocks file, and takes and returns the disk space beneath them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "storage/store/block_table.h"
#include "storage/store/quota.h"
#include "storage/store/spare_policy.h"
#include "storage/store/watched_disk.h"

namespace epocharray::store {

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
