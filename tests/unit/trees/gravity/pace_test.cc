#include "trees/gravity/pace.h"

#include <gtest/gtest.h>

#include <random>

#include "trees/gravity/solver.h"
#include "trees/gravity/surroundings.h"
#include "trees/memory_tree.h"

namespace epocharray::trees::gravity {
namespace {

/// A ball with a mass of 1 whose density falls outwards, and whose bodies move at random.
std::vector<Point> ball(std::size_t count, const Position& centre, float speed, int seed = 1) {
  std::mt19937_64 random(seed);
  std::normal_distribution<double> normal;
  std::vector<Point> points(count);
  for (Point& point : points) {
    point.mass = 1.0f / static_cast<float>(count);
    const double radius = std::exp(normal(random)) / 3;
    for (int axis = 0; axis < 3; ++axis) {
      point.position[axis] = centre[axis] + radius * normal(random);
      point.velocity[axis] = static_cast<float>(0.3 * normal(random));
    }
    point.velocity[0] += speed;
  }
  return points;
}

class CountingTree : public MemoryTree {
 public:
  using MemoryTree::MemoryTree;
  std::span<const SourcePoint> read_sources(const Node& leaf) override {
    ++leaves_read;
    return MemoryTree::read_sources(leaf);
  }
  std::uint64_t leaves_read = 0;
};

std::vector<Point> numbered(std::vector<Point> points, const Space& space) {
  for (std::uint64_t id = 0; Point & point : points) {
    point.id = id++;
    point.position = space.wrap(point.position);
  }
  return points;
}

struct System {
  System(const std::vector<Point>& given, double softening, const Space& space = {})
      : physics{.settings = {.softening = softening}},
        tree(numbered(given, space), tree_shape(), 1, space),
        points(tree.points()),
        forces(points.size()),
        rungs(points.size()) {
    Solver(tree, physics.settings).evaluate({0, points.size()}, forces);
    tree.leaves_read = 0;
  }

  Pace pace(std::optional<float> lightest, bool is_complete = false) {
    const Leapfrog leapfrog(physics);
    Clumps clumps(tree, physics.settings);
    if (is_complete) clumps.complete();
    return Pacer(leapfrog, frame_of(points), lightest)
        .of({points, forces}, leaves_below(tree.nodes()), clumps, rungs);
  }

  /// By a sum over all pairs.
  double steepness_of(std::size_t i) const {
    const double softening = physics.settings.softening;
    const auto [x, y, z] = forces[i].acceleration;
    double pull = std::hypot(x, y, z), core = 0;
    for (const Point& other : points) {
      if (other.id == points[i].id) continue;
      const double r = std::sqrt(tree.space().squared_distance(other.position, points[i].position));
      const double s = std::hypot(r, softening);
      pull = std::max(pull, other.mass * r / std::pow(s, 3));
      core += other.mass * softening * softening / std::pow(s, 5);
    }
    return std::max(pull / softening, kPeakPull * core);
  }

  Rung rung_of_id(std::uint64_t id) const {
    return rungs[std::ranges::find(points, id, &Point::id) - points.begin()];
  }

  Physics physics;
  CountingTree tree;
  std::span<const Point> points;
  std::vector<Force> forces;
  std::vector<Rung> rungs;
};

TEST(Pace, NoBodyGetsAMuchLongerStepThanASumOverAllPairsAllows) {
  for (const Space& space : {Space(), Space::cube(5)}) {
    for (const double softening : {1e-4, 0.01, 0.3}) {
      std::vector<Point> points = ball(1500, {0, 0.1, 2}, 0);
      for (int i = 1; i < 30; ++i) points[i].position = points[0].position;  // A nucleus.
      points[30].mass = 0.1;
      System system(points, softening, space);
      std::vector<double> right(points.size());
      for (std::size_t i = 0; i < right.size(); ++i) right[i] = system.steepness_of(i);
      for (const bool is_complete : {false, true}) {
        EXPECT_NEAR(system.pace(std::nullopt, is_complete).local / std::ranges::max(right), 1, 0.3);
        system.pace(points.back().mass, is_complete);
        for (std::size_t i = 0; i < right.size(); ++i)
          ASSERT_GE(system.rungs[i], rung_of(0.5 * right[i])) << softening << " " << i;
      }
    }
  }
}

TEST(Pace, BothBodiesOfAPairGetShortStepsBeforeTheyMeet) {
  const auto rungs_at = [](float speed) {
    std::vector<Point> points = ball(1000, {}, 0);
    points[0] = {.position = {20, 0, 0}, .velocity = {}, .mass = 1e-3};
    points[1] = {.position = {20.01, 0, 0}, .velocity = {-speed, 0, 0}, .mass = 0};
    System system(points, 1e-3);
    system.pace(0.0f);
    return std::array{system.rung_of_id(0), system.rung_of_id(1)};
  };
  const auto meeting = rungs_at(5), parting = rungs_at(-5);
  for (int body = 0; body < 2; ++body) {
    EXPECT_GE(parting[body], rung_of(0.98 * 1e-3 / (0.01 * 0.01) / 1e-3));
    EXPECT_GE(meeting[body], parting[body] + kRungsPerHalving);
  }
}

TEST(Pace, TheSearchOfPassingGalaxiesGrowsWithTheirBodiesAndNotWithTheSquare) {
  const auto search = [](std::size_t count) {
    std::vector<Point> points = ball(count, {}, 0);
    std::ranges::copy(ball(count, {6, 0, 0}, -30, 2), std::back_inserter(points));
    System system(points, 0.1);
    const double flyby = system.pace(std::nullopt).flyby;
    EXPECT_LT(system.tree.leaves_read, points.size() / 2);
    return flyby;
  };
  const double few = search(5000), many = search(20'000);
  EXPECT_GT(few, 100);  // At least a speed of 30 over a distance of 3.
  EXPECT_NEAR(std::log(many / few), 0, std::log(3));
}

}  // namespace
}  // namespace epocharray::trees::gravity
