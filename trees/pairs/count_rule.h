// The rule that counts pairs. It needs no job.
#pragma once

#include <cstring>

#include "trees/memory/compensated.h"
#include "trees/tiles.h"
#include "trees/traversal.h"

namespace epocharray::trees {

/// For each edge, the greatest squared distance whose root is less than it.
inline std::vector<double> limits_below(std::span<const double> edges) {
  std::vector<double> limits;
  for (const double edge : edges) {
    double limit = edge * edge;
    while (std::sqrt(limit) < edge) limit = std::nextafter(limit, kInfinity);
    while (limit >= 0 && std::sqrt(limit) >= edge) limit = std::nextafter(limit, -1);
    limits.push_back(limit < 0 ? -1 : limit);
  }
  return limits;
}

inline WeightSum operator+(WeightSum a, WeightSum b) {
  add_term(a.high, a.low, b.high, b.low);
  return a;
}

inline WeightSum total_weight(std::span<const Point> points) {
  WeightSum sum;
  for (const Point& point : points) add_term(sum.high, sum.low, weight_of(point));
  return sum;
}

inline WeightSum weight_in(const std::byte* summary) {
  WeightSum weight;
  std::memcpy(&weight, summary, sizeof weight);
  return weight;
}

inline void operator+=(TileKernels::Sum& sum, const TileKernels::Sum& more) {
  sum.pairs += more.pairs;
  add_term(sum.weight, sum.weight_low, more.weight, more.weight_low);
}

/// Two nodes, or two tiles, whose pairs all fall into one bin are counted at once. For other tiles,
/// only the limits that lie between the two tiles' least and greatest distance are tested.
///
/// P is Point to sum weights too, and otherwise SourcePoint.
template <class P>
class CountRule {
 public:
  static constexpr bool kWeighted = std::same_as<P, Point>;
  using Sum = TileKernels::Sum;

  /// Give `own_first` if the points are those of the source tree from that index on. Each is then
  /// paired only with the points before it. All arguments must outlive the rule.
  CountRule(std::span<const Node> nodes, std::span<const Point> points, const Space& space,
            const TileKernels& kernels, std::span<const double> limits,
            std::optional<std::uint64_t> own_first)
      : nodes_(nodes),
        points_(points),
        space_(space),
        kernels_(kernels),
        limits_(limits),
        own_first_(own_first),
        weights_(kWeighted ? nodes.size() : 0),
        sums_(limits.size() + 1),
        within_(limits.size() + 1) {
    if constexpr (kWeighted) sum_weights(0);
  }

  Verdict score(std::uint32_t query, const Source& source) {
    const Node &a = nodes_[query], &b = source.node;
    if (own_first_ && b.points.begin >= *own_first_ + a.points.end) return Verdict::done;
    const Range places = places_for(a.box, b.box);
    if (places.begin == limits_.size() || places.end == 0) return Verdict::done;
    if (!places.empty() || overlap(a, b)) return open_the_larger(a, b);
    sums_[places.begin].pairs += static_cast<std::int64_t>(a.points.size() * b.points.size());
    if constexpr (kWeighted) add_weight(places.begin, weights_[query], weight_in(source.summary));
    return Verdict::done;
  }

  void base_case(std::uint32_t query, const Source& source, std::span<const P> sources) {
    const Node& node = nodes_[query];
    const auto own = points_.subspan(node.points.begin, node.points.size());
    const TiledLeaf& a = query_tiles_.get(query, [&](TiledLeaf& leaf) { fill(leaf, own); });
    if (!overlap(node, source.node)) {
      return base_case(a, source_tiles_.get(source.index, [&](TiledLeaf& b) { fill(b, sources); }));
    }
    // The queries are this leaf, or a part of it at the end of a batch.
    fill(earlier_, sources.first(*own_first_ + node.points.begin - source.node.points.begin));
    if (earlier_.size() > 0) base_case(a, earlier_);
    base_case(a, a);
    for (std::size_t first = 0; first < own.size(); first += Tile::kPoints) {
      count_within_tile(own.subspan(first, a[first / Tile::kPoints].size));
    }
  }

  /// For each bin.
  std::span<const Sum> sums() const { return std::span(sums_).subspan(1, limits_.size() - 1); }

 private:
  static void fill(TiledLeaf& leaf, auto points) {
    leaf.assign(points);
    if constexpr (kWeighted) leaf.add_weights(points);
  }

  WeightSum sum_weights(std::uint64_t index) {
    const Node& node = nodes_[index];
    return weights_[index] =
               node.is_leaf() ? total_weight(points_.subspan(node.points.begin, node.points.size()))
                              : sum_weights(node.children) + sum_weights(node.children + 1);
  }

  /// Whether the two nodes share points. The source must not come wholly after the query.
  bool overlap(const Node& query, const Node& source) const {
    return own_first_ && source.points.end > *own_first_ + query.points.begin;
  }

  /// A distance's place is the number of limits below it, and so its bin plus one.
  std::size_t place_of(double squared) const {
    return std::ranges::lower_bound(limits_, squared) - limits_.begin();
  }
  /// The range from the lowest place that a pair of the boxes' points can have to the highest. It
  /// indexes the limits that may divide those pairs.
  Range places_for(const Box& a, const Box& b) const {
    return {place_of(space_.squared_gap(a, b)), place_of(space_.squared_span(a, b))};
  }

  /// If `a` and `b` are the same leaf, each tile is paired only with the tiles before it.
  void base_case(const TiledLeaf& a, const TiledLeaf& b) {
    TileKernels::Bounds bounds;
    for (std::size_t i = 0; i < a.size(); ++i) {
      const Range places = places_for(a[i].box, b.box());
      TileSet near = kernels_.tiles_near(a[i].box, b, limits_.back(), bounds);
      if (&a == &b) near &= (TileSet{1} << i) - 1;
      for_each_bit(near, [&](std::uint32_t j) {
        Range own{places.begin, places.begin};
        for (std::size_t place = places.begin; place < places.end; ++place) {
          own.begin += limits_[place] < bounds.gap[j];
          own.end += limits_[place] < bounds.span[j];
        }
        kWeighted ? weigh(a[i], b[j], own) : count(a[i], b[j], own);
      });
    }
  }

  void count(const Tile& a, const Tile& b, Range places) {
    if (!places.empty())
      kernels_.count_within(a, b, limits_.subspan(places.begin, places.size()), within_.data());
    within_[places.size()].pairs = a.size * b.size;
    std::int64_t nearer = 0;
    for (std::size_t i = 0; i <= places.size(); ++i) {
      sums_[places.begin + i].pairs += within_[i].pairs - nearer;
      nearer = within_[i].pairs;
    }
  }

  void weigh(const Tile& a, const Tile& b, Range places) {
    if (places.empty()) {
      sums_[places.begin].pairs += a.size * b.size;
      return add_weight(places.begin, a.total_weight, b.total_weight);
    }
    // The first and the last place are no bins.
    const std::size_t first = std::max<std::size_t>(places.begin, 1);
    const std::size_t last = std::min<std::size_t>(places.end, limits_.size() - 1);
    kernels_.weigh_between(a, b, limits_.subspan(first - 1, last - first + 2), within_.data());
    for (std::size_t place = first; place <= last; ++place) sums_[place] += within_[place - first];
  }

  void count_within_tile(std::span<const Point> points) {
    for (std::size_t i = 0; i < points.size(); ++i) {
      for (const Point& earlier : points.first(i)) {
        const double squared = space_.squared_distance(points[i].position, earlier.position);
        if (squared > limits_.back()) continue;
        const std::size_t place = place_of(squared);
        ++sums_[place].pairs;
        if constexpr (kWeighted) add_weight(place, {weight_of(points[i])}, {weight_of(earlier)});
      }
    }
  }

  void add_weight(std::size_t place, WeightSum a, WeightSum b) {
    add_product(sums_[place].weight, sums_[place].weight_low, a.high, a.low, b.high, b.low);
  }

  const std::span<const Node> nodes_;
  const std::span<const Point> points_;
  const Space& space_;
  const TileKernels& kernels_;
  const std::span<const double> limits_;
  const std::optional<std::uint64_t> own_first_;
  std::vector<WeightSum> weights_;  // Of each of `nodes_`.
  std::vector<Sum> sums_;           // For each place.
  std::vector<Sum> within_;
  TileCache query_tiles_, source_tiles_;
  TiledLeaf earlier_;
};

}  // namespace epocharray::trees
