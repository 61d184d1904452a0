#include "trees/point_set.h"

namespace epocharray::trees {

void SetPoints::complete(std::uint64_t first, std::span<Point> changes) const {
  constexpr std::size_t kPointsAtOnce = 1 << 10;
  if (!before_) return;
  std::vector<Point> before;
  for (std::size_t done = 0; done < changes.size(); done += before.size()) {
    before.resize(std::min(kPointsAtOnce, changes.size() - done));
    before_->get(first + done, before);
    for (std::size_t i = 0; i < before.size(); ++i) toggle_carried(changes[done + i], before[i]);
  }
}

void SetPoints::get(std::uint64_t first, std::span<Point> into) const {
  array_.get(first, std::as_writable_bytes(into));
  complete(first, into);
}

void SetPoints::get_scattered(std::span<const Range> ranges, std::span<Point> into) const {
  array_.get_scattered(ranges, std::as_writable_bytes(into));
  for (const Range range : ranges) {
    complete(range.begin, into.first(range.size()));
    into = into.subspan(range.size());
  }
}

void SetPoints::prefetch(Range range) const {
  array_.prefetch(range);
  if (before_) before_->prefetch(range);
}

void SetPoints::discard(Range range) const {
  array_.discard(range);
  if (!before_) return;
  before_->sources().discard(range);
  before_->states().discard(range);
}

void SetPoints::drop() const {
  array_.drop();
  if (before_) before_->drop();
}

Array<Point> SetPoints::array() const {
  if (before_) throw UsageError("'" + array_.name() + "' has no whole points: use Then::settle");
  return Array<Point>(array_);
}

}  // namespace epocharray::trees
