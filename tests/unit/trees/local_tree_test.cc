#include "trees/memory/local_tree.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "base/hash.h"
#include "shapes.h"
#include "trees/memory/key_partition.h"
#include "trees/memory/leaf_order.h"
#include "trees/memory/morton_grid.h"
#include "trees/memory/planes.h"
#include "trees/memory_tree.h"

namespace epocharray::trees {
namespace {

class ShapeTest : public testing::TestWithParam<std::string> {};
INSTANTIATE_TEST_SUITE_P(, ShapeTest, testing::ValuesIn(kShapes),
                         [](auto& at) { return at.param; });

TEST_P(ShapeTest, NodesAreTightAndPartitionThePoints) {
  MemoryTree tree(make_shape(GetParam(), 20'000), {.leaf_points = 64});
  EXPECT_EQ(tree.nodes()[0].points, (Range{0, 20'000}));
  for (const Node& node : tree.nodes()) {
    const auto points = tree.read_points(node);
    ASSERT_EQ(node.box.low, box_of(points).low);
    ASSERT_EQ(node.box.high, box_of(points).high);
    ASSERT_EQ(node.min_id, std::ranges::min(points, {}, &Point::id).id);
    ASSERT_EQ(node.is_leaf(), points.size() <= 64);
    if (node.is_leaf()) continue;
    const Range first = tree.nodes()[node.children].points;
    ASSERT_EQ(first.begin, node.points.begin);
    ASSERT_EQ(tree.nodes()[node.children + 1].points, (Range{first.end, node.points.end}));
  }
  std::set<std::uint64_t> ids;
  for (const Point& point : tree.points()) ids.insert(point.id);
  EXPECT_EQ(ids.size(), 20'000);
}

TEST_P(ShapeTest, AMinimumLeafSizeBoundsTheNumberOfNodes) {
  const auto points = make_shape(GetParam(), 5000);
  std::vector<std::uint64_t> workspace(points.size() * LocalTree::kWorkspaceWords);
  LocalTree tree;
  tree.build(
      points, workspace, {.leaf_points = 64}, [](auto) {}, 16);
  for (const Node& node : tree.nodes()) ASSERT_GE(node.points.size(), 16);
}

TEST(LocalTree, ItsOrderChangesOnlyWithItsVersion) {
  std::uint64_t digest = 0;
  for (const std::uint64_t steps : {14, 1 << 30}) {
    std::vector<Point> points(50'000);
    for (std::uint64_t id = 0; id < points.size(); ++id) {
      const auto along = [&](int axis) { return double(scramble(3 * id + axis) % steps); };
      points[id].id = id;
      points[id].position = {along(0), along(1), along(2)};
    }
    std::vector<std::uint64_t> workspace(points.size() * LocalTree::kWorkspaceWords);
    for (const std::uint32_t min_leaf_points : {1, 16}) {
      const auto add = [&](std::span<const Point> leaf) {
        for (const Point& point : leaf) digest = scramble(digest + point.id);
      };
      LocalTree().build(points, workspace, {.leaf_points = 64}, add, min_leaf_points);
    }
  }
  const std::map<int, std::uint64_t> by_version{{1, 3409101723579370885}};
  EXPECT_EQ(digest, by_version.at(LocalTree::kOrderVersion));
}

TEST_P(ShapeTest, PlanesDivideASampleEvenlyAndCellsAgreeWithThem) {
  const auto points = make_shape(GetParam(), 45 * 100);
  std::vector<SamplePoint> sample;
  for (const Point& point : points) sample.push_back({point.position, point.id});
  const std::vector<Plane> planes = choose_planes(sample, 45);
  const PlaneTree tree(planes);
  std::vector<std::uint32_t> routes(points.size());
  tree.route<Point>(points, routes);
  for (std::uint32_t leaf = 0; leaf < 45; ++leaf) EXPECT_EQ(std::ranges::count(routes, leaf), 100);
  for (std::size_t i = 0; i < points.size(); ++i) {
    const Position& position = points[i].position;
    ASSERT_EQ(tree.leaf_of(position, points[i].id), routes[i]);
    Box box{{-kInfinity, -kInfinity, -kInfinity}, {kInfinity, kInfinity, kInfinity}};
    tree.clip(box, routes[i]);
    ASSERT_EQ(squared_gap(box, {position, position}), 0);
  }
}

TEST_P(ShapeTest, AGridRoutesAsItsPlanesDo) {
  const auto points = make_shape(GetParam(), 20'000);
  for (const std::uint32_t buckets : {1, 2, 7, 300}) {
    std::vector<SamplePoint> sample;
    for (std::size_t i = 0; i < points.size(); i += 9)
      sample.push_back({points[i].position, points[i].id});
    const std::vector<Plane> planes = choose_planes(sample, buckets);
    std::vector<std::uint32_t> routes(points.size());
    PlaneGrid(planes).route(points, routes);
    for (std::size_t i = 0; i < points.size(); ++i) {
      ASSERT_EQ(routes[i], PlaneTree(planes).leaf_of(points[i].position, points[i].id));
    }
  }
}

double aspect_of(const Box& box) {
  return box.width(box.widest_axis()) / std::min({box.width(0), box.width(1), box.width(2)});
}

TEST(Buckets, ADenseClumpIsNotSlicedIntoSheets) {
  constexpr std::uint32_t kBuckets = 1000;
  std::vector<Point> points(kBuckets * 100);
  Generator(Distribution::plummer, points.size(), 1).fill(0, points);
  std::vector<SamplePoint> sample;
  for (const Point& point : points) sample.push_back({point.position, point.id});
  std::vector<std::uint32_t> routes(points.size());
  PlaneTree(choose_planes(sample, kBuckets)).route<Point>(points, routes);
  std::vector<Box> boxes(kBuckets);
  for (std::size_t i = 0; i < points.size(); ++i) boxes[routes[i]].include(points[i].position);
  const auto is_thin = [](const Box& box) { return aspect_of(box) > 4; };
  EXPECT_LT(std::ranges::count_if(boxes, is_thin), kBuckets / 50);
}

TEST(LocalTree, ABoxThatIsNoCubeLeavesNoSlivers) {
  std::vector<Point> points(100'000);
  Generator(Distribution::uniform, points.size(), 1).fill(0, points);
  for (Point& point : points) point.position[1] *= 0.51;
  const MemoryTree tree(points, {.leaf_points = 256});
  for (const Node& node : tree.nodes()) ASSERT_LT(aspect_of(node.box), 2.5);
}

TEST(LocalTree, NearlyEveryLeafTouchesTheOneBefore) {
  std::vector<Point> points(100'000);
  Generator(Distribution::uniform, points.size(), 1).fill(0, points);
  const MemoryTree tree(points, {.leaf_points = 256});
  std::map<std::uint64_t, Box> leaves;
  for (const Node& node : tree.nodes()) {
    if (node.is_leaf()) leaves[node.points.begin] = node.box;
  }
  std::size_t leaps = 0;
  for (Box last = leaves[0]; const auto& [first_point, box] : leaves) {
    leaps += squared_gap(std::exchange(last, box), box) > box.squared_diagonal() / 16;
  }
  EXPECT_LT(leaps, leaves.size() / 25);
}

void expect_planes_between_halves(std::span<const Point> cell, double grain) {
  if (cell.size() <= kGroupPoints) return;
  const auto first = cell.first(first_half(cell.size())), second = cell.subspan(first.size());
  bool apart = false;
  for (int axis = 0; axis < 3; ++axis) {
    apart |= box_of(first).high[axis] <= box_of(second).low[axis] + grain;
  }
  EXPECT_TRUE(apart);
  expect_planes_between_halves(first, grain);
  expect_planes_between_halves(second, grain);
}

TEST(LeafOrder, PutsAPlaneBetweenTheHalves) {
  std::vector<Point> points(1000);
  Generator(Distribution::uniform, points.size(), 3).fill(0, points);
  MemoryTree tree(points, {});
  expect_planes_between_halves(tree.points(), 1e-4);
}

TEST_P(ShapeTest, APlaneLiesBetweenTheHalvesOfALeaf) {
  MemoryTree tree(make_shape(GetParam(), 1000), {});
  const Box& box = tree.nodes()[0].box;
  expect_planes_between_halves(tree.points(), 1e-4 * box.width(box.widest_axis()));
}

TEST_P(ShapeTest, ALeafHasTheSameOrderWithEveryInstructionSet) {
  const auto ids_of = [](std::span<const Point> points) {
    std::vector<std::uint64_t> ids;
    for (const Point& point : points) ids.push_back(point.id);
    return ids;
  };
  const std::vector<Point> all = make_shape(GetParam(), kMaxLeafPoints);
  for (std::size_t count = kMaxLeafPoints; count > 0; count -= count > 100 ? 21 : 1) {
    const std::span points = std::span(all).first(count);
    const Box box = box_of(points);
    std::vector<Point> plain(count), other(count);
    order_leaf(points, plain.data(), InstructionSet::plain);
    expect_planes_between_halves(plain, 1e-5 * box.width(box.widest_axis()));
    ASSERT_TRUE(std::ranges::is_permutation(ids_of(plain), ids_of(points))) << count;
    for (const InstructionSet set : instruction_sets()) {
      order_leaf(points, other.data(), set);
      ASSERT_EQ(ids_of(other), ids_of(plain)) << count;
    }
  }
}

TEST_P(ShapeTest, EveryInstructionSetGivesTheSameKeys) {
  const std::vector<Point> points = make_shape(GetParam(), 1001);
  std::vector<std::uint32_t> indices(points.size()), plain(points.size()), other(points.size());
  std::iota(indices.begin(), indices.end(), 0u);
  const MortonGrid grid(box_of(std::span(points).first(10)));  // Many points lie outside it.
  grid.assign_keys(points.data(), indices, plain.data(), InstructionSet::plain);
  EXPECT_LT(std::ranges::max(plain), 1u << MortonGrid::kKeyBits);
  for (const InstructionSet set : instruction_sets()) {
    const Box box = grid.assign_keys(points.data(), indices, other.data(), set);
    EXPECT_EQ(other, plain);
    EXPECT_EQ(box.low, box_of(points).low);
    EXPECT_EQ(box.high, box_of(points).high);
  }
}

TEST(KeyPartition, GivesTheSameOrderWithEveryInstructionSet) {
  for (std::uint32_t count = 0; count < 500; ++count) {
    const int bit = static_cast<int>(count % MortonGrid::kKeyBits);
    const auto key_of = [=](std::uint32_t i) {
      return count % 7 == 0 ? i : i * 2'654'435'761u >> 2;
    };
    std::vector<std::uint32_t> all(count), plain;
    std::iota(all.begin(), all.end(), 0u);
    for (const InstructionSet set : instruction_sets()) {
      std::vector<std::uint32_t> keys(count), indices = all;
      std::ranges::transform(all, keys.begin(), key_of);
      const std::size_t low = partition_by_bit({keys.data(), indices.data()}, count, bit, set);
      for (const std::uint32_t i : all) {
        ASSERT_EQ(keys[i], key_of(indices[i]));
        ASSERT_EQ(keys[i] >> bit & 1, i < low ? 0 : 1);
      }
      if (set == InstructionSet::plain) plain = indices;
      ASSERT_EQ(indices, plain);
    }
    std::ranges::sort(plain);
    ASSERT_EQ(plain, all);
  }
}

TEST(LocalTree, AFarPointThatTheSampleMissesGetsALeafOfItsOwn) {
  std::vector<Point> points(50'000);
  Generator(Distribution::uniform, points.size(), 1).fill(0, points);
  points[1].position = {100, 0.5, 0.5};
  const MemoryTree tree(points, {.leaf_points = 256});
  for (const Node& node : tree.nodes()) {
    ASSERT_TRUE(!node.is_leaf() || node.box.squared_diagonal() < 1);
  }
}

TEST(Planes, GraftedTreesRouteAsTheTwoLevelsDo) {
  std::vector<Point> points(3000);
  Generator(Distribution::clustered, points.size(), 1).fill(0, points);
  for (const auto& [partitions, each] : {std::pair{1u, 7u}, {5u, 1u}, {6u, 9u}}) {
    std::vector<SamplePoint> sample;
    for (const Point& point : points) sample.push_back({point.position, point.id});
    const std::vector<Plane> top = choose_planes(sample, partitions);
    std::vector<Plane> below;
    for (std::size_t i = 0, share = sample.size() / partitions; i < partitions; ++i) {
      for (const Plane& plane : choose_planes(std::span(sample).subspan(i * share, share), each)) {
        below.push_back(plane);
      }
    }
    const std::vector<Plane> all = graft_planes(top, below);
    for (const Point& point : points) {
      const std::uint32_t partition = PlaneTree(top).leaf_of(point.position, point.id);
      const PlaneTree inner{std::span(below).subspan(partition * each, each)};
      ASSERT_EQ(PlaneTree(all).leaf_of(point.position, point.id),
                partition * each + inner.leaf_of(point.position, point.id));
    }
  }
}

}  // namespace
}  // namespace epocharray::trees
