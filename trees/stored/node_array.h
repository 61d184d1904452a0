// How a tree's nodes lie in their array.
//
// A traversal opens the top few levels of many distant buckets, and goes deep into only a few. So
// the array has three parts. In each, a record holds a node together with its summary.
//  1. The top has two nodes for each bucket: the nodes above the buckets, and copies of the
//     buckets' roots. With several partitions, the nodes above the partitions come first, and then
//     those of each partition.
//  2. The upper levels of all buckets lie side by side. They are each bucket's root, and the
//     children of its widest nodes.
//  3. Each bucket has a region for the rest of its nodes: first those down to the subtrees of a few
//     thousand points, and then those subtrees. A region is sized for the worst case, since records
//     that are never written cost nothing.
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
  /// A handle to an array that exists already.
  NodeArray(RawArray array, const TreeShape& shape);

  const RawArray& array() const { return array_; }
  std::size_t summary_bytes() const { return array_.info().record_bytes - sizeof(Node); }

  /// `summaries` may be null.
  void get(std::uint64_t first, std::span<Node> nodes, std::byte* summaries) const;
  Node get(std::uint64_t index) const;

  /// A subtree always fits its bucket's region if every leaf has at least this many points.
  std::uint32_t safe_leaf_points() const { return safe_leaf_points_; }
  bool fits(const Buckets& buckets, std::uint64_t bucket, const LocalTree& subtree) const;
  /// About the part of a bucket's region that its subtree will fill.
  Range likely_records(const Buckets& buckets, std::uint64_t bucket) const;
  /// About where the nodes below a small one lie. Nothing if they begin in the upper levels.
  std::optional<Range> likely_records_below(const Buckets& buckets, const Node& node) const;
  /// Starts the claims that `put_subtree` will need, so that it need not wait for their round
  /// trips.
  void expect_subtree(const Buckets& buckets, std::uint64_t bucket) const;
  void put_subtree(const Buckets& buckets, std::uint64_t bucket, const LocalTree& subtree) const;
  /// Collective, once all subtrees are saved. Makes the nodes above them: those of each partition,
  /// and then, if there are several partitions, those above the partitions in a second phase.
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
