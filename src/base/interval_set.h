#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>

#include "base/buffer.h"
#include "base/ids.h"

namespace epocharray {

/// The bytes [begin, end) of a block or of an extent.
struct Interval {
  uint32_t begin = 0;
  uint32_t end = 0;

  uint32_t size() const { return end - begin; }
  friend bool operator==(const Interval&, const Interval&) = default;
};

/// Where a block lies among the bytes of its extent.
inline Interval place_in_extent(BlockId block, uint32_t block_bytes) {
  const uint32_t start = position_in_extent(block) * block_bytes;
  return {start, start + block_bytes};
}

/// A set of bytes, as ascending intervals that neither overlap nor touch.
class IntervalSet {
 public:
  IntervalSet() = default;
  explicit IntervalSet(Interval interval) { add(interval); }

  void add(Interval interval);
  void add(const IntervalSet& other);
  void reserve(size_t count) { intervals_.reserve(count); }
  void clear() { intervals_.clear(); }
  /// Unlike `clear`, this keeps its memory.
  void erase_all() { intervals_.erase(intervals_.begin(), intervals_.end()); }

  bool covers(Interval interval) const;
  bool covers(const IntervalSet& other) const;
  bool intersects(Interval interval) const;
  /// The lowest bytes that both sets hold.
  std::optional<Interval> first_overlap(const IntervalSet& other) const;

  /// What lies inside `window`, counted from the window's start.
  IntervalSet slice(Interval window) const;
  /// The bytes of [0, limit) that are not in this set.
  IntervalSet gaps(uint32_t limit) const;

  /// From its first byte to its last.
  Interval span() const { return empty() ? Interval() : Interval{begin()->begin, end()[-1].end}; }
  bool empty() const { return intervals_.empty(); }
  size_t count() const { return intervals_.size(); }
  uint32_t bytes() const;
  size_t heap_bytes() const {
    return intervals_.capacity() > kInlineIntervals ? intervals_.capacity() * sizeof(Interval) : 0;
  }
  const Interval* begin() const { return intervals_.begin(); }
  const Interval* end() const { return intervals_.end(); }
  friend bool operator==(const IntervalSet&, const IntervalSet&) = default;

 private:
  static constexpr size_t kInlineIntervals = 2;

  const Interval* first_ending_after(uint32_t offset) const;

  absl::InlinedVector<Interval, kInlineIntervals> intervals_;
};

/// Copies the set `bytes` from one block to the same offsets in another.
void copy(const IntervalSet& bytes, const Buffer& from, const Buffer& to);

}  // namespace epocharray
