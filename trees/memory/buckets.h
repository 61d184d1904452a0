// The top of a tree: planes that cut space into buckets of about equally many points.
#pragma once

#include <span>
#include <vector>

#include "epocharray/checkout.hpp"
#include "trees/memory/planes.h"

namespace epocharray::trees {

/// A k-d tree of the planes that `choose_planes` gave. It takes under 100 bytes a bucket, and every
/// worker has it. Its const functions are thread-safe.
class Buckets {
 public:
  Buckets() = default;
  explicit Buckets(std::span<const Plane> planes);

  std::uint64_t count() const { return forks_.size() / 2; }
  /// Where the k-d tree divides a subtree's two or more buckets: the first of its second half.
  std::uint64_t middle(Range buckets) const;

  /// Tells it how many points each bucket has. The next four functions need that.
  void set_sizes(std::span<const std::uint64_t> sizes);
  /// Where the bucket's points start; or, for `count()`, where the last one's end.
  std::uint64_t offset(std::uint64_t bucket) const { return offsets_[bucket]; }
  Range points_of(std::uint64_t bucket) const { return {offsets_[bucket], offsets_[bucket + 1]}; }
  /// The bucket in which the point of that index is stored.
  std::uint64_t holding(std::uint64_t point_index) const;
  std::uint64_t most_points() const;

  /// Finds the bucket in whose box each point lies.
  void route(std::span<const Point> points, std::span<std::uint32_t> buckets) const;

  /// One bucket's box. It answers faster than `route` for points that are mostly inside it.
  class Cell {
   public:
    Cell(const Buckets& buckets, std::uint64_t bucket);
    std::uint32_t route(const Point& point) const {
      bool inside = true;
      for (int axis = 0; axis < 3; ++axis) {
        inside &=
            (point.position[axis] > box_.low[axis]) & (point.position[axis] < box_.high[axis]);
      }
      std::uint32_t bucket = bucket_;
      if (!inside) buckets_.route({&point, 1}, {&bucket, 1});
      return bucket;
    }

   private:
    const Buckets& buckets_;
    std::uint32_t bucket_;
    Box box_;
  };

 private:
  std::uint32_t root() const { return forks_[0].next[0]; }

  std::vector<Plane> forks_;  // The planes, and then one for each bucket, which leads to itself.
  std::vector<std::uint64_t> offsets_;  // Where each bucket's points start, and the last end.
};

}  // namespace epocharray::trees
