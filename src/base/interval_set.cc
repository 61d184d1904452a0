#include "base/interval_set.h"

#include <algorithm>
#include <cstring>

namespace epocharray {
namespace {

/// One binary search or insertion costs about as much as this many steps of a linear merge.
constexpr size_t kMergedIntervals = 8;

}  // namespace

const Interval* IntervalSet::first_ending_after(uint32_t offset) const {
  return std::partition_point(begin(), end(), [&](Interval held) { return held.end <= offset; });
}

void IntervalSet::add(Interval interval) {
  if (interval.size() == 0) return;
  if (empty() || intervals_.back().end < interval.begin) return intervals_.push_back(interval);
  if (intervals_.back().end == interval.begin) {
    intervals_.back().end = interval.end;
    return;
  }
  const auto* first = std::partition_point(
      begin(), end(), [&](Interval held) { return held.end < interval.begin; });
  const auto* last = first;
  for (; last != end() && last->begin <= interval.end; ++last) {
    interval = {std::min(interval.begin, last->begin), std::max(interval.end, last->end)};
  }
  if (first == last) {
    intervals_.insert(first, interval);
  } else {
    intervals_[first - begin()] = interval;
    intervals_.erase(first + 1, last);
  }
}

void IntervalSet::add(const IntervalSet& other) {
  if (other.count() < kMergedIntervals || empty() ||
      intervals_.back().end <= other.begin()->begin) {
    for (const Interval interval : other) add(interval);
    return;
  }
  IntervalSet merged;
  const Interval* own = begin();
  for (const Interval interval : other) {
    for (; own != end() && own->begin < interval.begin; ++own) merged.add(*own);
    merged.add(interval);
  }
  for (; own != end(); ++own) merged.add(*own);
  *this = std::move(merged);
}

bool IntervalSet::covers(Interval interval) const {
  const Interval* held = first_ending_after(interval.begin);
  return held != end() && held->begin <= interval.begin && interval.end <= held->end;
}

bool IntervalSet::covers(const IntervalSet& other) const {
  return std::all_of(other.begin(), other.end(), [&](Interval wanted) { return covers(wanted); });
}

bool IntervalSet::intersects(Interval interval) const {
  const Interval* held = first_ending_after(interval.begin);
  return held != end() && held->begin < interval.end;
}

std::optional<Interval> IntervalSet::first_overlap(const IntervalSet& other) const {
  if (other.count() > count()) return other.first_overlap(*this);
  const bool is_linear = other.count() * kMergedIntervals >= count();
  const Interval* held = begin();
  for (const Interval wanted : other) {
    if (!is_linear) held = first_ending_after(wanted.begin);
    while (held != end() && held->end <= wanted.begin) ++held;
    if (held != end() && held->begin < wanted.end) {
      return Interval{std::max(held->begin, wanted.begin), std::min(held->end, wanted.end)};
    }
  }
  return std::nullopt;
}

IntervalSet IntervalSet::slice(Interval window) const {
  IntervalSet result;
  for (const Interval* held = first_ending_after(window.begin);
       held != end() && held->begin < window.end; ++held) {
    result.intervals_.push_back({std::max(held->begin, window.begin) - window.begin,
                                 std::min(held->end, window.end) - window.begin});
  }
  return result;
}

IntervalSet IntervalSet::gaps(uint32_t limit) const {
  IntervalSet result;
  uint32_t from = 0;
  for (const Interval held : *this) {
    result.add({from, held.begin});
    from = held.end;
  }
  result.add({from, limit});
  return result;
}

uint32_t IntervalSet::bytes() const {
  uint32_t total = 0;
  for (const Interval held : *this) total += held.size();
  return total;
}

void copy(const IntervalSet& bytes, const Buffer& from, const Buffer& to) {
  for (const Interval interval : bytes) {
    std::memcpy(to.data() + interval.begin, from.data() + interval.begin, interval.size());
  }
}

}  // namespace epocharray
