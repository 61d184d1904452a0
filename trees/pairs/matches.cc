#include "trees/pairs/matches.h"

#include <fmt/format.h>

#include <boost/sort/pdqsort/pdqsort.hpp>

#include "dataflow/passes/arrays.h"
#include "trees/pairs/match_rule.h"

namespace epocharray::trees {
namespace {

[[noreturn]] void refuse_other_count() {
  throw UsageError(
      "the search finds other pairs than this run has counted. An older version judged pairs that "
      "are just on the radius differently. If one began this run, start again with --start-over in "
      "place of --resume");
}

MatchQueries queries_in(const Batch& batch, double radius, bool within_one_set) {
  return {batch.nodes, batch.points, radius,
          within_one_set ? std::optional(batch.first) : std::nullopt};
}

}  // namespace

void Match::sort(std::span<Match> matches) {
  boost::sort::pdqsort_branchless(
      matches.begin(), matches.end(), [](const Match& a, const Match& b) {
        // Distances are not negative, and so order as their bits do.
        const auto bits = [](const Match& match) {
          return std::bit_cast<std::uint64_t>(match.distance);
        };
        return a.id < b.id + (bits(a) < bits(b) + (a.reference_id < b.reference_id));
      });
}

Matches::Matches(Job& job, const std::string& name, const Tree& queries, const Tree* references,
                 double radius)
    : job_(job), name_(name), queries_(queries), references_(references), radius_(radius) {
  if (!(radius >= 0)) throw UsageError(fmt::format("a radius can't be {}", radius));
  const Tree& sources = references ? *references : queries;
  check_same_space(queries, sources);
  const auto counts = fresh_array<std::uint64_t>(job, name + ".counts", queries.layout.items());
  sweep_items(job, "count " + name, queries, [&](const SweepItem& item) {
    std::uint64_t count = 0;
    item.for_each_batch([&](const Batch& batch) {
      StoredTreeReader reader(sources, /*with_summaries=*/false);
      count += count_matches(queries_in(batch, radius, !references), reader);
    });
    counts.set(item.index, count);
  });
  offsets_ = Offsets(job, name + ".offsets", counts.size(),
                     [&](Range items, auto sizes) { counts.get(items.begin, sizes); });
  counts.drop();
}

Array<Match> Matches::store(const Measure& measure) const {
  const Array<Match> matches = fresh_array<Match>(job_, name_, size());
  const Tree& sources = references_ ? *references_ : queries_;
  sweep_items(job_, "find " + name_, queries_, [&](const SweepItem& item) {
    Range left = offsets_[item.index];
    const MatchSink put = [&](std::span<const Match> some) {
      if (some.size() > left.size()) refuse_other_count();
      matches.put(std::exchange(left.begin, left.begin + some.size()), some);
    };
    item.for_each_batch([&](const Batch& batch) {
      StoredTreeReader reader(sources, /*with_summaries=*/false);
      find_matches(queries_in(batch, radius_, !references_), reader, measure, put);
    });
    if (!left.empty()) refuse_other_count();
  });
  offsets_.drop();
  return matches;
}

}  // namespace epocharray::trees
