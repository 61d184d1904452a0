#include "trees/pairs/counts.h"

#include <fmt/format.h>

#include "dataflow/passes/arrays.h"
#include "trees/pairs/count_rule.h"

namespace epocharray::trees {
namespace {

/// This limit keeps the reductions small.
constexpr std::size_t kMaxEdges = 10'000;
/// A little less than an int64 holds.
constexpr double kMaxPairs = 9e18;

using Sum = TileKernels::Sum;

class WeightSums final : public Summarizer {
 public:
  std::size_t summary_bytes() const override { return sizeof(WeightSum); }
  void of_leaf(const Node&, std::span<const Point> points, std::byte* out) const override {
    store(total_weight(points), out);
  }
  void of_parent(const Node&, Child first, Child second, std::byte* out) const override {
    store(weight_in(first.summary) + weight_in(second.summary), out);
  }

 private:
  static void store(WeightSum weight, std::byte* out) { std::memcpy(out, &weight, sizeof weight); }
};

/// It overflows before the high part does.
double low_part(const Sum& sum) { return std::isfinite(sum.weight_low) ? sum.weight_low : 0; }

void contribute(const Phase& phase, std::span<const Sum> sums, bool weighted) {
  std::vector<std::int64_t> pairs;
  std::vector<double> high, low;
  for (const Sum& sum : sums) {
    pairs.push_back(sum.pairs);
    high.push_back(sum.weight);
    low.push_back(low_part(sum));
  }
  phase.reduce("pairs", Reduce::sum, pairs);
  phase.reduce("rough", Reduce::sum, std::vector<double>(pairs.begin(), pairs.end()));
  if (!weighted) return;
  sum_exactly(phase, "weights", high);
  sum_exactly(phase, "weights", low);
}

PairTotals count(Job& job, const Tree& queries, const Tree& references, const PairBins& bins,
                 bool within_one_set) {
  bins.check(/*may_repeat=*/true);
  check_same_space(queries, references);
  if (bins.weighted && references.nodes.summary_bytes() != weight_sums().summary_bytes()) {
    throw UsageError(fmt::format("the tree '{}' was built without weight_sums", references.name));
  }
  const PairCounter counter(references.space, bins);

  // The sums go to an array, because the results of every save would stay in memory.
  const std::size_t count = counter.bins();
  const std::uint64_t items = queries.layout.items();
  const auto of_items = fresh_array<Sum>(job, queries.name + ".pair_sums", items * count);
  sweep_items(job, "count pairs of " + queries.name, queries, [&](const SweepItem& item) {
    std::vector<Sum> sums(count);
    item.for_each_batch([&](const Batch& batch) {
      StoredTreeReader sources(references, /*with_summaries=*/bins.weighted);
      counter.add(batch.nodes, batch.points,
                  within_one_set ? std::optional(batch.first) : std::nullopt, sources, sums);
    });
    of_items.put(item.index * count, sums);
  });
  const PassResults results{{job.phase("add up the pairs", [&](Phase& phase) {
    phase.for_each(items, [&](std::uint64_t item) {
      std::vector<Sum> sums(count);
      of_items.get(item * count, sums);
      contribute(phase, sums, bins.weighted);
    });
  })}};
  of_items.drop();

  for (const double pairs : results.reals("rough", Reduce::sum)) {
    if (pairs > kMaxPairs) throw UsageError("a bin has more pairs than an int64 holds");
  }
  PairTotals totals{results.integers("pairs", Reduce::sum), results.exact_sums("weights")};
  totals.pairs.resize(count);
  totals.weights.resize(bins.weighted ? totals.pairs.size() : 0);
  return totals;
}

}  // namespace

const Summarizer& weight_sums() {
  static const WeightSums sums;
  return sums;
}

void PairBins::check(bool may_repeat) const {
  if (edges.size() < 2 || edges.size() > kMaxEdges) {
    throw UsageError(fmt::format("bins need 2 to {} edges, not {}", kMaxEdges, edges.size()));
  }
  for (std::size_t i = 1; i < edges.size(); ++i) {
    const bool ascends = may_repeat ? edges[i] >= edges[i - 1] : edges[i] > edges[i - 1];
    if (edges[i - 1] >= 0 && ascends) continue;
    throw UsageError(fmt::format("the edges must ascend from 0 or more, but {} is followed by {}",
                                 edges[i - 1], edges[i]));
  }
}

PairCounter::PairCounter(const Space& space, const PairBins& bins)
    : limits_(limits_below(bins.edges)),
      kernels_(TileKernels::make(space)),
      weighted_(bins.weighted) {}

void PairCounter::add(std::span<const Node> nodes, std::span<const Point> points,
                      std::optional<std::uint64_t> own_first, TreeReader& sources,
                      std::span<Sum> sums) const {
  const auto run = [&]<class P>() {
    CountRule<P> rule(nodes, points, sources.space(), *kernels_, limits_, own_first);
    Traversal().run(nodes, sources, rule);
    for (std::size_t bin = 0; bin < sums.size(); ++bin) sums[bin] += rule.sums()[bin];
  };
  weighted_ ? run.operator()<Point>() : run.operator()<SourcePoint>();
}

PairTotals PairCounter::total(std::span<const std::vector<Sum>> parts) const {
  PairTotals totals;
  for (std::size_t bin = 0; bin < bins(); ++bin) {
    Sum sum;
    for (const std::vector<Sum>& part : parts) sum += part[bin];
    totals.pairs.push_back(sum.pairs);
    if (weighted_) totals.weights.push_back(sum.weight + low_part(sum));
  }
  return totals;
}

PairTotals count_pairs(Job& job, const Tree& queries, const Tree& references,
                       const PairBins& bins) {
  return count(job, queries, references, bins, /*within_one_set=*/false);
}

PairTotals count_pairs(Job& job, const Tree& tree, const PairBins& bins) {
  return count(job, tree, tree, bins, /*within_one_set=*/true);
}

}  // namespace epocharray::trees
