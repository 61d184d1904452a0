#include "trees/sort/tree_writer.h"

#include "trees/memory/local_tree.h"
#include "trees/passes/arrays.h"

namespace epocharray::trees {
namespace {

/// Checking out blocks costs less in batches. One takes at most this part of a thread's memory.
constexpr std::uint64_t kMaxBatchBlocks = 16;
constexpr std::uint64_t kMemoryOverBatch = 16;

/// Fills a range of the tree's points, from its start to its end.
class Filler {
 public:
  Filler(const Tree& tree, Range range)
      : array_(tree.points),
        left_(range),
        batch_blocks_(std::clamp<std::uint64_t>(tree.layout.thread_bytes / kMemoryOverBatch /
                                                    sizeof(Point) / array_.records_per_block(),
                                                1, kMaxBatchBlocks)) {}

  void append(std::span<const Point> points) {
    while (!points.empty()) {
      if (room_.empty()) next_block();
      const std::size_t count = std::min(points.size(), room_.size());
      std::ranges::copy(points.first(count), room_.begin());
      points = points.subspan(count);
      room_ = room_.subspan(count);
    }
  }

 private:
  void next_block() {
    if (used_ == blocks_.size()) {
      const std::uint64_t end =
          array_.block_of(left_.begin).begin + batch_blocks_ * array_.records_per_block();
      const Range batch{left_.begin, std::min(left_.end, end)};
      blocks_.clear();
      blocks_ = array_.overwrite_batch({&batch, 1});
      used_ = 0;
      left_.begin = batch.end;
    }
    room_ = blocks_[used_++].span();
  }

  const Array<Point>& array_;
  Range left_;  // Not checked out yet.
  const std::uint64_t batch_blocks_;
  std::vector<Checkout<Point>> blocks_;
  std::size_t used_ = 0;
  std::span<Point> room_;
};

}  // namespace

void expect_bucket(const Tree& tree, std::uint64_t bucket) {
  tree.points.prefetch(tree.buckets.points_of(bucket), Intent::overwrite);
  tree.nodes.expect_subtree(tree.buckets, bucket);
}

void sort_and_write(Phase& phase, const Tree& tree, std::uint64_t bucket,
                    std::span<const Point> points, std::span<std::uint64_t> workspace) {
  expect_bucket(tree, bucket);
  LocalTree local;
  const auto build = [&](std::uint32_t min_leaf_points) {
    Filler filler(tree, tree.buckets.points_of(bucket));
    local.build(points, workspace, tree.shape, std::bind_front(&Filler::append, &filler),
                min_leaf_points);
  };
  build(1);
  if (!tree.nodes.fits(tree.buckets, bucket, local)) build(tree.nodes.safe_leaf_points());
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
  tree.nodes.put_top(job, tree.buckets, tree.shape.summarizer);
}

}  // namespace epocharray::trees
