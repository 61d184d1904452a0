#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>

#include "base/buffer.h"

namespace epocharray {

/// The bytes [begin, end) of a block or of an extent.
struct Interval {
  uint32_t begin = 0;
  uint32_t end = 0;

  uint32_t size() const { return end - begin; }
  friend bool operator==(const Interval&, const Interval&) = default;
};

/// A set of bytes, as ascending intervals that neither overlap nor touch.
class IntervalSet {
 public:
  IntervalSet() = default;
  explicit IntervalSet(Interval interval) { add(interval); }

  void add(Interval interval);
  void add(const IntervalSet& other);
  void clear() { intervals_.clear(); }

  bool covers(Interval interval) const;
  bool covers(const IntervalSet& other) const;
  bool intersects(Interval interval) const;
  /// The lowest bytes that both sets hold.
  std::optional<Interval> first_overlap(const IntervalSet& other) const;

  /// What lies inside `window`, counted from the window's start.
  IntervalSet slice(Interval window) const;
  /// What this set lacks of [0, limit).
  IntervalSet gaps(uint32_t limit) const;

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

/// Copies `bytes` of a block to the start of `into`, back to back, and returns that part of it.
/// `into` may be the block itself.
Buffer pack(const IntervalSet& bytes, const std::byte* block, const Buffer& into);

}  // namespace epocharray
