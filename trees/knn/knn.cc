#include "trees/knn/knn.h"

#include <fmt/format.h>
#include <malloc.h>

#include <bit>

#include "dataflow/passes/arrays.h"

namespace epocharray::trees {
namespace {

/// A batch's lists then take 2 MiB.
constexpr std::uint64_t kNeighboursPerBatch = 1 << 17;
/// About what one search takes for such a batch.
constexpr std::uint64_t kSearchBytes = 10 << 20;
/// What a worker needs beside its cache for each peer's connections, and for the directory of each
/// worker that shares its machine.
constexpr std::uint64_t kBytesPerPeer = 4 << 10;
constexpr std::uint64_t kBytesPerNeighbour = 600 << 10;
constexpr std::uint64_t kCacheOverSearches = 8;

/// How much memory the searches take from the cache. One search fits in the memory that a worker
/// may use beside its cache, but in a large job the peers use up some of that. The shortfall is
/// taken from the cache, unless the cache is small. The searches of further threads fit in the
/// memory that the cache sets aside for each thread.
std::uint64_t bytes_to_reserve(const Job& job) {
  const std::uint64_t used_up =
      kBytesPerPeer * (job.size() - 1) + kBytesPerNeighbour * (job.size() / job.machines() - 1);
  const std::uint64_t bytes = std::min(kSearchBytes, used_up);
  return bytes <= job.pinnable_bytes() / kCacheOverSearches ? bytes : 0;
}

}  // namespace

void check_k(const SearchSettings& settings, std::uint64_t references, const std::string& origin) {
  if (settings.k < 1 || settings.k > kMaxNeighbours) {
    throw UsageError(fmt::format("k must be from 1 to {}, not {}", kMaxNeighbours, settings.k));
  }
  if (references < std::uint64_t(settings.k) + settings.exclude_self) {
    throw UsageError(fmt::format("{}: k = {} needs at least {} points, but there are {}", origin,
                                 settings.k, settings.k + settings.exclude_self, references));
  }
}

TreeNeighbours::TreeNeighbours(Job& job, const Tree& references, const SearchSettings& settings)
    : job_(job), references_(references), searches_(job.threads()) {
  for (auto& search : searches_) search = NeighbourSearch::make(settings);
}

/// The heap must have shrunk before the cache grows again.
TreeNeighbours::~TreeNeighbours() {
  searches_.clear();
  if (reservation_) malloc_trim(0);
}

NeighbourSearch& TreeNeighbours::of(const Batch& batch) {
  StoredTreeReader sources(references_, /*with_summaries=*/false);
  return of(batch, sources);
}

NeighbourSearch& TreeNeighbours::of(const Batch& batch, TreeReader& sources) {
  {
    // Reserved at the first use, since a step may have a search that it never uses.
    const std::lock_guard lock(reserving_);
    if (!reservation_) reservation_ = job_.scratch(bytes_to_reserve(job_));
  }
  NeighbourSearch& search = *searches_[Phase::thread_index()];
  search.run(batch.nodes, batch.points, sources);
  return search;
}

PassResults find_neighbours(Job& job, const Tree& queries, const Tree& references,
                            const SearchSettings& settings, const NeighbourSink& sink) {
  check_same_space(queries, references);
  if (queries.points.size() > 0) check_k(settings, references.points.size(), references.name);
  TreeNeighbours search(job, references, settings);
  const auto body = [&](const Batch& batch) { sink(batch, search.of(batch)); };
  return sweep(job, "neighbours " + queries.name, queries, body,
               std::min(Batch::kMaxPoints, std::bit_floor(kNeighboursPerBatch / settings.k)));
}

void store_neighbourhoods(Job& job, Tree& tree, int k) {
  tree.neighbourhoods.reset();
  const auto results =
      fresh_array<Neighbourhood>(job, tree.name + ".neighbourhoods", tree.points.size());
  find_neighbours(job, tree, tree, {.k = k, .keeps_lists = false},
                  [&](const Batch& batch, NeighbourSearch& found) {
                    std::vector<Neighbourhood> neighbourhoods(batch.points.size());
                    for (std::size_t i = 0; i < neighbourhoods.size(); ++i) {
                      neighbourhoods[i] = found.neighbourhood(i);
                    }
                    Phase::repeatable([&] { results.put(batch.first, neighbourhoods); });
                  });
  tree.neighbourhoods = results;
}

}  // namespace epocharray::trees
