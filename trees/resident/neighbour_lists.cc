#include "trees/resident/neighbour_lists.h"

#include "trees/memory_tree.h"

namespace epocharray::trees {
namespace {

constexpr std::uint64_t kPiecePoints = 512;
constexpr TreeShape kPieceShape{.leaf_points = 256};

/// In both functions, `lists` has only the piece's rows and offsets, but the neighbours of all.
void list_nearest(const Subtree& piece, NeighbourSearch& found, const Matches::Measure& measure,
                  std::uint64_t next, const NeighbourLists& lists) {
  for (std::size_t i = 0; i < piece.points.size(); ++i) {
    lists.offsets[i] = next;
    for (const Neighbour& neighbour : found.neighbours(i)) {
      lists.neighbours[next] = neighbour.id;
      lists.distances[next++] = measure(neighbour.squared_distance);
    }
  }
}

/// The `id` of a match is its point's place in the piece.
void list_matches(std::span<Match> matches, Range places, const NeighbourLists& lists) {
  EA_CHECK(matches.size() == places.size() + lists.rows.size());
  Match::sort(matches);
  auto match = matches.begin();
  for (std::uint64_t i = 0, next = places.begin; i < lists.rows.size(); ++i) {
    lists.offsets[i] = next;
    for (; match != matches.end() && match->id == i; ++match) {
      if (match->reference_id == lists.rows[i]) continue;
      lists.neighbours[next] = match->reference_id;
      lists.distances[next++] = match->distance;
    }
  }
}

}  // namespace

NeighbourLister::NeighbourLister(Threads& threads, const AnyTree& tree, Range points,
                                 const Reach& reach)
    : threads_(threads),
      tree_(tree),
      points_(points),
      reach_(reach),
      pieces_(ceil_div(points.size(), kPiecePoints)),
      firsts_(pieces_.size() + 1) {
  threads.for_each(pieces_.size(), [&](std::uint64_t index, int) {
    std::vector<Point> own(piece(index).size());
    tree.get(points.begin + piece(index).begin, own);
    MemoryTree sorted(own, kPieceShape);
    Subtree& queries = pieces_[index];
    queries.points.assign(sorted.points().begin(), sorted.points().end());
    queries.nodes.assign(sorted.nodes().begin(), sorted.nodes().end());
    // Each point also matches itself.
    firsts_[index + 1] =
        reach.radius
            ? count_matches({queries.nodes, queries.points, *reach.radius}, *tree.reader()) -
                  own.size()
            : own.size() * reach.k;
  });
  std::partial_sum(firsts_.begin(), firsts_.end(), firsts_.begin());
}

Range NeighbourLister::piece(std::uint64_t index) const {
  return {index * kPiecePoints, std::min(points_.size(), (index + 1) * kPiecePoints)};
}

void NeighbourLister::list(const Matches::Measure& measure, const NeighbourLists& lists) const {
  EA_CHECK(lists.rows.size() == points_.size() && lists.offsets.size() == points_.size() + 1);
  EA_CHECK(lists.neighbours.size() == size() && lists.distances.size() == size());
  lists.offsets.back() = size();
  std::vector<std::unique_ptr<NeighbourSearch>> searches(threads_.count());
  threads_.for_each(pieces_.size(), [&](std::uint64_t index, int thread) {
    const Subtree& queries = pieces_[index];
    NeighbourLists own = lists;
    own.rows = lists.rows.subspan(piece(index).begin, queries.points.size());
    own.offsets = lists.offsets.subspan(piece(index).begin, queries.points.size());
    std::ranges::transform(queries.points, own.rows.begin(), &Point::id);
    const std::unique_ptr<TreeReader> sources = tree_.reader();
    const Range places{firsts_[index], firsts_[index + 1]};
    if (!reach_.radius) {
      std::unique_ptr<NeighbourSearch>& search = searches[thread];
      if (!search) search = NeighbourSearch::make({.k = reach_.k});
      search->run(queries.nodes, queries.points, *sources);
      return list_nearest(queries, *search, measure, places.begin, own);
    }
    std::vector<Point> numbered = queries.points;
    for (std::uint64_t place = 0; Point & point : numbered) point.id = place++;
    std::vector<Match> found;
    found.reserve(places.size() + numbered.size());
    find_matches({queries.nodes, numbered, *reach_.radius}, *sources, measure,
                 [&](auto some) { found.insert(found.end(), some.begin(), some.end()); });
    list_matches(found, places, own);
  });
}

}  // namespace epocharray::trees
