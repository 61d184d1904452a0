// Counts the pairs of a catalogue's objects that are at most some distance apart, with a dual-tree
// rule of its own. docs/tutorial.md goes through it.
//
//     epocharray run --workers 4 --dir store -- ./close_pairs stars.fits 0.01
#include <trees/files/input.h>
#include <trees/sweep.h>
#include <trees/traversal.h>

#include <iostream>

using namespace epocharray;
using namespace epocharray::trees;

struct ClosePairs {
  const Batch& batch;
  Space space;
  double squared_radius;
  std::int64_t count = 0;

  Verdict score(std::uint32_t query, const Source& source) {
    const Node &a = batch.nodes[query], &b = source.node;
    if (space.squared_gap(a.box, b.box) > squared_radius)
      return Verdict::done;                                    // No pair is close.
    if (space.squared_span(a.box, b.box) <= squared_radius) {  // Every pair is.
      count += static_cast<std::int64_t>(a.points.size() * b.points.size());
      return Verdict::done;
    }
    const bool source_is_larger = b.box.squared_diagonal() > a.box.squared_diagonal();
    return source_is_larger && !b.is_leaf() ? Verdict::open_source : Verdict::open_query;
  }

  void base_case(std::uint32_t query, const Source&, std::span<const Point> sources) {
    const Range range = batch.nodes[query].points;
    for (const Point& point : batch.points.subspan(range.begin, range.size())) {
      for (const Point& source : sources) {
        count += space.squared_distance(point.position, source.position) <= squared_radius;
      }
    }
  }
};

int main(int argc, char** argv) {
  if (argc != 3) {
    std::cerr << "usage: close_pairs CATALOGUE RADIUS\n";
    return 2;
  }

  Job job = Job::join();
  const double radius = std::stod(argv[2]);
  job.parameter("radius", radius);
  const PointDecoder catalogue(open_table(job, argv[1]));
  const Tree tree = build_tree(job, load_points(job, "pairs", catalogue), {.leaf_points = 64});
  const PassResults results = sweep(job, "count pairs", tree, [&](const Batch& batch) {
    StoredTreeReader sources(tree);
    ClosePairs rule{batch, tree.space, radius * radius};
    Traversal().run(batch.nodes, sources, rule);
    batch.phase.sum("pairs", rule.count);
  });
  tree.drop();

  // Each point has met itself, and each pair has met from both sides.
  const auto pairs = (results.integer("pairs", Reduce::sum) - catalogue.table().rows) / 2;
  if (job.rank() == 0) std::cout << pairs << " close pairs\n";
}
