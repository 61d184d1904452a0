// What it takes to verify and expand some pages of a slot, so that a small read need not take a
// whole block from the disk.
#pragma once

#include <memory>

#include "base/interval_set.h"
#include "storage/codec/encoded_block.h"
#include "storage/store/page_sums.h"

namespace epocharray::store {

/// The value that an encoded block's checksum has reached at the end of each page. The last is the
/// checksum in the manifest. So, like that one, these come from the bytes that were meant to be
/// written, and show a lost or misplaced write as well as a flipped bit.
using RunningChecksums = absl::InlinedVector<uint32_t, 16>;
RunningChecksums running_checksums(std::span<const std::byte> encoded);

/// The running checksums on both sides of some pages of an encoded block.
struct PageCheck {
  Interval pages;
  uint32_t before = 0;
  uint32_t after = 0;

  bool passes(std::span<const std::byte> encoded) const;
};

/// Keeps the running checksums of all slots on the disk, and the tails of compressed blocks
/// (encoded_block.h) in a bounded cache. Each checksum is stored mixed with its block's. So one
/// that is left from an earlier block of the slot fails every check, even with that block's pages.
class PageIndex {
 public:
  /// It takes `written_limit_bytes` of memory at most, and `limit_bytes` once `expect_reads` has
  /// been called. `counters` may be null.
  PageIndex(Loop& loop, WatchedDisk& disk, Quota& quota, Counters* counters,
            uint64_t written_limit_bytes, uint64_t limit_bytes);
  void expect_reads();

  /// Does nothing unless the checksums end with the location's.
  void insert(Location location, RunningChecksums checksums);
  /// `pages` begins at a page, and ends with a page or with the slot. Empty if they have no
  /// checksums, or if those must first be read by `load_check`.
  std::optional<PageCheck> find_check(Location location, Interval pages) const;
  Task<std::optional<PageCheck>> load_check(Location location, Interval pages);

  using Tail = absl::InlinedVector<std::byte, kLongestTailBytes>;
  /// Empty if it is not cached.
  Tail find_tail(Location location) const;
  bool has_room_for_tails() const { return memory_bytes() < memory_limit_bytes_; }
  /// Evicts others if need be.
  void insert_tail(Location location, std::span<const std::byte> tail);

  /// Call it when the slot is freed.
  void erase(Slot slot);
  PageSums& sums() { return sums_; }

 private:
  uint64_t memory_bytes() const { return sums_.memory_bytes() + tail_bytes_; }
  void erase_tail(uint32_t first_page);
  void evict_tails();

  const uint64_t limit_bytes_;
  uint64_t memory_limit_bytes_;
  PageSums sums_;
  /// By first page. Each has the block's checksum, the tail's length, and the tail.
  absl::btree_map<uint32_t, std::unique_ptr<uint32_t[]>> tails_;
  uint64_t tail_bytes_ = 0;
  uint32_t next_victim_ = 0;
};

}  // namespace epocharray::store
