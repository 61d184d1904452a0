#include "trees/tree_writer.h"

#include "trees/local_tree.h"

namespace epocharray::trees {

void sort_and_write(Phase& phase, const Tree& tree, std::uint64_t bucket,
                    std::span<const Point> points, std::span<std::uint64_t> workspace) {
  const Range place = tree.buckets.points_of(bucket);
  if (!place.empty()) tree.points.prefetch(place, Intent::overwrite);
  LocalTree local;
  local.build(points, workspace, tree.shape.leaf_points);
  if (!tree.nodes.fits(tree.buckets, bucket, local)) {
    local.build(points, workspace, tree.shape.leaf_points, tree.nodes.safe_leaf_points());
  }
  for (std::uint64_t first = place.begin; first < place.end;) {
    const auto block =
        tree.points.overwrite({first, std::min(place.end, tree.points.block_of(first).end)});
    local.arrange(points, first - place.begin, block.span());
    first += block.size();
  }
  if (tree.shape.summarizer) local.summarize(points, *tree.shape.summarizer);
  tree.nodes.put_subtree(tree.buckets, bucket, local);
  phase.sum("nodes", local.nodes().size());
}

Tree new_tree(Job& job, Tree tree, const std::string& previous) {
  const std::string name = tree.name + (previous == tree.name + ".tree0" ? ".tree1" : ".tree0");
  tree.points = fresh_array<Point>(job, name, tree.layout.points);
  tree.nodes = NodeArray(job, name + ".nodes", tree.buckets, tree.shape);
  return tree;
}

void join_buckets(Job& job, Tree& tree, const PassResults& results) {
  const std::uint64_t nodes = results.integer("nodes", Reduce::sum) + tree.buckets.count() - 1;
  tree.node_bytes = nodes * tree.nodes.array().info().record_bytes;
  job.phase("join " + tree.name, [&](Phase& phase) {
    phase.for_each(1,
                   [&](std::uint64_t) { tree.nodes.put_top(tree.buckets, tree.shape.summarizer); });
  });
}

}  // namespace epocharray::trees
