// The records of one scatter, in the order of their indices, without a copy of them all.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace epocharray {

/// It hands the records out in sorted *slices*. A large scatter is cut by ranges of indices, so
/// that each slice lies in few extents, and the indices are scanned once for each slice. A slice
/// has 65,536 records, or a 32nd of them all if that is more, and takes 32 bytes of memory for
/// each.
///
/// Of equal indices in a slice only the last is kept. Equal indices in different slices come in
/// their original order. The indices must outlive this object.
class ScatterOrder {
 public:
  struct Item {
    uint64_t index = 0;
    uint64_t position = 0;  ///< Among the indices that were given.
  };

  /// `indices` is not empty. If they make one slice, that is sorted here and never again.
  explicit ScatterOrder(std::span<const uint64_t> indices);

  uint64_t highest_index() const { return highest_; }

  /// Begins a pass over all records.
  void rewind();
  bool at_end() const { return group_ + 1 >= group_starts_.size(); }
  /// Valid until the next call. Each call takes a bounded time, and so may have nothing to return.
  std::span<const Item> next_slice();

 private:
  void group_by_index();
  void sort_items();

  std::span<const uint64_t> indices_;
  const size_t slice_items_;
  uint64_t lowest_ = 0;
  uint64_t highest_ = 0;
  /// Each group of indices begins at this distance from the lowest. The last entry ends them.
  std::vector<uint64_t> group_starts_;
  size_t group_ = 0;
  size_t position_ = 0;  // How far the scan for this group has come.
  std::vector<Item> items_;
  std::vector<Item> scratch_;
  bool is_handed_out_ = false;
};

}  // namespace epocharray
