#include "trees/tree.h"

#include <fmt/format.h>

#include "trees/distribute.h"
#include "trees/tree_writer.h"

namespace epocharray::trees {
namespace {

Buckets choose_buckets(Job& job, const PointSet& set) {
  const ThreadScratch scratch(job, set.layout.samples() * sizeof(SamplePoint));
  const Results results = job.phase("cut " + set.name, [&](Phase& phase) {
    phase.for_each(1, [&](std::uint64_t) {
      const auto sample = scratch.get<SamplePoint>(set.layout.samples());
      set.get_sample(sample);
      const std::vector<Plane> planes = choose_planes(sample, set.layout.buckets);
      phase.gather_bytes("planes", 0, std::as_bytes(std::span(planes)));
    });
  });
  set.sample.drop();
  return Buckets(results.gathered<Plane>("planes"));
}

}  // namespace

void Tree::get(std::uint64_t first, std::span<Point> into) const {
  points.get(first, into);
  if (!neighbourhoods) return;
  std::vector<Neighbourhood> latest(into.size());
  neighbourhoods->get(first, latest);
  for (std::size_t i = 0; i < into.size(); ++i) into[i].neighbourhood = latest[i];
}

void Tree::prefetch(Range range) const {
  if (range.begin >= range.end) return;
  points.prefetch(range);
  if (neighbourhoods) neighbourhoods->prefetch(range);
}

// Half would make three times the points with both copies. The workers don't peak together, and
// each bucket leaves a few blocks behind that it shares with its neighbours.
double Tree::spare_disk() const {
  constexpr double kWithLargeBuckets = 0.45, kLeast = 0.34, kSharedBlocks = 4;
  const double shared_points = kSharedBlocks * points.records_per_block() * layout.buckets;
  return std::max(kLeast, kWithLargeBuckets - shared_points / (layout.points + 1));
}

void Tree::drop() const {
  points.drop();
  nodes.array().drop();
  if (neighbourhoods) neighbourhoods->drop();
}

Tree build_tree(Job& job, PointSet set, const TreeShape& shape) {
  Buckets buckets = choose_buckets(job, set);
  const auto route = [&](std::span<const std::byte> records, std::span<std::uint32_t> to) {
    buckets.route({reinterpret_cast<const Point*>(records.data()), to.size()}, to);
  };
  const std::string previous = set.points.name();
  const Runs runs =
      distribute(job, set.name + ".runs", set.points, set.layout, buckets.count(), route);
  buckets.set_sizes(runs.sizes());
  if (buckets.most_points() > set.layout.max_bucket_points) {
    runs.drop();
    throw UsageError(fmt::format("{} points of '{}' can't be told apart: are their ids unique?",
                                 buckets.most_points(), set.name));
  }

  Tree tree = new_tree(job, {set.name, set.layout, shape, std::move(buckets)}, previous);
  const Schedule schedule =
      Schedule::within_disk(tree.buckets.count(), tree.layout.lanes, tree.spare_disk(), 0);
  write_tree(job, tree, schedule, runs, {});
  runs.drop();
  return tree;
}

}  // namespace epocharray::trees
