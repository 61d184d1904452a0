// An ordered map from extents to strings, of which only a fixed number of bytes is in memory.
#pragma once

#include <map>

#include "storage/spill/spill_area.h"

namespace epocharray {

/// The records lie back to back in *leaves* of about a block. A record that equals its predecessor
/// takes two bytes. Leaves go to the disk once the memory is used up. The map is changed only in
/// bulk, and is quickest to read in ascending order. Calls that can wait must not overlap.
class PackedRecords {
 public:
  struct Record {
    ExtentId extent{};
    std::string bytes;
  };

  PackedRecords(SpillArea& spill, size_t memory_bytes, size_t leaf_bytes)
      : spill_(spill), memory_bytes_(memory_bytes), leaf_bytes_(leaf_bytes) {}

  /// `records` must be in ascending order. A record without bytes erases its extent's entry.
  Task<> update(std::vector<Record> records);
  /// The record of this extent, or else of the next that has one.
  Task<std::optional<Record>> lower_bound(ExtentId extent);
  /// False only if there is no such record.
  bool may_contain(ExtentId extent) const;
  void clear();

 private:
  struct Leaf {
    ExtentId first{};
    std::string bytes;  // Empty if they are on the disk.
    SpillArea::Address place;
  };
  /// Goes through a copy of one leaf.
  class Reader {
   public:
    explicit Reader(std::string leaf) : leaf_(std::move(leaf)) { rewind(); }
    bool at_end() const { return at_end_; }
    ExtentId extent() const { return extent_; }
    std::string_view bytes() const { return std::string_view(leaf_).substr(start_, size_); }
    void advance();
    /// To the first record from `extent` on.
    void seek(ExtentId extent);

   private:
    void rewind();
    uint64_t read_varint();

    std::string leaf_;
    size_t offset_ = 0;
    ExtentId extent_{};
    uint64_t gap_ = 0;
    size_t start_ = 0;
    size_t size_ = 0;
    bool at_end_ = false;
  };
  class Builder;

  Task<std::string> load(const Leaf& leaf);
  Task<> store(ExtentId last, Leaf leaf);
  Task<> rewrite_leaf(std::span<const Record>& records);

  SpillArea& spill_;
  const size_t memory_bytes_;
  const size_t leaf_bytes_;
  std::map<ExtentId, Leaf> leaves_;  // By their last extent.
  size_t resident_bytes_ = 0;
  /// The leaf that was searched last, and its key.
  std::optional<std::pair<ExtentId, Reader>> current_;
};

}  // namespace epocharray
