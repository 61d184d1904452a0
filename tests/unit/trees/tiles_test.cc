// The rules that are written with tiles, against loops over all pairs, with each instruction set.
#include <gtest/gtest.h>

#include "shapes.h"
#include "trees/fof/local_groups.h"
#include "trees/memory_tree.h"
#include "trees/pairs/count_rule.h"
#include "trees/pairs/counts.h"

namespace epocharray::trees {
namespace {

class TilesTest : public testing::TestWithParam<std::string> {
 protected:
  static MemoryTree tree_in(const Space& space) {
    std::vector<Point> points = make_shape(GetParam(), 1501);
    for (Point& point : points) {
      point.position = space.wrap(point.position);
      point.user = std::bit_cast<std::uint64_t>(point.id % 5 - 1.5);  // Their sums are exact.
    }
    return {points, {.leaf_points = 100, .summarizer = &weight_sums()}, 1, space};
  }

  static void for_each_pair(MemoryTree& tree, auto visit) {
    const std::span<const Point> points = tree.points();
    for (std::size_t i = 0; i < points.size(); ++i) {
      for (std::size_t j = 0; j < i; ++j) {
        visit(i, j, tree.space().squared_distance(points[i].position, points[j].position));
      }
    }
  }
};
INSTANTIATE_TEST_SUITE_P(, TilesTest, testing::ValuesIn(kShapes),
                         [](auto& at) { return at.param; });

TEST_P(TilesTest, PairsAreCountedAndWeighedExactly) {
  const std::vector<double> edges{0, 1e-9, 0.01, 0.25, 1, std::sqrt(2), 3};
  const std::vector<double> limits = limits_below(edges);
  for (const Space& space : {Space(), Space({0.5, 1.5, 7})}) {
    MemoryTree tree = tree_in(space);
    std::vector<TileKernels::Sum> expected(edges.size());
    for_each_pair(tree, [&](std::size_t i, std::size_t j, double squared) {
      auto& sum = expected[std::ranges::upper_bound(edges, std::sqrt(squared)) - edges.begin() - 1];
      sum.pairs += 1;
      sum.weight += weight_of(tree.points()[i]) * weight_of(tree.points()[j]);
    });
    for (const InstructionSet set : instruction_sets()) {
      const auto kernels = TileKernels::make(space, set);
      CountRule<SourcePoint> counts(tree.nodes(), tree.points(), space, *kernels, limits, 0);
      CountRule<Point> weights(tree.nodes(), tree.points(), space, *kernels, limits, 0);
      Traversal().run(tree.nodes(), tree, counts);
      Traversal().run(tree.nodes(), tree, weights);
      for (std::size_t bin = 0; bin + 1 < edges.size(); ++bin) {
        EXPECT_EQ(counts.sums()[bin].pairs, expected[bin].pairs)
            << int(set) << " bits, bin " << bin;
        EXPECT_EQ(weights.sums()[bin].weight, expected[bin].weight)
            << int(set) << " bits, bin " << bin;
      }
    }
  }
}

TEST_P(TilesTest, GroupsInMemoryAreExact) {
  MemoryTree tree = tree_in({});
  for (const double link : {0.0, 0.003, 0.03, 1.0}) {
    DisjointSets sets;
    sets.reset(tree.points().size());
    for_each_pair(tree, [&](std::size_t i, std::size_t j, double squared) {
      if (squared <= link * link) sets.join(i, j);
    });
    for (const InstructionSet set : instruction_sets()) {
      fof::LocalGroups groups(link, set);
      const auto labels = groups.find(tree.nodes(), tree.points());
      for (std::uint32_t i = 0, next = 0; i < labels.size(); ++i) {
        const std::uint32_t root = sets.root_of(i);
        ASSERT_EQ(labels[i], root == i ? next++ : labels[root])
            << link << ", " << int(set) << " bits";
      }
    }
  }
}

TEST_P(TilesTest, ThePointsNearABoxAreThoseWhoseGapIsSmallEnough) {
  const Space space({0.5, 1.5, 7});
  MemoryTree tree = tree_in(space);
  TiledLeaf leaf;
  leaf.assign(std::span<const Point>(tree.points().first(13)));
  for (const InstructionSet set : instruction_sets()) {
    for (const Node& node : tree.nodes()) {
      PointMask expected = 0;
      for (std::uint32_t i = 0; i < leaf.points(); ++i) {
        const Position& at = tree.points()[i].position;
        expected |= (space.squared_gap({at, at}, node.box) <= 0.04) << i;
      }
      ASSERT_EQ(TileKernels::make(space, set)->points_near(leaf[0], node.box, 0.04), expected);
    }
  }
}

}  // namespace
}  // namespace epocharray::trees
