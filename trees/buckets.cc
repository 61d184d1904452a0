#include "trees/buckets.h"

#include <numeric>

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

// Several points descend together and without branches, so that their loads overlap.
void Buckets::route(std::span<const Point> points, std::span<std::uint32_t> buckets) const {
  constexpr std::size_t kTogether = 16;
  for (std::size_t first = 0; first < points.size(); first += kTogether) {
    const std::size_t end = std::min(first + kTogether, points.size());
    std::ranges::fill(buckets.subspan(first, end - first), root());
    for (std::uint32_t least = root(); least < count();) {
      least = count();
      for (std::size_t i = first; i < end; ++i) {
        const Plane& plane = forks_[buckets[i]];
        buckets[i] = plane.next[plane.is_above(points[i].position, points[i].id)];
        least = std::min(least, buckets[i]);
      }
    }
    for (std::size_t i = first; i < end; ++i) buckets[i] -= count();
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
