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

/// A list of updates. Each is stored as its index followed by its value, and that is also their
/// form in a run.
class Updates {
 public:
  explicit Updates(uint32_t record_bytes) : update_bytes_(sizeof(uint64_t) + record_bytes) {}

  /// An update that has been appended only in part does not count.
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  uint64_t index(size_t position) const {
    uint64_t index = 0;
    std::memcpy(&index, room_.data() + position * update_bytes_, sizeof index);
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

  /// Takes address space for so many. The memory is touched only as they come.
  void reserve(size_t count) { room_.reserve(count * update_bytes_); }
  void append(uint64_t index, const std::byte* value) {
    if ((size_ + 1) * update_bytes_ > room_.size()) make_room(update_bytes_);
    set(size_++, index, value);
  }
  /// Appends raw bytes, as `bytes()` returns them. They may end in the middle of an update.
  void append_bytes(std::span<const std::byte> more);
  /// Keeps the memory, and an update that has been appended only in part.
  void clear();
  /// A stable radix sort. It leaves `spare` empty, but with as much memory as this list needs.
  void sort(const Strips& strips, Updates& spare);

 private:
  void set(size_t position, uint64_t index, const std::byte* from) {
    const size_t record_bytes = update_bytes_ - sizeof index;
    std::byte* const to = value(position);
    std::memcpy(to - sizeof index, &index, sizeof index);
    // The commonest sizes need no call.
    if (record_bytes == sizeof(double)) {
      std::memcpy(to, from, sizeof(double));
    } else if (record_bytes == sizeof(float)) {
      std::memcpy(to, from, sizeof(float));
    } else {
      std::memcpy(to, from, record_bytes);
    }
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

  void add(Updates& updates, uint64_t index, const std::byte* value) {
    uint32_t& position = positions_[index & (positions_.size() - 1)];
    if (position < updates.size() && updates.index(position) == index) {
      return combiner_(updates.value(position), value);
    }
    position = static_cast<uint32_t>(updates.size());
    updates.append(index, value);
  }

 private:
  Combiner combiner_;
  /// By the index's last bits. Each use checks its entry against the list, so none is ever cleared.
  std::vector<uint32_t> positions_;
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
  void add(uint64_t index, const std::byte* value) {
    recent_.add(updates_, index, value);
    if (updates_.size() >= capacity_ && !is_full_) compact();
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
