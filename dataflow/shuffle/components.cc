#include "dataflow/shuffle/components.h"

#include <fmt/format.h>

#include "dataflow/passes/arrays.h"
#include "dataflow/shuffle/disjoint_sets.h"

namespace epocharray::dataflow {
namespace {

constexpr std::uint64_t kRegionsPerRegion = 16;
/// Merging takes about 100 bytes of memory for each edge.
constexpr std::uint64_t kEdgesPerMerge = 1 << 15;
/// The edges' shuffle gets a thread's memory divided by this. There are usually few edges, and the
/// pass that finds them needs the cache.
constexpr std::uint64_t kMemoryOverRun = 4;

using Edge = Components::Edge;

std::vector<Range> plan_rounds(const Layout& layout) {
  std::vector<Range> rounds{{0, std::max<std::uint64_t>(1, layout.items())}};
  for (Range last = rounds[0]; last.size() > 1; last = rounds.back()) {
    rounds.push_back({last.end, last.end + ceil_div(last.size(), kRegionsPerRegion)});
  }
  return rounds;
}

/// An edge goes to the smallest region that has both of its ends.
Router to_regions(const std::vector<Range>& rounds, std::uint64_t item_points) {
  return [=](std::span<const std::byte> records, std::span<std::uint32_t> buckets) {
    const auto* edges = reinterpret_cast<const Edge*>(records.data());
    for (std::size_t i = 0; i < buckets.size(); ++i) {
      std::uint64_t a = edges[i].a / item_points, b = edges[i].b / item_points, round = 0;
      for (; a != b; ++round) a /= kRegionsPerRegion, b /= kRegionsPerRegion;
      buckets[i] = rounds.at(round).begin + a;
    }
  };
}

Layout with_less_memory(Layout layout) {
  layout.thread_bytes /= kMemoryOverRun;
  return layout;
}

std::vector<std::uint64_t> distinct(std::vector<std::uint64_t> numbers) {
  std::ranges::sort(numbers);
  numbers.erase(std::unique(numbers.begin(), numbers.end()), numbers.end());
  return numbers;
}

}  // namespace

Components::Components(Job& job, const std::string& name, const Layout& layout,
                       std::uint64_t item_edges)
    : name_(name),
      rounds_(plan_rounds(layout)),
      edges_(job, with_less_memory(layout),
             {name + ".edges", sizeof(Edge), layout.items(), item_edges, rounds_.back().end,
              to_regions(rounds_, layout.item_points), /*is_light=*/true}),
      parents_(fresh_array<std::uint64_t>(job, name + ".parents", layout.points)) {}

void Components::finish(Job& job, const PassResults& results,
                        const std::function<void(std::span<Edge>)>& rename) {
  edges_.finish(job, results);
  const auto merge_region = [&](std::uint64_t bucket) {
    std::vector<Edge> edges;
    for (Range left{0, edges_.size_of(bucket)}; !left.empty(); left.begin += edges.size()) {
      edges.resize(std::min(left.size(), kEdgesPerMerge));
      edges_.read_part(bucket, {left.begin, left.begin + edges.size()},
                       std::as_writable_bytes(std::span(edges)));
      if (rename) rename(edges);
      merge(edges);
    }
  };
  for (int number = 1; const Range round : rounds_) {
    job.phase(fmt::format("merge {} {}/{}", name_, number++, rounds_.size()), [&](Phase& phase) {
      phase.for_each(round.size(), [&](std::uint64_t i) { merge_region(round.begin + i); });
    });
  }
  job.phase("drop the edges of " + name_, [&](Phase&) { edges_.drop(); });
}

// A worker reads its own writes, so each call builds on the ones before it.
void Components::merge(std::span<const Edge> edges) const {
  std::vector<std::uint64_t> ends;
  for (const Edge& edge : edges) ends.insert(ends.end(), {edge.a, edge.b});
  climb(ends);
  const std::vector<std::uint64_t> roots = distinct(ends);
  const auto place_of = [&](std::uint64_t root) {
    return static_cast<std::uint32_t>(std::ranges::lower_bound(roots, root) - roots.begin());
  };
  DisjointSets sets;
  sets.reset(roots.size());
  for (std::size_t i = 0; i < ends.size(); i += 2) {
    sets.join(place_of(ends[i]), place_of(ends[i + 1]));
  }
  std::vector<std::uint64_t> parents(roots.size());
  for (std::uint32_t i = 0; i < roots.size(); ++i) parents[i] = roots[sets.root_of(i)] + 1;
  parents_.scatter(roots, parents);
}

// A call of `merge` lengthens the path to a root by at most one step.
void Components::climb(std::span<std::uint64_t> vertices) const {
  std::vector<std::uint32_t> climbing(vertices.size());
  std::iota(climbing.begin(), climbing.end(), 0u);
  std::vector<std::uint64_t> asked, parents;
  while (!climbing.empty()) {
    asked.clear();
    for (const std::uint32_t i : climbing) asked.push_back(vertices[i]);
    parents.resize(asked.size());
    parents_.gather(asked, parents);
    std::size_t kept = 0;
    for (std::size_t k = 0; k < asked.size(); ++k) {
      if (parents[k] == 0 || parents[k] - 1 == asked[k]) continue;
      vertices[climbing[k]] = parents[k] - 1;
      climbing[kept++] = climbing[k];
    }
    climbing.resize(kept);
  }
}

std::vector<std::uint64_t> Components::roots_of(Range vertices) const {
  static_assert(kAlone + 1 == 0);
  std::vector<std::uint64_t> roots(vertices.size()), linked;
  parents_.get(vertices.begin, roots);
  for (std::uint64_t& root : roots) {
    if (--root != kAlone) linked.push_back(root);
  }
  climb(linked);
  for (auto next = linked.begin(); std::uint64_t & root : roots) {
    if (root != kAlone) root = *next++;
  }
  return roots;
}

}  // namespace epocharray::dataflow
