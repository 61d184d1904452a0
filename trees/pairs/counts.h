// Exact counts of pairs by their distance, as for a correlation function.
#pragma once

#include "trees/sweep.h"
#include "trees/tiles.h"

namespace epocharray::trees {

/// For trees whose points have weights (`weight_of`): each node gets the sum of its points'
/// weights.
const Summarizer& weight_sums();

struct PairBins {
  /// The edges ascend, from 0 or more. Bin i has the pairs with edges[i] <= distance < edges[i +
  /// 1]. The distance is the float64 square root of Space::squared_distance.
  std::vector<double> edges;
  /// Also sum the products of the points' weights. The references' tree must have `weight_sums`.
  /// It is off since plain counts need no weights; set it if the points have some. Nothing was
  /// measured, and no journal entry has it.
  bool weighted = false;

  /// Throws UsageError unless there are two edges or more, and they ascend. A count itself lets
  /// an edge repeat, as it may after a change of units, and leaves that bin empty.
  void check(bool may_repeat = false) const;
};

struct PairTotals {
  std::vector<std::int64_t> pairs;  ///< For each bin.
  std::vector<double> weights;      ///< Empty unless they were asked for.
};

/// Counts the pairs of some points in memory with those of any tree. It needs no job. Thread-safe.
class PairCounter {
 public:
  using Sum = TileKernels::Sum;

  PairCounter(const Space& space, const PairBins& bins);

  std::size_t bins() const { return limits_.size() - 1; }
  /// Adds to `sums`, which has one for each bin. Give `own_first` if the points are those of the
  /// source tree from that index on. Each is then paired only with the points before it.
  void add(std::span<const Node> nodes, std::span<const Point> points,
           std::optional<std::uint64_t> own_first, TreeReader& sources, std::span<Sum> sums) const;
  PairTotals total(std::span<const std::vector<Sum>> parts) const;

 private:
  std::vector<double> limits_;
  std::unique_ptr<const TileKernels> kernels_;
  bool weighted_;
};

/// Collective: a sweep. The pairs of one point of `queries` and one of `references`.
PairTotals count_pairs(Job& job, const Tree& queries, const Tree& references, const PairBins& bins);
/// The pairs of two different points of the tree, each pair once.
PairTotals count_pairs(Job& job, const Tree& tree, const PairBins& bins);

}  // namespace epocharray::trees
