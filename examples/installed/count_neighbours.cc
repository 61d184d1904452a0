// For each object of a catalogue, counts the others within some distance, and writes the counts in
// the catalogue's order. docs/tutorial.md goes through it.
//
//     epocharray run --workers 4 --dir store -- ./count_neighbours stars.fits 0.01 counts.npy
#include <trees/files/input.h>
#include <trees/point_results.h>
#include <trees/traversal.h>

#include <iostream>

using namespace epocharray;
using namespace epocharray::trees;

struct CountNeighbours {
  const Batch& batch;
  Space space;
  double squared_radius;
  // Each count starts at -1, because every point will also meet itself.
  std::vector<std::int64_t> counts = std::vector<std::int64_t>(batch.points.size(), -1);

  Verdict score(std::uint32_t query, const Source& source) const {
    const Node &a = batch.nodes[query], &b = source.node;
    if (space.squared_gap(a.box, b.box) > squared_radius) return Verdict::done;
    return a.is_leaf() ? Verdict::open_source : Verdict::open_query;
  }

  void base_case(std::uint32_t query, const Source&, const auto& sources) {
    const Range range = batch.nodes[query].points;
    for (std::uint64_t i = range.begin; i < range.end; ++i) {
      for (const auto& source : sources) {
        counts[i] +=
            space.squared_distance(batch.points[i].position, source.position) <= squared_radius;
      }
    }
  }
};

int main(int argc, char** argv) {
  if (argc != 4) {
    std::cerr << "usage: count_neighbours CATALOGUE RADIUS OUTPUT\n";
    return 2;
  }
  const double radius = std::stod(argv[2]);

  Job job = Job::join();
  job.parameter("radius", radius);
  const PointDecoder catalogue(open_table(job, argv[1]));
  const Tree tree = build_tree(job, load_points(job, "counts", catalogue), {.leaf_points = 64});
  PointResults<std::int64_t> counts(job, tree, {argv[3]});
  counts.write(sweep(job, "count neighbours", tree, [&](const Batch& batch) {
    StoredTreeReader sources(tree);
    CountNeighbours rule{batch, tree.space, radius * radius};
    Traversal().run(batch.nodes, sources, rule);
    counts.set(batch, rule.counts);
  }));
  tree.drop();
}
