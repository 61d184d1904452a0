// The top of a tree: planes that cut space into buckets of about equally many points.
#pragma once

#include "dataflow/passes/offsets.h"
#include "trees/memory/planes.h"

namespace epocharray::trees {

/// Space is cut in two levels: into partitions, and each of those into equally many buckets. Every
/// worker has the planes between the partitions, which are a few for each machine. The planes
/// within them, and the buckets' sizes, lie in arrays. So the functions marked "In a phase" read
/// those arrays, and work only inside a phase. A copy refers to the same arrays. The const
/// functions are thread-safe.
class Buckets {
 public:
  Buckets() = default;
  /// `partition_planes` has a record for each partition, with a plane for each of its buckets.
  Buckets(std::vector<Plane> top_planes, RawArray partition_planes,
          std::optional<Offsets> offsets = std::nullopt);

  /// The constructor's arguments, for saving a description of the tree.
  const std::vector<Plane>& top_planes() const { return top_planes_; }
  const RawArray& partition_planes() const { return partition_planes_; }
  const Offsets& offsets() const { return *offsets_; }

  std::uint64_t count() const { return partitions() * per_partition(); }
  std::uint64_t partitions() const { return top_planes_.size(); }
  std::uint64_t per_partition() const { return per_partition_; }
  /// The tree of planes whose leaves are the partitions.
  PlaneTree top() const { return PlaneTree(top_planes_); }
  /// In a phase. The planes of a PlaneTree whose leaves are the partition's buckets.
  Checkout<const Plane> planes_of(std::uint64_t partition) const;

  /// In a phase. Finds the bucket in whose box each point lies.
  void route(std::span<const Point> points, std::span<std::uint32_t> buckets) const;

  /// In a phase. A copy of all planes, for a PlaneTree whose leaves are the buckets. Such a tree is
  /// faster than `route` for points from all over space. Empty if they would take too much memory.
  std::vector<Plane> all_planes() const;

  /// Collective. Returns the same buckets with sizes: the numbers of points that `measure` gives.
  /// The sizes go into a new array, so this object stays valid. The functions from `total_points`
  /// to `holding` need sizes.
  Buckets with_sizes(Job& job, const Offsets::Measure& measure) const;

  std::uint64_t total_points() const { return offsets_->total(); }
  std::uint64_t most_points() const { return offsets_->largest(); }
  /// In a phase. Where the bucket's points start; or, for `count()`, where the last one's end.
  std::uint64_t offset(std::uint64_t bucket) const { return offsets_->start(bucket); }
  /// In a phase.
  Range points_of(std::uint64_t bucket) const { return (*offsets_)[bucket]; }
  /// In a phase. The bucket in which the point of that index is stored.
  std::uint64_t holding(std::uint64_t point_index) const { return offsets_->holding(point_index); }

  /// Collective. `drop_offsets` drops only the sizes, since another object may share the planes.
  void drop_offsets() const;
  void drop_planes() const { partition_planes_.drop(); }
  void drop() const;

  /// One bucket's box. It answers faster than `route` for points that are mostly inside it. In a
  /// phase.
  class Cell {
   public:
    Cell(const Buckets& buckets, std::uint64_t bucket);
    std::uint32_t route(const Point& point) const {
      return surrounds(point.position) ? bucket_ : buckets_.bucket_of(point);
    }
    /// Whether a position is inside it, and not on a face.
    bool surrounds(const Position& position) const { return box_.surrounds(position); }
    const Box& box() const { return box_; }
    std::uint32_t bucket() const { return bucket_; }

   private:
    const Buckets& buckets_;
    std::uint32_t bucket_;
    Box box_;
  };

 private:
  std::uint32_t bucket_of(const Point& point) const;

  std::vector<Plane> top_planes_;
  RawArray partition_planes_;
  std::uint64_t per_partition_ = 0;
  std::optional<Offsets> offsets_;
};

}  // namespace epocharray::trees
