#include "trees/resident/searches.h"

namespace epocharray::trees {
namespace {

constexpr std::uint64_t kBatchesPerThread = 8;
/// A smaller batch is not worth a thread's start.
constexpr std::uint64_t kLeastBatchPoints = 512;
/// A batch's lists then take 2 MiB.
constexpr std::uint64_t kNeighboursPerBatch = 1 << 17;
constexpr std::uint64_t kMatchesPerBucket = 1 << 13, kMostBuckets = 1024;
constexpr std::uint64_t kLeastLeafPoints = 1;
/// A leaf of queries may span so many leaves of references.
constexpr std::uint64_t kSpannedLeaves = 8;

std::uint64_t batch_points(const Threads& threads, const ResidentTree& queries) {
  return std::clamp(queries.size() / kBatchesPerThread / threads.count(), kLeastBatchPoints,
                    Batch::kMaxPoints);
}

}  // namespace

// A traversal opens every source that touches the box of a leaf of queries. If a hundred queries
// were one leaf, that would be the whole tree.
TreeShape shape_for_queries(TreeShape shape, std::uint64_t queries, std::uint64_t references) {
  shape.leaf_points = std::clamp<std::uint64_t>(
      kSpannedLeaves * shape.leaf_points * queries / std::max<std::uint64_t>(references, 1),
      kLeastLeafPoints, shape.leaf_points);
  return shape;
}

void find_neighbours(Threads& threads, const ResidentTree& queries, const ResidentTree& references,
                     const SearchSettings& settings,
                     const std::function<void(std::span<const Point>, NeighbourSearch&)>& sink) {
  EA_CHECK(queries.space() == references.space());
  const auto roots =
      queries.cut(std::min(batch_points(threads, queries), kNeighboursPerBatch / settings.k));
  std::vector<std::unique_ptr<NeighbourSearch>> searches(threads.count());
  queries.for_each(threads, roots, [&](std::size_t, const Subtree& batch, int thread) {
    std::unique_ptr<NeighbourSearch>& search = searches[thread];
    if (!search) search = NeighbourSearch::make(settings);
    const auto sources = references.reader(threads);
    search->run(batch.nodes, batch.points, *sources);
    sink(batch.points, *search);
  });
}

PairTotals count_pairs(Threads& threads, const ResidentTree& queries,
                       const ResidentTree* references, const PairBins& bins) {
  const ResidentTree& sources = references ? *references : queries;
  EA_CHECK(queries.space() == sources.space());
  const PairCounter counter(sources.space(), bins);
  std::vector sums(threads.count(), std::vector<PairCounter::Sum>(counter.bins()));
  const auto count = [&](std::size_t, const Subtree& batch, int thread) {
    counter.add(batch.nodes, batch.points, references ? std::nullopt : std::optional(batch.first),
                *sources.reader(threads), sums[thread]);
  };
  queries.for_each(threads, queries.cut(batch_points(threads, queries)), count);
  return counter.total(sums);
}

ResidentMatches::ResidentMatches(Threads& threads, const ResidentTree& queries,
                                 const ResidentTree* references, double radius)
    : threads_(threads),
      queries_(queries),
      sources_(references ? *references : queries),
      is_one_set_(references == nullptr),
      radius_(radius),
      roots_(queries.cut(batch_points(threads, queries))) {
  EA_CHECK(queries.space() == sources_.space());
  queries.for_each(threads, roots_, [&](std::size_t, const Subtree& batch, int) {
    size_ += count_matches(queries_in(batch), *sources_.reader(threads));
  });
}

MatchQueries ResidentMatches::queries_in(const Subtree& subtree) const {
  return {subtree.nodes, subtree.points, radius_,
          is_one_set_ ? std::optional(subtree.first) : std::nullopt};
}

void ResidentMatches::list(const Matches::Measure& measure, const Sink& sink) const {
  const auto wanted = std::clamp<std::uint64_t>(size() / kMatchesPerBucket, 1, kMostBuckets);
  const int row_bits = std::bit_width(queries_.rows() / wanted);
  MemoryShuffle<Match> by_row(size(), roots_.size(), (queries_.rows() >> row_bits) + 1);
  std::vector<std::vector<Match>> buffers(threads_.count());
  queries_.for_each(threads_, roots_, [&](std::size_t run, const Subtree& batch, int thread) {
    std::vector<Match>& found = buffers[thread];
    found.clear();
    find_matches(queries_in(batch), *sources_.reader(threads_), measure,
                 [&](auto some) { found.insert(found.end(), some.begin(), some.end()); });
    by_row.add_by(run, found, [row_bits](const Match& match) { return match.id >> row_bits; });
  });
  buffers.clear();
  by_row.for_each_bucket(threads_, [&](std::uint64_t, std::uint64_t first, std::span<Match> some) {
    Match::sort(some);
    sink(first, some);
  });
}

}  // namespace epocharray::trees
