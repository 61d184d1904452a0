#include <gtest/gtest.h>

#include <cstring>
#include <numbers>

#include "epocharray/errors.hpp"
#include "helpers.h"
#include "trees/gravity/direct.h"
#include "trees/gravity/ewald.h"

namespace epocharray::trees::gravity {
namespace {

using std::numbers::pi;
const Space kUnitBox = Space::cube(1);

/// Unit masses, a unit apart, each moved by `displace(site, uniform)`.
std::vector<Point> lattice(const Space& space, auto displace) {
  const std::uint64_t x = space.length(0), y = space.length(1), z = space.length(2);
  return made(x * y * z, [&](Point& point, auto uniform) {
    const Position site{point.id % x + 0.5, point.id / x % y + 0.5, point.id / x / y + 0.5};
    const Position step = displace(site, uniform);
    point.position = space.wrap({site[0] + step[0], site[1] + step[1], site[2] + step[2]});
    point.mass = 1;
  });
}

std::vector<Point> stretched(std::vector<Point> points, const Space& space) {
  for (Point& point : points) {
    for (int axis = 0; axis < 3; ++axis) point.position[axis] *= space.length(axis);
    point.position = space.wrap(point.position);
  }
  return points;
}

struct Outcome {
  double relative = 0;        ///< The rms of |error| / |acceleration|.
  double error = 0;           ///< The rms of |error|.
  double acceleration = 0;    ///< Its rms.
  double potential_miss = 0;  ///< The rms of its error, over its rms.
  Work work;
};

/// Checks about 200 points against Ewald's sums.
Outcome solve_by(bool may_use_mesh, std::span<const Point> input, const Space& space,
                 const Settings& settings = {}, bool scattered = false,
                 InstructionSet instructions = instruction_sets().back()) {
  const MultipoleSummarizer summarizer(settings);
  MemoryTree tree(input, summarizer.shape(), 1, space);
  Solver solver(tree, settings, instructions);
  if (!may_use_mesh) solver.set_mesh(nullptr);
  const auto [probes, found] = sample(solver, tree.points(), scattered);
  const std::vector<double> exact = exact_forces(probes, input, settings, space);
  double squares[4] = {}, misses[4] = {};
  for (std::size_t i = 0; i < exact.size(); ++i) {
    const Force& force = found[i / 4];
    const double value = i % 4 == 3 ? force.potential : force.acceleration[i % 4];
    squares[i % 4] += exact[i] * exact[i] / found.size();
    misses[i % 4] += (value - exact[i]) * (value - exact[i]) / found.size();
  }
  const Outcome outcome{compare(found, exact).rms, std::sqrt(misses[0] + misses[1] + misses[2]),
                        std::sqrt(squares[0] + squares[1] + squares[2]),
                        std::sqrt(misses[3] / squares[3]), solver.work()};
  std::printf("%zu points: relative %.2e, error %.2e of %.2e, potential %.2e\n", input.size(),
              outcome.relative, outcome.error, outcome.acceleration, outcome.potential_miss);
  return outcome;
}

TEST(Ewald, AgreesWithKnownLatticeSums) {
  // Madelung's constants for Wigner's crystals: simple cubic, and body-centred.
  const Point points[] = {{.id = 0, .position = {0.1, 0.2, 0.3}, .mass = 1},
                          {.id = 1, .position = {0.6, 0.7, 0.8}, .mass = 1}};
  for (const auto& [count, potential] : {std::pair{1u, 2.837297479}, {2u, 3.639233450}}) {
    const auto sums = exact_forces({points, 1}, {points, count}, {}, kUnitBox);
    EXPECT_NEAR(std::hypot(sums[0], sums[1], sums[2]), 0, 1e-7);
    EXPECT_NEAR(sums[3], potential, 1e-8);
  }
}

TEST(Ewald, AClosePairFeelsNewtonsLawAndTheBackground) {
  const Point points[] = {{.id = 0, .position = {0.998, 0.5, 0.5}, .mass = 1},
                          {.id = 1, .position = {0.002, 0.5, 0.5}, .mass = 1}};
  const auto sums = exact_forces({points, 1}, points, {}, kUnitBox);
  EXPECT_NEAR(sums[0], 1 / (0.004 * 0.004) - 4 * pi / 3 * 0.004, 1e-5);
}

TEST(Ewald, ADoubledBoxGivesTheSameForces) {
  const auto once = generated(Distribution::uniform, 20);
  auto twice = once;
  for (Point point : once) {
    point.id += once.size();
    point.position[1] += 1;
    twice.push_back(point);
  }
  const auto expected = exact_forces(once, once, {}, kUnitBox);
  const auto found = exact_forces(once, twice, {}, Space({1, 2, 1}));
  for (std::size_t i = 0; i < found.size(); ++i) EXPECT_NEAR(found[i], expected[i], 1e-7);
}

TEST(Periodic, AClusteredBox) {
  auto points = generated(Distribution::clustered, 50'000);
  // The largest clump goes to the corners.
  const Position centre =
      std::ranges::min(points, {}, [&](const Point& point) {
        return -std::ranges::count_if(std::span(points).first(200), [&](auto& other) {
          return squared_distance(point.position, other.position) < 1e-5;
        });
      }).position;
  for (Point& point : points) {
    for (int axis = 0; axis < 3; ++axis) point.position[axis] -= centre[axis];
    point.position = kUnitBox.wrap(point.position);
  }
  for (bool scattered = true; const InstructionSet instructions : instruction_sets()) {
    const Outcome outcome =
        solve_by(false, points, kUnitBox, {1e-6}, scattered = !scattered, instructions);
    EXPECT_LT(outcome.relative, 1e-3);
    EXPECT_LT(outcome.potential_miss, 1e-3);
    EXPECT_LT(outcome.work.repeated_points, points.size() / 2);
  }
}

TEST(Periodic, AHeavyClumpThatTheFacesCutInEight) {
  const Space space = Space::cube(11);
  auto points = lattice(space, [](auto, auto uniform) { return Position{0.1 * uniform(), 0, 0}; });
  for (Point point : generated(Distribution::plummer, 1000)) {
    for (double& x : point.position) x *= 1e-3;
    points.push_back({.id = points.size(), .position = space.wrap(point.position), .mass = 1});
  }
  EXPECT_LT(solve_by(false, points, space, {1e-3}).relative, 1e-3);
}

TEST(Periodic, FollowsTheAccuracySetting) {
  for (const Distribution distribution : {Distribution::clustered, Distribution::uniform}) {
    const auto points = stretched(generated(distribution, 6000), kUnitBox);
    for (const double accuracy : {1e-1, 1e-2, 1e-3, 1e-4, 1e-5}) {
      EXPECT_LT(solve_by(false, points, kUnitBox, {1e-5, accuracy}).relative, accuracy);
    }
  }
}

TEST(Periodic, BoxesOfAnyShapeAndSize) {
  for (const Position& sides : {Position{1, 1.09, 0.93},
                                {3, 1, 2},
                                {1, 10, 1},
                                {7, 7, 1},
                                {1e18, 2e18, 1e18},
                                {1e-10, 1e-10, 1e-10}}) {
    const Space space(sides);
    auto points = stretched(generated(Distribution::clustered, 3000), space);
    for (Point& point : points) point.mass *= sides[0] * (1 + point.id % 3);
    const Outcome outcome = solve_by(false, points, space, {}, true);
    EXPECT_LT(outcome.relative, 1e-3);
    EXPECT_LT(outcome.potential_miss, 1e-3);
  }
}

/// It is a chain of equal cubes, so its forces are those of one.
TEST(Periodic, TheLongestBox) {
  const auto cube = generated(Distribution::uniform, 3);
  const auto chain = made(3 * 64, [&](Point& point, auto) {
    point.position = cube[point.id % 3].position;
    point.position[1] += point.id / 3;
    point.mass = cube[0].mass;
  });
  MemoryTree tree(chain, tree_shape(), 1, Space({1, 64, 1}));
  Solver solver(tree, {});
  std::vector<Point> probes;
  for (const Point& point : tree.points()) probes.push_back(cube[point.id % 3]);
  const std::vector<double> exact = exact_forces(probes, cube, {}, kUnitBox);
  EXPECT_LT(compare(solve_all(solver, tree.points(), false), exact).rms, 1e-3);
}

TEST(Periodic, VeryFewPoints) {
  MemoryTree empty({}, tree_shape(), 1, kUnitBox);
  Solver(empty, {}).evaluate({}, {});
  for (const std::uint64_t count : {1, 2, 3, 17, 300}) {
    for (const double softening : {0.0, 1e-3}) {
      const Outcome outcome =
          solve_by(false, generated(Distribution::uniform, count), kUnitBox, {softening});
      EXPECT_LT(outcome.error, 1e-3 * outcome.acceleration + 1e-4);
      EXPECT_LT(outcome.potential_miss, 2e-3);
    }
  }
}

TEST(Periodic, PointsOnTheFacesAndInOnePlace) {
  const auto points = made(20'000, [](Point& point, auto uniform) {
    const double face = point.id % 2 ? 0 : std::nextafter(1.0, 0.0);
    point.position = point.id < 10'000 ? Position{face, uniform(), uniform()} : Position{0, 0, 0};
  });
  EXPECT_LT(solve_by(false, points, kUnitBox, {1e-4}, true).relative, 1e-3);
}

/// With the mesh, and with the multipoles that stand in for it next to a dense clump.
using Even = testing::TestWithParam<bool>;
INSTANTIATE_TEST_SUITE_P(Periodic, Even, testing::Bool());

/// The pulls of the whole box are thousands of times larger than what is left of them.
TEST_P(Even, ANearlyUniformBox) {
  const Space space = Space::cube(24);
  for (const double amplitude : {0.3, 0.01}) {
    const auto points = lattice(space, [&](const Position& site, auto uniform) {
      const double wave = std::sin(2 * pi * (site[0] + 2 * site[1]) / 24);
      return Position{amplitude * wave / 2, amplitude * wave, amplitude * (uniform() - 0.5)};
    });
    const Outcome outcome =
        solve_by(GetParam(), points, space, {.softening = 0.03}, amplitude > 0.1);
    EXPECT_LT(outcome.error, 1e-3 * outcome.acceleration);
    EXPECT_LT(outcome.potential_miss, 3e-3);
    EXPECT_EQ(outcome.work.mesh_points >= points.size(), GetParam());
  }
}

/// A neighbour pulls with 1. A wide softening tests that the far images are softened as well.
TEST_P(Even, ALatticeFeelsNextToNoForce) {
  for (const auto& [sides, softening] :
       {std::pair{Position{20, 20, 20}, 0.0}, {{7, 12, 15}, 0.5}}) {
    const Space space(sides);
    MemoryTree tree(lattice(space, [](auto, auto) { return Position{}; }), tree_shape(), 1, space);
    Solver solver(tree, {softening});
    if (!GetParam()) solver.set_mesh(nullptr);
    for (const Force& force : solve_all(solver, tree.points(), false)) {
      const auto [x, y, z] = force.acceleration;
      ASSERT_LT(std::hypot(x, y, z), 1e-4);
      if (softening == 0) {
        ASSERT_NEAR(force.potential, 2.837297, 3e-3);
      }
    }
  }
}

TEST(Mesh, FollowsTheAccuracySettingInEveryInstructionSet) {
  const auto points = generated(Distribution::uniform, 3000);
  for (std::size_t turn = 0; const double accuracy : {1e-1, 1e-2, 1e-3, 1e-4, 1e-5}) {
    const InstructionSet instructions = instruction_sets()[turn++ % instruction_sets().size()];
    const Outcome outcome = solve_by(true, points, kUnitBox, {1e-5, accuracy}, true, instructions);
    EXPECT_LT(outcome.relative, accuracy / 2);
    EXPECT_LT(outcome.potential_miss, accuracy);
    EXPECT_GE(outcome.work.mesh_points, points.size());
  }
}

/// The meshes have sides of 48, 80 and 96 cells, so every radix and a cube that is cut short.
TEST(Mesh, BoxesOfAnyShapeAndSize) {
  for (const Position& sides :
       {Position{9, 45, 9}, {75, 8, 8}, {8e17, 8e17, 90e17}, {4e-10, 2e-9, 2e-9}}) {
    const Space space(sides);
    const double unit = sides[0] > 1e3 ? 1e17 : sides[0] < 1 ? 1e-10 : 1;
    auto points = stretched(
        generated(Distribution::uniform, sides[0] * sides[1] * sides[2] / std::pow(unit, 3)),
        space);
    for (Point& point : points) point.mass *= unit * (point.id % 3);
    const Outcome outcome = solve_by(true, points, space);
    EXPECT_LT(outcome.relative, 3e-4);
    EXPECT_LT(outcome.potential_miss, 1e-4);
    EXPECT_EQ(outcome.work.mesh_points, points.size());
  }
}

TEST(Mesh, CloseAndCoincidentPairs) {
  auto points = generated(Distribution::uniform, 2000);
  for (std::size_t i = 0; i < 1000; i += 2) {
    points[i].position = points[i + 1].position;
    if (i % 4 == 0) points[i].position[0] += std::pow(10, -4.0 - i % 9);
  }
  for (const Kernel kernel : {Kernel::plummer, Kernel::spline}) {
    for (const double softening : {0.0, 1e-7, 3e-3}) {
      const Outcome outcome = solve_by(true, points, kUnitBox, {softening, 1e-3, kernel});
      EXPECT_LT(outcome.relative, 3e-4);
      EXPECT_LT(outcome.potential_miss, 1e-4);
      EXPECT_GT(outcome.work.close_points, 0);
    }
  }
}

TEST(Mesh, KindsWithTheSplineAndWithPlummersSoftening) {
  const auto points = generated(Distribution::uniform, 4000);
  for (const auto& [kernel, length, suits_mesh] : {std::tuple{Kernel::spline, 0.05, true},
                                                   {Kernel::plummer, 1e-3, true},
                                                   {Kernel::plummer, 5e-3, false}}) {
    const Outcome outcome = solve_by(true, points, kUnitBox,
                                     {0, 1e-3, kernel, {{1000, length}, {3000, length / 3}}}, true);
    EXPECT_LT(outcome.relative, 1e-3);
    EXPECT_EQ(outcome.work.mesh_points > 0, suits_mesh);
  }
}

TEST(Mesh, LeavesADenseClumpToTheMultipoles) {
  const auto points = made(50'000, [](Point& point, auto uniform) {
    for (double& x : point.position) x = uniform() * (point.id < 15'000 ? 0.01 : 1);
  });
  const Outcome outcome = solve_by(true, points, kUnitBox, {1e-5});
  EXPECT_LT(outcome.relative, 1e-3);
  EXPECT_GT(outcome.work.mesh_points, 0);
  EXPECT_LT(outcome.work.mesh_points, 40'000);
}

TEST(Mesh, IsNotMadeForAClusteredBox) {
  MemoryTree tree(stretched(generated(Distribution::clustered, 200'000), kUnitBox), tree_shape(), 1,
                  kUnitBox);
  Solver solver(tree, {});
  solve_all(solver, tree.points(), false);
  EXPECT_EQ(solver.work().mesh_points, 0);
}

TEST(Periodic, ACallDoesNotDependOnEarlierOnes) {
  const auto points = made(20'000, [](Point& point, auto uniform) {
    const double size = point.id % 2 ? 1 : 1e-3;
    point.position = {size * uniform(), size * uniform(), size * uniform()};
  });
  MemoryTree tree(points, tree_shape(), 1, kUnitBox);
  Solver used(tree, {});
  solve_all(used, tree.points(), true);
  for (const Range range : {Range{1000, 3000}, {17'000, 19'000}}) {
    std::vector<Force> expected(range.size()), found(range.size());
    Solver(tree, {}).evaluate(range, expected);
    used.evaluate(range, found);
    EXPECT_EQ(std::memcmp(found.data(), expected.data(), found.size() * sizeof(Force)), 0);
  }
}

TEST(Periodic, RefusesPointsOutsideTheBoxAndVeryThinBoxes) {
  for (const Space& space : {Space::cube(0.5), Space({1, 1, 1000})}) {
    MemoryTree tree(generated(Distribution::uniform, 100), tree_shape(), 1, space);
    EXPECT_THROW(Solver(tree, {}), UsageError);
  }
}

}  // namespace
}  // namespace epocharray::trees::gravity
