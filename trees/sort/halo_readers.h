// Which other machines will read the points and nodes of a bucket.
#pragma once

#include <optional>

#include "epocharray/array.hpp"
#include "trees/memory/local_tree.h"

namespace epocharray::trees {

/// A traversal reads a layer of points and nodes around its machine's region: the halo. Every
/// extent has a backup on another machine anyway. If the backup lies on the machine across the
/// nearest face of the region, that machine reads most of its halo from its own disks.
/// journal/halos.md has the measurements.
///
/// This is an estimate from geometry. It serves for hints, and no result depends on it.
class HaloReaders {
 public:
  /// Returns a rank of the machine whose region holds the position, or nothing if that machine is
  /// the bucket's own.
  using ReaderAt = std::function<std::optional<int>(const Position& position)>;

  /// `cells` are those of the bucket's subtree.
  HaloReaders(std::span<const LocalTree::Cell> cells, const ReaderAt& reader_at);

  /// Cuts `records` into extents, and names for each the machine that will read most of it, if any
  /// will. The records are taken to be spread evenly over the bucket's points, in their order.
  std::vector<Home> of_extents(Range records, std::uint64_t records_per_extent) const;

 private:
  struct Read {
    Range points;  ///< Counted from the bucket's first point.
    int rank;
    double weight;
  };

  std::optional<int> main_reader(Range points) const;

  std::uint64_t points_ = 0;
  std::vector<Read> reads_;
};

}  // namespace epocharray::trees
