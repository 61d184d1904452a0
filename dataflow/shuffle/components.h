// The connected components of a graph that need not fit in any memory.
#pragma once

#include "dataflow/shuffle/shuffle.h"

namespace epocharray::dataflow {

/// The vertices are numbers below the layout's `points`. It is fast if most edges join numbers that
/// are close to each other, as those of neighbours in a tree's order are.
///
/// It is a union-find whose parents lie in an array. In the first round each item's edges within
/// its own vertices are merged. Each further round merges the edges within regions that are sixteen
/// times as large, until one region has all. So the number of rounds depends on the layout alone,
/// and not on the graph. One thread has a region to itself, and holds only a part of its edges.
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
  /// For the bytes of Edges.
  Shuffle::Writer writer(Phase& phase, std::uint64_t item) const { return {edges_, phase, item}; }
  /// Collective, with the results of that pass. `rename` may change the ends of some edges just
  /// before they are merged, each to a vertex of the same item.
  void finish(Job& job, const PassResults& results,
              const std::function<void(std::span<Edge>)>& rename = nullptr);

  /// In a later phase, on any thread. For each vertex, the lowest in its component, or kAlone.
  std::vector<std::uint64_t> roots_of(Range vertices) const;
  /// Likewise. Replaces each vertex by that root, or leaves it if it has no edge.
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
