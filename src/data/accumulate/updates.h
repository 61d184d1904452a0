// Updates of an array that accumulates, in memory. journal/accumulate.md has the measurements.
#pragma once

#include <cstring>
#include <span>
#include <vector>

#include "data/accumulate/combiner.h"

namespace epocharray {

/// A *strip* is a block's records, or `kMostRecords` of them if it has more. Updates are sorted
/// only by strip, which takes few passes. Within one, a small dense table finds equal indices.
class Strips {
 public:
  static constexpr uint64_t kMostRecords = 8192;

  explicit Strips(uint64_t records_per_block);

  uint64_t most_records() const { return std::min(records_per_block_, kMostRecords); }
  uint64_t number_of(uint64_t index) const {
    if (shift_ >= 0) return index >> shift_;
    return index / records_per_block_ * strips_per_block_ +
           index % records_per_block_ / kMostRecords;
  }

 private:
  uint64_t records_per_block_;
  uint64_t strips_per_block_;
  int shift_ = -1;  // Spares the division, if a block's records are a power of two.
};

/// Updates as a message has them: the differences of their indices, and apart their values.
struct SentUpdates {
  std::span<const int64_t> steps;
  const std::byte* values = nullptr;
  uint64_t last_index = 0;  ///< What the first step is from.
};

/// A list of updates. Each is stored as its index followed by its value, and that is also their
/// form in a run.
class Updates {
 public:
  explicit Updates(uint32_t record_bytes) : update_bytes_(sizeof(uint64_t) + record_bytes) {}

  /// An update that has been appended only in part does not count.
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  uint64_t index(size_t position) const {
    return index_at(room_.data() + position * update_bytes_);
  }
  static uint64_t index_at(const std::byte* update) {
    uint64_t index = 0;
    std::memcpy(&index, update, sizeof index);
    return index;
  }
  const std::byte* value(size_t position) const {
    return room_.data() + position * update_bytes_ + sizeof(uint64_t);
  }
  std::byte* value(size_t position) {
    return room_.data() + position * update_bytes_ + sizeof(uint64_t);
  }
  std::span<const std::byte> bytes() const {
    return {room_.data(), size_ * update_bytes_ + partial_bytes_};
  }
  std::span<const std::byte> bytes(size_t first, size_t end) const {
    return bytes().subspan(first * update_bytes_, (end - first) * update_bytes_);
  }

  /// Takes address space for so many. The memory is touched only as they come.
  void reserve(size_t count) { room_.reserve(count * update_bytes_); }
  /// Appends raw bytes, as `bytes()` returns them. They may end in the middle of an update.
  void append_bytes(std::span<const std::byte> more);
  /// Keeps the memory, and an update that has been appended only in part.
  void clear();
  /// A stable radix sort. It leaves `spare` empty, but with as much memory as this list needs.
  void sort(const Strips& strips, Updates& spare);

 private:
  friend class RecentUpdates;

  /// Calls `work` with the size of a record. The commonest sizes are constants, so that the copies
  /// need no call.
  void with_record_bytes(auto work) const {
    const size_t record_bytes = update_bytes_ - sizeof(uint64_t);
    if (record_bytes == 8) return work(std::integral_constant<size_t, 8>());
    if (record_bytes == 4) return work(std::integral_constant<size_t, 4>());
    work(record_bytes);
  }
  void make_room(size_t more_bytes);

  size_t update_bytes_;
  size_t size_ = 0;
  size_t partial_bytes_ = 0;
  std::vector<std::byte> room_;
};

/// Appends updates to a list, or combines them with an earlier one of the same index. It finds that
/// one for certain if only updates of the same strip came in between, and mostly if it is recent.
class RecentUpdates {
 public:
  RecentUpdates(Combiner combiner, const Strips& strips);

  /// Adds the updates of another list from `first` to `end`.
  void add(Updates& updates, const Updates& from, size_t first, size_t end);
  /// Adds the results of `count` calls of `next`.
  template <class Next>
  void add(Updates& updates, size_t count, Next next);

 private:
  Combiner combiner_;
  /// By the index's last bits: a position, and in the lowest byte a hash of the index, which spares
  /// most looks at the list. Each use checks its entry there, so none is ever cleared.
  std::vector<uint32_t> entries_;
};

/// Collects updates in any order, and combines those of one index. While those leave it at most
/// half full, it never becomes full, however many come.
class UpdateBuffer {
 public:
  /// The buffer and the result of `take` need about `memory_bytes` together. The buffer has room
  /// for at least one update.
  UpdateBuffer(const Combiner& combiner, const Strips& strips, size_t memory_bytes);

  bool empty() const { return updates_.empty(); }
  bool is_full() const { return is_full_; }
  /// It takes the update even if it is full.
  void add(uint64_t index, const std::byte* value);
  /// Takes updates off the front until it is full.
  void add(SentUpdates& updates);
  /// How much work it is to add so many bytes of updates, with the sort that they may set off.
  size_t bytes_to_handle(size_t added_bytes) const {
    const size_t all_bytes = updates_.bytes().size() + added_bytes;
    return all_bytes >= capacity_ * (sizeof(uint64_t) + record_bytes_) ? all_bytes : added_bytes;
  }
  /// Empties the buffer. The result is in the order of its strips, and no index repeats.
  Updates take();

 private:
  void compact();

  uint32_t record_bytes_;
  Strips strips_;
  size_t capacity_;
  RecentUpdates recent_;
  Updates updates_;
  Updates spare_;
  size_t compacted_ = 0;  // How many of the first updates are in order.
  bool is_full_ = false;
};

}  // namespace epocharray
