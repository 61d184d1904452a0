#include "trees/traversal.h"

#include <gtest/gtest.h>

#include <set>

#include "shapes.h"
#include "trees/knn/shortlist.h"
#include "trees/memory_tree.h"
#include "trees/pair_counts.h"

namespace epocharray::trees {
namespace {

/// Everything has to be asked for once before it is there.
class SlowTree : public MemoryTree {
 public:
  using MemoryTree::MemoryTree;

  bool has_contents(const Node& node) override {
    return requested.contains({node.points.begin, node.points.end});
  }
  bool request_contents(const Node& node) override {
    return !requested.insert({node.points.begin, node.points.end}).second;
  }
  std::span<const SourcePoint> read_sources(const Node& leaf) override {
    leaves_read += 1;
    return MemoryTree::read_sources(leaf);
  }
  std::span<const Point> read_points(const Node& leaf) override {
    leaves_read += 1;
    return MemoryTree::read_points(leaf);
  }

  std::set<std::pair<std::uint64_t, std::uint64_t>> requested;
  std::size_t leaves_read = 0;
};

std::vector<Neighbour> brute_force(const Point& query, std::span<const Point> references,
                                   const Space& space, const SearchSettings& settings) {
  std::vector<Neighbour> all;
  for (const Point& point : references) {
    if (settings.exclude_self && point.id == query.id) continue;
    all.push_back({space.squared_distance(query.position, point.position), point.id});
  }
  std::ranges::partial_sort(all, all.begin() + settings.k);
  all.resize(settings.k);
  return all;
}

void expect_exact(MemoryTree& queries, MemoryTree& references, const SearchSettings& settings) {
  for (const InstructionSet set : instruction_sets()) {
    const auto search = NeighbourSearch::make(settings, set);
    search->run(queries.nodes(), queries.points(), references);
    const auto without_lists =
        NeighbourSearch::make({settings.k, settings.exclude_self, false}, set);
    without_lists->run(queries.nodes(), queries.points(), references);
    for (std::size_t i = 0; i < queries.points().size(); i += 7) {
      const auto found = search->neighbours(i);
      ASSERT_EQ(std::vector(found.begin(), found.end()),
                brute_force(queries.points()[i], references.points(), references.space(), settings))
          << "k " << settings.k << ", vectors of " << int(set) << " bits, point " << i;
      const Neighbourhood expected = neighbourhood_of(found);
      ASSERT_EQ(search->neighbourhood(i), expected);
      ASSERT_EQ(without_lists->neighbourhood(i), expected);
    }
  }
}

class TraversalTest : public testing::TestWithParam<std::string> {};
INSTANTIATE_TEST_SUITE_P(, TraversalTest, testing::ValuesIn(kShapes),
                         [](auto& at) { return at.param; });

TEST_P(TraversalTest, NeighboursWithinOneSetAreExact) {
  for (const int k : {1, 8, 64, 100}) {
    SlowTree tree(make_shape(GetParam(), 3001), {.leaf_points = k == 8 ? 256u : 64u});
    expect_exact(tree, tree, {.k = k});
  }
}

TEST_P(TraversalTest, NeighboursInAPeriodicBoxAreExact) {
  const Space space({0.5, 1, 7});
  for (const auto& [count, k] : {std::pair(3001, 8), std::pair(300, kMaxNeighbours)}) {
    std::vector<Point> points = make_shape(GetParam(), count);
    for (Point& point : points) point.position = space.wrap(point.position);
    SlowTree tree(points, {.leaf_points = 64}, 1, space);
    expect_exact(tree, tree, {.k = k});
  }
}

TEST_P(TraversalTest, ACrossMatchIsExact) {
  MemoryTree queries(make_shape("clumps", 1500, 2), {});
  SlowTree references(make_shape(GetParam(), 3000), {.leaf_points = 64});
  expect_exact(queries, references, {.k = 5, .exclude_self = false});
}

TEST_P(TraversalTest, EveryPairIsCountedOnceHoweverFewSourcesFit) {
  const auto points = make_shape(GetParam(), 2000);
  const std::vector<double> radii = {0, 0.01, 0.25, 1, 5};
  std::vector<std::int64_t> expected(radii.size() + 1);
  for (const Point& a : points) {
    for (const Point& b : points) {
      const double squared = squared_distance(a.position, b.position);
      ++expected[std::ranges::count_if(radii, [&](double r) { return r * r < squared; })];
    }
  }
  expected.pop_back();
  for (const std::size_t budget_bytes : {0, 2000, 1 << 20}) {
    SlowTree tree(points, {.leaf_points = 64});
    PairCounts rule(tree.nodes(), tree.points(), radii);
    Traversal(budget_bytes).run(tree.nodes(), tree, rule);
    EXPECT_EQ(std::vector(rule.counts().begin(), rule.counts().end()), expected) << budget_bytes;
  }
}

TEST(Neighbours, TheSmallestSetsWork) {
  for (const int k : {1, 3, 64, 65, 128}) {
    MemoryTree tree(make_shape("clustered", k + 1), {});
    expect_exact(tree, tree, {.k = k});
    MemoryTree none({}, {});
    expect_exact(none, tree, {.k = k, .exclude_self = false});
  }
}

/// A search for more neighbours than a shortlist holds is all in float64.
void expect_as_in_float64(MemoryTree& tree, int k) {
  const auto exact = NeighbourSearch::make({.k = Shortlist::kMaxK + 1});
  exact->run(tree.nodes(), tree.points(), tree);
  for (const InstructionSet set : instruction_sets()) {
    const auto search = NeighbourSearch::make({.k = k}, set);
    search->run(tree.nodes(), tree.points(), tree);
    for (std::size_t i = 0; i < tree.points().size(); ++i) {
      ASSERT_TRUE(std::ranges::equal(search->neighbours(i), exact->neighbours(i).first(k)))
          << "k " << k << ", vectors of " << int(set) << " bits, point " << i;
    }
  }
}

/// Tiny clumps share their leaves, so float32 rounds their points by much of their spacing. They
/// are few, or else the first pass would be dropped for all points.
TEST(Neighbours, RoundingToFloat32ChangesNoAnswer) {
  for (const double size : {1e-5, 1e-6, 1e-7, 1e-8}) {
    std::vector<Point> points(6000);
    Generator(Distribution::uniform, points.size(), 3).fill(0, points);
    for (std::size_t i = 0; i < 1200; ++i) {
      for (int axis = 0; axis < 3; ++axis) {
        double& x = points[i].position[axis];
        x = points[1200 + i / 30].position[axis] + size * x;
      }
    }
    for (const Space& space : {Space(), Space::cube(1.001)}) {
      MemoryTree tree(points, {.leaf_points = 64}, 32, space);
      for (const int k : {1, 8, 20}) expect_as_in_float64(tree, k);
    }
  }
}

TEST(Neighbours, TheFirstPassDecidesNearlyAll) {
  std::vector<Point> points(16'000);
  Generator(Distribution::uniform, points.size(), 1).fill(0, points);
  for (const Space& space : {Space(), Space::cube(1)}) {
    MemoryTree tree(points, {.leaf_points = 64}, 1, space);
    const auto shortlist = make_shortlist<InstructionSet::plain>({});
    shortlist->run(tree.nodes(), tree.points(), tree);
    EXPECT_GT(shortlist->undecided().size(), 0);
    EXPECT_LT(shortlist->undecided().size(), points.size() / 100);
    expect_as_in_float64(tree, 8);
  }
}

/// The leaves that have ended give their memory to the next, but those that wait keep theirs.
TEST(Neighbours, SomeLeavesWaitWhileTheOthersEnd) {
  struct MostlyCachedTree : MemoryTree {
    using MemoryTree::MemoryTree;
    bool has_contents(const Node& node) override {
      return !node.is_leaf() || node.points.begin % 101 != 0;
    }
  };
  MostlyCachedTree tree(make_shape("clustered", 40'000), {.leaf_points = 256});
  expect_as_in_float64(tree, 8);
}

TEST(Neighbours, ScatteredQueriesReadOnlyTheLeavesAroundEach) {
  SlowTree references(make_shape("clustered", 200'000), {.leaf_points = 64});
  MemoryTree queries(make_shape("clustered", 16), {});
  NeighbourSearch::make({})->run(queries.nodes(), queries.points(), references);
  EXPECT_LT(references.leaves_read, references.nodes().size() / 20);
}

TEST(Neighbours, TiesDoNotMakeTheSearchQuadratic) {
  for (const char* shape : {"identical", "clumps"}) {
    SlowTree tree(make_shape(shape, 100'000), {.leaf_points = 64});
    NeighbourSearch::make({})->run(tree.nodes(), tree.points(), tree);
    EXPECT_LT(tree.leaves_read, 10 * tree.nodes().size()) << shape;
  }
}

}  // namespace
}  // namespace epocharray::trees
