// How a tree's nodes lie in their array.
//
// A traversal opens the top few levels of many distant buckets, and goes deep into only a few. So
// the array has three parts, and a record holds a node together with its summary:
//   the top      two nodes for each bucket: those above the buckets, and copies of their roots.
//   With
//                several partitions, the nodes above those come first, and then each one's own;
//   the upper levels   side by side, each bucket's root and the children of its widest nodes;
//   the regions  the rest of each bucket: its upper nodes, and then the subtrees of a few thousand
//                points below those. They are sized for the worst case, and what is never written
//                costs nothing.
#pragma once

#include "epocharray/job.hpp"
#include "trees/node.h"
#include "trees/stored/buckets.h"

namespace epocharray::trees {

class LocalTree;

/// A cheap handle that may be copied. Any thread may use it.
class NodeArray {
 public:
  NodeArray() = default;
  /// Collective. Makes the array.
  NodeArray(Job& job, const std::string& name, const Buckets& buckets, const TreeShape& shape);
  /// One that was made earlier.
  NodeArray(RawArray array, const TreeShape& shape);

  const RawArray& array() const { return array_; }
  std::size_t summary_bytes() const { return array_.info().record_bytes - sizeof(Node); }

  /// `summaries` may be null.
  void get(std::uint64_t first, std::span<Node> nodes, std::byte* summaries) const;
  Node get(std::uint64_t index) const;

  /// Any subtree whose leaves have this many points fits.
  std::uint32_t safe_leaf_points() const { return safe_leaf_points_; }
  bool fits(const Buckets& buckets, std::uint64_t bucket, const LocalTree& subtree) const;
  /// About the part of a bucket's region that its subtree will fill.
  Range likely_records(const Buckets& buckets, std::uint64_t bucket) const;
  /// Starts the round trips that `put_subtree` will need.
  void expect_subtree(const Buckets& buckets, std::uint64_t bucket) const;
  void put_subtree(const Buckets& buckets, std::uint64_t bucket, const LocalTree& subtree) const;
  /// Collective, once all subtrees are saved. Makes the nodes above them: those of each partition,
  /// and in a second phase those above the partitions, if there are several.
  void put_top(Job& job, const Buckets& buckets, const Summarizer* summarizer) const;

 private:
  static constexpr std::uint64_t kUpperNodes = 64;

  /// Joins the subtrees whose roots are at `roots`. The new nodes start at `first`, with their
  /// root.
  void join(const PlaneTree& planes, std::span<const Range> roots, std::uint64_t first,
            const Summarizer* summarizer) const;
  /// Where the nodes above a partition's buckets start.
  static std::uint64_t partition_top(const Buckets& buckets, std::uint64_t partition);
  static std::uint64_t upper(const Buckets& buckets, std::uint64_t bucket);
  /// Where a bucket's region starts; or, for the number of buckets, where the last one ends.
  std::uint64_t region(const Buckets& buckets, std::uint64_t bucket) const;

  RawArray array_;
  std::uint32_t safe_leaf_points_ = 1;
  std::uint64_t region_alignment_ = 1;  // In records. Only writers need it.
};

}  // namespace epocharray::trees
