// Checksums for the pages of slots, so that a small read need not take a whole block from the disk.
#pragma once

#include <memory>

#include "base/interval_set.h"
#include "storage/store/block_table.h"

namespace epocharray::store {

/// What it takes to verify and expand some pages of an encoded block: the value that the block's
/// checksum has reached at the end of each page, and the block's tail (encoded_block.h). The last
/// value is the checksum in the manifest. So, like that one, these come from the bytes that were
/// meant to be written, and show a lost or misplaced write as well as a flipped bit.
class PageSums {
 public:
  PageSums(std::span<const std::byte> encoded, size_t block_bytes);

  bool describe(Location location) const;
  /// `pages` begins at a page, and ends with a page or with `encoded`.
  bool verify(std::span<const std::byte> encoded, Interval pages) const;
  std::span<const std::byte> tail() const;

 private:
  friend class PageIndex;
  explicit PageSums(const uint32_t* words);
  uint32_t pages() const;

  /// The counts of pages and of all words, then a checksum for each page, and then the tail.
  absl::InlinedVector<uint32_t, 52> words_;
};

/// A bounded cache of PageSums. They are not on the disk: they are computed when a block is
/// written, or when a small read finds none and reads the whole block. journal/pages-and-deltas.md
/// says why.
class PageIndex {
 public:
  /// Blocks that have merely been written may take `written_limit_bytes` of the `limit_bytes`.
  PageIndex(uint64_t written_limit_bytes, uint64_t limit_bytes)
      : written_limit_bytes_(written_limit_bytes), limit_bytes_(limit_bytes) {}

  std::optional<PageSums> find(Location location) const;
  bool has_room_for_written() const { return bytes_ < written_limit_bytes_; }
  /// Evicts others if need be.
  void insert(Slot slot, const PageSums& sums);
  void erase(Slot slot);

 private:
  const uint64_t written_limit_bytes_;
  const uint64_t limit_bytes_;
  uint64_t bytes_ = 0;
  absl::btree_map<uint32_t, std::unique_ptr<uint32_t[]>> by_first_page_;
  uint32_t next_victim_ = 0;
};

}  // namespace epocharray::store
