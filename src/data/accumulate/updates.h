// Values that are to be combined with an array's records: how, and their form in memory.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstring>
#include <span>
#include <string>
#include <vector>

#include "epocharray/reductions.hpp"

namespace epocharray {

/// Combines two records element by element, by sum, minimum or maximum. Integer sums wrap around,
/// and a NaN wins over any number.
class Combiner {
 public:
  /// `type` is a number as NumPy spells it ("<f8"), perhaps after a shape ("(3,)<f4"). Throws
  /// UsageError for any other type, or if a record is not a whole number of such elements.
  Combiner(Reduce how, std::string_view type, uint32_t record_bytes);

  uint32_t record_bytes() const { return record_bytes_; }
  /// "sum of <f8". Two combiners for one array are the same if their names are.
  const std::string& name() const { return name_; }
  /// Neither record needs to be aligned.
  void operator()(std::byte* into, const std::byte* value) const {
    combine_(into, value, record_bytes_);
  }

  using Function = void (*)(std::byte* into, const std::byte* value, uint32_t bytes);

 private:
  Function combine_ = nullptr;
  uint32_t record_bytes_;
  std::string name_;
};

/// Updates in ascending order of their indices, none of which repeats. Each is stored as its index
/// followed by its value, and that is also their form on the disk.
class Updates {
 public:
  explicit Updates(uint32_t record_bytes) : update_bytes_(sizeof(uint64_t) + record_bytes) {}

  /// An update that has been appended only in part does not count.
  size_t size() const { return bytes_.size() / update_bytes_; }
  bool empty() const { return bytes_.size() < update_bytes_; }
  uint64_t index(size_t position) const {
    uint64_t index = 0;
    std::memcpy(&index, &bytes_[position * update_bytes_], sizeof index);
    return index;
  }
  const std::byte* value(size_t position) const {
    return &bytes_[position * update_bytes_ + sizeof(uint64_t)];
  }
  std::byte* last_value() { return &bytes_[bytes_.size() - update_bytes_ + sizeof(uint64_t)]; }
  std::span<const std::byte> bytes() const { return bytes_; }

  void reserve(size_t count) { bytes_.reserve(count * update_bytes_); }
  void append(uint64_t index, const std::byte* value);
  /// Appends what `bytes` of other Updates gave. They may end in the middle of an update.
  void append_bytes(std::span<const std::byte> bytes);
  void erase_first(size_t count);

 private:
  size_t update_bytes_;
  std::vector<std::byte> bytes_;
};

/// Collects updates in any order, and combines those of one index as they come.
class UpdateBuffer {
 public:
  /// With what `take` returns, it needs about `memory_bytes`. It holds at least one update.
  UpdateBuffer(Combiner combiner, size_t memory_bytes);

  bool empty() const { return positions_.empty(); }
  bool is_full() const { return positions_.size() >= capacity_; }
  void add(uint64_t index, const std::byte* value);
  /// Empties the buffer.
  Updates take();

 private:
  Combiner combiner_;
  size_t capacity_;
  absl::flat_hash_map<uint64_t, uint32_t> positions_;  // In `values_`, by index.
  std::vector<std::byte> values_;
};

}  // namespace epocharray
