// Counts pairs of points by their distance, in the plainest way. It is the example of a rule: all
// that a new computation needs is a class like this one, run in a sweep. pairs/counts.h is faster.
//
//     sweep(job, "count pairs", tree, [&](const Batch& batch) {
//       StoredTreeReader sources(tree);
//       PairCounts rule(batch.nodes, batch.points, radii, tree.space);
//       Traversal().run(batch.nodes, sources, rule);
//       batch.phase.reduce("pairs", Reduce::sum, rule.counts());
//     });
#pragma once

#include "trees/traversal.h"

namespace epocharray::trees {

class PairCounts {
 public:
  /// `radii` ascend. Bin i gets the ordered pairs, a point with itself included, that are farther
  /// apart than radii[i - 1] and at most radii[i].
  PairCounts(std::span<const Node> nodes, std::span<const Point> points,
             std::span<const double> radii, const Space& space = {})
      : nodes_(nodes), points_(points), space_(space), counts_(radii.size() + 1) {
    for (const double radius : radii) squared_radii_.push_back(radius * radius);
  }

  Verdict score(std::uint32_t query, const Source& source) {
    const Node &a = nodes_[query], &b = source.node;
    const std::size_t bin = bin_of(space_.squared_gap(a.box, b.box));
    if (bin == bin_of(space_.squared_span(a.box, b.box))) {
      counts_[bin] += static_cast<std::int64_t>(a.points.size() * b.points.size());
      return Verdict::done;
    }
    return open_the_larger(a, b);
  }

  void base_case(std::uint32_t query, const Source&, std::span<const Point> sources) {
    const Range range = nodes_[query].points;
    for (const Point& point : points_.subspan(range.begin, range.size())) {
      for (const Point& source : sources) {
        ++counts_[bin_of(space_.squared_distance(point.position, source.position))];
      }
    }
  }

  std::span<const std::int64_t> counts() const { return {counts_.data(), squared_radii_.size()}; }

 private:
  std::size_t bin_of(double squared) const {
    return std::ranges::lower_bound(squared_radii_, squared) - squared_radii_.begin();
  }

  std::span<const Node> nodes_;
  std::span<const Point> points_;
  Space space_;
  std::vector<double> squared_radii_;
  std::vector<std::int64_t> counts_;  // The last is for pairs beyond every radius.
};

}  // namespace epocharray::trees
