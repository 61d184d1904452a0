// The migrants that enter one bucket, and the order in which a step kicks them.
#pragma once

#include "trees/memory/local_tree.h"
#include "trees/sweep.h"

namespace epocharray::trees {

/// Some of a bucket's arrivals, with the tree over them that a kick needs.
class ArrivalBatch {
 public:
  /// `places` index both `arrivals` and `indices`. Without a `shape`, no tree is built.
  ArrivalBatch(Phase& phase, std::span<Point> arrivals, std::span<const std::uint64_t> indices,
               std::vector<std::uint32_t> places, const std::optional<TreeShape>& shape);
  ArrivalBatch(const ArrivalBatch&) = delete;

  /// Its points are copies.
  const Batch& batch() const { return batch_; }
  std::span<const std::uint32_t> places() const { return places_; }
  Point& original_of(std::uint32_t place) const { return arrivals_[places_[place]]; }

 private:
  void sort(const TreeShape& shape);

  std::span<Point> arrivals_;
  std::vector<std::uint32_t> places_;
  std::vector<Point> points_;
  std::vector<std::uint64_t> indices_;
  LocalTree tree_;
  Batch batch_;
};

/// Cuts a bucket's arrivals into batches, in a way that depends only on the tree.
///
/// The arrivals come from all around the bucket. Each is due soon after the bucket's own points
/// that are nearest to it, because both need mostly the same sources, which are then cached.
/// Arrivals from far away are instead due last, in the order of the tree.
class Arrivals {
 public:
  /// Reads them into `points`, which has room for exactly those. `workspace` has two words for
  /// each. The batches get trees if `needs_trees`.
  Arrivals(const Tree& tree, Phase& phase, std::uint64_t bucket, std::span<Point> points,
           std::span<std::uint64_t> workspace, bool needs_trees);

  /// The next batch, if it is due once the tree's points before `index` are done. Otherwise null.
  const Batch* due_by(std::uint64_t index) const;
  /// Removes the next batch.
  std::unique_ptr<ArrivalBatch> take();

 private:
  void read(const Tree& tree, std::uint64_t bucket);
  void put_in_order(const Tree& tree);
  void make_next();

  Phase& phase_;
  const Range own_;  // The bucket's own points.
  const std::span<Point> points_;
  const std::span<std::uint64_t> indices_;  // Each arrival's index in the tree.
  // The arrivals that are in no batch yet. The upper half of a word is the number of own points
  // that come first, and the lower half is a place in `points_`.
  std::span<std::uint64_t> waiting_;
  std::optional<TreeShape> shape_;
  std::unique_ptr<ArrivalBatch> next_;
  std::uint64_t next_due_ = 0;
};

}  // namespace epocharray::trees
