#include "rpc/wire/convert.h"

namespace epocharray::wire {

Intervals encode(const IntervalSet& set) {
  Intervals intervals;
  intervals.mutable_steps()->Reserve(static_cast<int>(2 * set.count()));
  uint32_t end = 0;
  for (const Interval interval : set) {
    intervals.add_steps(interval.begin - end);
    intervals.add_steps(interval.size());
    end = interval.end;
  }
  return intervals;
}

IntervalSet decode(const Intervals& intervals, uint32_t limit) {
  if (intervals.steps_size() % 2 != 0) throw Malformed("intervals");
  IntervalSet set;
  set.reserve(intervals.steps_size() / 2);
  uint64_t end = 0;
  for (int index = 0; index < intervals.steps_size(); index += 2) {
    const uint64_t begin = end + intervals.steps(index);
    end = begin + intervals.steps(index + 1);
    if (end > limit) throw Malformed("intervals");
    set.add({static_cast<uint32_t>(begin), static_cast<uint32_t>(end)});
  }
  return set;
}

}  // namespace epocharray::wire
