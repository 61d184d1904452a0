// How a tree's points lie in the store: each is split over two arrays.
//
// A traversal reads many points besides its queries, but needs only their ids, positions and
// masses. So those (the sources) lie apart from the rest (the states), and a block of sources holds
// 1.8 times as many points as a block of whole points would. A step can also free the disk space of
// the states while other workers still read the old positions.
#pragma once

#include <cstddef>
#include <cstring>

#include "epocharray/job.hpp"
#include "trees/point.h"

namespace epocharray::trees {

/// For a loop over consecutive records that are not in the nearest caches. The processor's own
/// prefetcher stops at the end of each page.
[[gnu::always_inline]] inline void prefetch_ahead(const void* record) {
  constexpr std::uintptr_t kAheadBytes = 2048;
  const std::uintptr_t ahead = reinterpret_cast<std::uintptr_t>(record) + kAheadBytes;
  // NOLINTNEXTLINE(performance-no-int-to-ptr): a pointer may not leave its object.
  __builtin_prefetch(reinterpret_cast<const void*>(ahead));
}

/// A cheap handle that may be copied. Any thread may use it. Ranges count points.
class PointColumns {
 public:
  PointColumns() = default;
  /// Collective. Makes the arrays NAME and NAME.states.
  PointColumns(Job& job, const std::string& name, std::uint64_t points);
  static PointColumns open(Job& job, const std::string& name);

  const Array<SourcePoint>& sources() const { return sources_; }
  /// Throws UsageError after `lock_states`.
  const Array<PointState>& states() const;

  const std::string& name() const { return sources_.name(); }
  std::uint64_t size() const { return sources_.size(); }
  int home_of(std::uint64_t point) const { return sources_.home_of(point); }

  void get(std::uint64_t first, std::span<Point> into) const;
  void prefetch(Range range, Intent intent = Intent::read) const;
  /// Like RawArray::place, for both arrays.
  void place(const Home& home) const;
  /// Collective.
  void drop() const;

  /// Between phases, for a step that is about to change or discard the states. From now on this
  /// handle and all its copies refuse to read the states. Only the returned handle can read them.
  PointColumns lock_states() const;

  /// The same sources with other states, which are not locked.
  PointColumns with_states(Array<PointState> states) const;
  bool has_states(const RawArray& array) const { return states_.name() == array.name(); }

 private:
  Array<SourcePoint> sources_;
  Array<PointState> states_;
  std::shared_ptr<bool> locked_ = std::make_shared<bool>(false);
};

/// Like `source_of` and `state_of`, but adjacent fields move together, and through no temporary.
inline void copy_part(const Point& point, SourcePoint& to) {
  static_assert(offsetof(SourcePoint, mass) == offsetof(Point, velocity));
  std::memcpy(&to, &point, offsetof(SourcePoint, mass));
  to.mass = point.mass;
}
inline void copy_part(const Point& point, PointState& to) {
  to.velocity = point.velocity;
  to.neighbourhood = point.neighbourhood;
  to.user = point.user;
}

/// Fills a range of an array from its start to its end, with checkouts of a few blocks at a time.
template <class T>
class Appender {
 public:
  /// `array` must outlive this object. Unless `keeps_cached`, the full blocks are evicted first.
  Appender(const Array<T>& array, Range range, std::uint64_t batch_blocks, bool keeps_cached)
      : array_(array),
        left_(range),
        cached_from_(range.begin),
        batch_blocks_(batch_blocks),
        keeps_cached_(keeps_cached) {}

  /// Appends this column's part of each of the points.
  void append(std::span<const Point> points) {
    while (!points.empty()) {
      if (room_.empty()) next_block();
      const std::size_t count = std::min(points.size(), room_.size());
      for (T* to = room_.data(); const Point& point : points.first(count)) copy_part(point, *to++);
      points = points.subspan(count);
      room_ = room_.subspan(count);
    }
  }

  /// Ends the checkouts. More points can be appended afterwards.
  void release() {
    left_.begin -= room_.size();
    for (; used_ < blocks_.size(); ++used_) {
      left_.begin -= blocks_[used_].size();
      blocks_[used_].cancel();
    }
    blocks_.clear();
    used_ = 0;
    room_ = {};
  }

 private:
  void next_block() {
    if (used_ == blocks_.size()) {
      const std::uint64_t end =
          array_.block_of(left_.begin).begin + batch_blocks_ * array_.records_per_block();
      const Range batch{left_.begin, std::min(left_.end, end)};
      blocks_.clear();
      if (!keeps_cached_)
        array_.evict_first({std::exchange(cached_from_, left_.begin), left_.begin});
      blocks_ = array_.overwrite_batch({&batch, 1});
      used_ = 0;
      left_.begin = batch.end;
    }
    room_ = blocks_[used_++].span();
  }

  const Array<T>& array_;
  Range left_;  // Not checked out yet.
  std::uint64_t cached_from_;
  const std::uint64_t batch_blocks_;
  const bool keeps_cached_;
  std::vector<Checkout<T>> blocks_;
  std::size_t used_ = 0;
  std::span<T> room_;
};

}  // namespace epocharray::trees
