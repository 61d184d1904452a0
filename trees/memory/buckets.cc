#include "trees/memory/buckets.h"

#include <numeric>
#include <utility>

namespace epocharray::trees {

Buckets::Buckets(std::span<const Plane> planes) : forks_(planes.begin(), planes.end()) {
  for (std::uint32_t fork = planes.size(); fork < 2 * planes.size(); ++fork) {
    forks_.push_back({.next = {fork, fork}});
  }
}

std::uint64_t Buckets::middle(Range buckets) const {
  std::uint32_t fork = root();
  while (fork <= buckets.begin || fork >= buckets.end) {
    fork = forks_[fork].next[buckets.begin >= fork];
  }
  return fork;
}

void Buckets::set_sizes(std::span<const std::uint64_t> sizes) {
  offsets_.assign(sizes.size() + 1, 0);
  std::partial_sum(sizes.begin(), sizes.end(), offsets_.begin() + 1);
}

std::uint64_t Buckets::holding(std::uint64_t point_index) const {
  return std::ranges::upper_bound(offsets_, point_index) - offsets_.begin() - 1;
}

std::uint64_t Buckets::most_points() const {
  std::uint64_t most = 0;
  for (std::uint64_t i = 0; i < count(); ++i) most = std::max(most, points_of(i).size());
  return most;
}

// Many points descend together, a level at a time and without branches, so that their loads
// overlap. Depths differ widely, so those that have arrived drop out.
void Buckets::route(std::span<const Point> points, std::span<std::uint32_t> buckets) const {
  constexpr std::size_t kTogether = 128;
  const Plane* const forks = forks_.data();
  const std::uint32_t first_bucket = count();
  for (std::size_t first = 0; first < points.size(); first += kTogether) {
    std::array<std::uint32_t, kTogether> descending;
    std::size_t left = std::min(kTogether, points.size() - first);
    std::iota(descending.begin(), descending.begin() + left, 0u);
    const auto some = points.subspan(first, left);
    const auto at = buckets.subspan(first, left);
    std::ranges::fill(at, root());
    while (left > 0) {
      for (const std::uint32_t i : std::span(descending).first(std::exchange(left, 0))) {
        const Plane& plane = forks[at[i]];
        const std::uint32_t next = plane.next[plane.is_above(some[i].position, some[i].id)];
        at[i] = next;
        descending[left] = i;
        left += next < first_bucket;
      }
    }
    for (std::uint32_t& bucket : at) bucket -= first_bucket;
  }
}

Buckets::Cell::Cell(const Buckets& buckets, std::uint64_t bucket)
    : buckets_(buckets), bucket_(bucket) {
  std::swap(box_.low, box_.high);  // From nothing to everything.
  for (std::uint32_t fork = buckets.root(); fork < buckets.count();) {
    const Plane& plane = buckets.forks_[fork];
    const bool above = bucket >= fork;
    if (above) box_.low[plane.axis] = std::max(box_.low[plane.axis], plane.coordinate);
    if (!above) box_.high[plane.axis] = std::min(box_.high[plane.axis], plane.coordinate);
    fork = plane.next[above];
  }
}

}  // namespace epocharray::trees
