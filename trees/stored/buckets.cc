#include "trees/stored/buckets.h"

#include <numeric>

namespace epocharray::trees {

Buckets::Buckets(std::vector<Plane> top_planes, RawArray partition_planes,
                 std::optional<Offsets> offsets)
    : top_planes_(std::move(top_planes)),
      partition_planes_(std::move(partition_planes)),
      per_partition_(partition_planes_.info().record_bytes / sizeof(Plane)),
      offsets_(std::move(offsets)) {}

Checkout<const Plane> Buckets::planes_of(std::uint64_t partition) const {
  return partition_planes_.read({partition, partition + 1}).as<const Plane>();
}

// The points are grouped by partition, so that each partition's planes are checked out once.
void Buckets::route(std::span<const Point> points, std::span<std::uint32_t> buckets) const {
  if (partitions() == 1) return PlaneTree(planes_of(0).span()).route(points, buckets);
  constexpr std::size_t kGroupedPoints = 1 << 13;
  std::vector<std::uint32_t> ends(partitions()), grouped;
  for (std::size_t first = 0; first < points.size(); first += kGroupedPoints) {
    const auto some = points.subspan(first, std::min(kGroupedPoints, points.size() - first));
    const auto to = buckets.subspan(first, some.size());
    top().route(some, to);
    std::ranges::fill(ends, 0);
    for (const std::uint32_t partition : to) ++ends[partition];
    std::exclusive_scan(ends.begin(), ends.end(), ends.begin(), 0u);
    grouped.resize(some.size());
    for (std::uint32_t i = 0; i < some.size(); ++i) grouped[ends[to[i]]++] = i;

    for (std::uint32_t partition = 0, begin = 0; begin < some.size(); begin = ends[partition++]) {
      const auto chosen = std::span(grouped).subspan(begin, ends[partition] - begin);
      if (chosen.empty()) continue;
      PlaneTree(planes_of(partition).span()).route_chosen(some, chosen, to);
      for (const std::uint32_t i : chosen) to[i] += partition * per_partition_;
    }
  }
}

std::vector<Plane> Buckets::all_planes() const {
  constexpr std::uint64_t kMostBytes = 1 << 20;
  if (count() * sizeof(Plane) > kMostBytes) return {};
  std::vector<Plane> below(count());
  partition_planes_.get(0, std::as_writable_bytes(std::span(below)));
  return graft_planes(top_planes_, std::move(below));
}

std::uint32_t Buckets::bucket_of(const Point& point) const {
  const std::uint32_t partition = top().leaf_of(point.position, point.id);
  return partition * per_partition_ +
         PlaneTree(planes_of(partition).span()).leaf_of(point.position, point.id);
}

Buckets Buckets::with_sizes(Job& job, const Offsets::Measure& measure) const {
  const std::string stem = partition_planes_.name() + ".offsets";
  const bool is_first_taken = offsets_ && offsets_->name() == stem + "0";
  Buckets sized = *this;
  sized.offsets_.emplace(job, stem + (is_first_taken ? "1" : "0"), count(), measure);
  return sized;
}

void Buckets::drop_offsets() const {
  if (offsets_) offsets_->drop();
}

void Buckets::drop() const {
  drop_offsets();
  drop_planes();
}

Buckets::Cell::Cell(const Buckets& buckets, std::uint64_t bucket)
    : buckets_(buckets), bucket_(bucket) {
  std::swap(box_.low, box_.high);  // Turns the empty box into all of space.
  const std::uint64_t partition = bucket / buckets.per_partition_;
  buckets.top().clip(box_, partition);
  PlaneTree(buckets.planes_of(partition).span()).clip(box_, bucket % buckets.per_partition_);
}

}  // namespace epocharray::trees
