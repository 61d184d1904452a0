// The records of one scatter, in the order of their indices, without a copy of them all.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace epocharray {

/// Hands out the records in sorted *slices*. A large scatter is cut by ranges of indices, so that
/// each slice lies in few extents. All indices are scanned once for each slice. A slice has up to
/// 65,536 records, or a 32nd of all records if that is more, and takes 32 bytes of memory per
/// record.
///
/// If an index repeats within a slice, only its last record is kept. If it repeats in different
/// slices, its records come in their original order. The indices must outlive this object.
class ScatterOrder {
 public:
  struct Item {
    uint64_t index = 0;
    uint64_t position = 0;  ///< Among the indices that were given.
  };

  /// `indices` must not be empty. If they fit in one slice, they are sorted once, here.
  explicit ScatterOrder(std::span<const uint64_t> indices);

  uint64_t highest_index() const { return highest_; }

  /// Begins a pass over all records.
  void rewind();
  bool at_end() const { return group_ + 1 >= group_starts_.size(); }
  /// The result is valid until the next call. Each call scans a bounded number of indices, so it
  /// may return an empty slice before `at_end`.
  std::span<const Item> next_slice();

 private:
  void group_by_index();
  void sort_items();

  std::span<const uint64_t> indices_;
  const size_t slice_items_;
  uint64_t lowest_ = 0;
  uint64_t highest_ = 0;
  /// Where each group of indices begins, as an offset from `lowest_`. The last entry is the end of
  /// the last group.
  std::vector<uint64_t> group_starts_;
  size_t group_ = 0;
  size_t position_ = 0;  // How far the scan for this group has come.
  std::vector<Item> items_;
  std::vector<Item> scratch_;
  bool is_handed_out_ = false;
};

}  // namespace epocharray
