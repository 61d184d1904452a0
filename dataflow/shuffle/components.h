// The connected components of a graph that need not fit in any memory.
#pragma once

#include "dataflow/shuffle/shuffle.h"

namespace epocharray::dataflow {

/// The vertices are numbers below the layout's `points`. The algorithm is fast if most edges join
/// numbers that are close to each other, as the indices of neighbouring points in a tree are.
///
/// It is a union-find whose parents lie in an array. The first round merges the edges whose ends
/// both lie among the vertices of one item. Each further round merges the edges within regions that
/// are sixteen times as large, until one region has all vertices. So the number of rounds depends
/// on the layout alone, and not on the graph. Each region is merged by one thread, which holds only
/// a part of the region's edges in memory at a time.
class Components {
 public:
  struct Edge {
    std::uint64_t a, b;
  };
  /// The root of a vertex that has no edge.
  static constexpr std::uint64_t kAlone = ~std::uint64_t{0};

  /// Collective. One pass over the layout's items then sends the edges, and each item sends at most
  /// `item_edges`.
  Components(Job& job, const std::string& name, const Layout& layout, std::uint64_t item_edges);
  /// The writer by which an item sends its Edges, as bytes.
  Shuffle::Writer writer(Phase& phase, std::uint64_t item) const { return {edges_, phase, item}; }
  /// Collective, with the results of that pass. `rename` may change the ends of some edges just
  /// before they are merged, each to a vertex of the same item.
  void finish(Job& job, const PassResults& results,
              const std::function<void(std::span<Edge>)>& rename = nullptr);

  /// Returns for each vertex the *root*, which is the lowest vertex of its component, or kAlone.
  /// Call it in a phase after `finish`, on any thread.
  std::vector<std::uint64_t> roots_of(Range vertices) const;
  /// Replaces each vertex by its root, but leaves a vertex that has no edge. Call it as `roots_of`.
  void climb(std::span<std::uint64_t> vertices) const;
  /// Starts to fetch what `roots_of` will read.
  void prefetch(Range vertices) const { parents_.prefetch(vertices); }
  /// Collective.
  void drop() const { parents_.drop(); }

 private:
  void merge(std::span<const Edge> edges) const;

  std::string name_;
  /// The regions of each round are consecutive buckets of `edges_`.
  std::vector<Range> rounds_;
  Shuffle edges_;
  /// A vertex's parent plus one. A root is its own parent, and a vertex without edges has 0.
  Array<std::uint64_t> parents_;
};

}  // namespace epocharray::dataflow
