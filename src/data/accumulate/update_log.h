// Any number of updates in bounded memory, to be read once in the order of their indices.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstring>
#include <deque>
#include <span>
#include <string>
#include <vector>

#include "epocharray/reductions.hpp"
#include "storage/spill/spill_area.h"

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
  /// Appends raw bytes, as `bytes()` returns them. They may end in the middle of an update.
  void append_bytes(std::span<const std::byte> bytes);
  void erase_first(size_t count);

 private:
  size_t update_bytes_;
  std::vector<std::byte> bytes_;
};

/// Collects updates in any order, and combines those of one index as they come.
class UpdateBuffer {
 public:
  /// The buffer and the result of `take` need about `memory_bytes` together. The buffer has room
  /// for at least one update.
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

/// An external merge sort that combines equal indices at every step. What does not fit into memory
/// goes to the disk as sorted *runs*, which are merged in the background. The cost of an update
/// therefore does not depend on the order in which they come. Runs repeat each other's indices, so
/// all are merged once they take twice what a single run could. It lives for one epoch, on the
/// loop.
class UpdateLog {
 public:
  /// It needs three times `memory_bytes`: to collect updates, to write runs, and to read them.
  UpdateLog(Context& context, SpillArea& spill, Scope& scope, const Combiner& combiner,
            uint32_t block_bytes, size_t memory_bytes);
  ~UpdateLog();

  /// Says that so many more records may get updates.
  void expect(uint64_t records) {
    longest_run_bytes_ += records * (sizeof(uint64_t) + combiner_.record_bytes());
  }
  bool is_full() const { return buffer_.is_full(); }
  /// The log must not be full.
  void add(uint64_t index, const std::byte* value) { buffer_.add(index, value); }
  /// Returns once the log is not full.
  Task<> make_room();

  /// After the last `add`: the next updates, about a block's worth. Empty at the end.
  Task<Updates> read();

 private:
  struct Run {
    std::deque<BlockId> blocks;
    uint64_t bytes = 0;
    int level = 0;  ///< How often its updates have been merged.
  };
  class Appender;
  class Merge;

  Task<> spill(Updates updates);
  Task<> merge_in_background();
  std::optional<int> crowded_level() const;
  bool takes_too_much_disk() const {
    return spilled_bytes_ > merged_bytes_ + 2 * longest_run_bytes_;
  }
  Task<> merge_some(std::vector<Run>& runs, int lowest_level);
  Task<> merge_all();
  Task<> start_reading();

  Context& context_;
  SpillArea& spill_;
  Scope& scope_;
  const Combiner combiner_;
  const uint32_t block_bytes_;
  const size_t fan_in_;
  BufferPool write_buffers_;  // At least two, since a spill and a merge each hold one.
  UpdateBuffer buffer_;
  std::vector<Run> runs_;
  uint64_t longest_run_bytes_ = 0;
  /// How much has been written to runs so far, and how much of that a merge has read and freed.
  uint64_t spilled_bytes_ = 0;
  uint64_t merged_bytes_ = 0;
  bool is_spilling_ = false;
  bool is_merging_ = false;
  Signal changed_;
  Signal merge_advanced_;
  std::unique_ptr<Merge> reader_;
};

}  // namespace epocharray
