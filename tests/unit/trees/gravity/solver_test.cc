#include "trees/gravity/solver.h"

#include <gtest/gtest.h>

#include <cmath>
#include <cstring>
#include <map>
#include <numbers>
#include <set>

#include "epocharray/errors.hpp"
#include "helpers.h"
#include "trees/gravity/direct.h"
#include "trees/gravity/point_walk.h"

namespace epocharray::trees::gravity {
namespace {

struct Outcome {
  ForceErrors errors;
  double worst_potential_error = 0;
  Work work;
};

/// Solves for all points, and checks about 2,000 of them.
Outcome solve(std::span<const Point> input, const Settings& settings, InstructionSet instructions,
              std::uint32_t min_leaf_points, bool scattered) {
  MemoryTree tree(input, tree_shape(), min_leaf_points);
  const std::span<const Point> points = tree.points();
  Solver solver(tree, settings, instructions);
  const std::vector<Force> forces = solve_all(solver, points, scattered);

  std::vector<Point> probes;
  std::vector<Force> found;
  const std::uint64_t stride = 1 + points.size() / 2000 * (1 + points.size() / 500'000);
  for (std::size_t i = 0; i < points.size(); ++i) {
    const auto& [x, y, z] = forces[i].acceleration;
    if (!std::isfinite(x + y + z + forces[i].potential)) ADD_FAILURE() << "no force on " << i;
    if (points[i].id % stride != 0) continue;
    probes.push_back(points[i]);
    found.push_back(forces[i]);
  }
  DirectSum direct(probes, settings.softening);
  direct.add(points);
  const std::vector<double> exact = direct.sums();
  Outcome outcome{.errors = compare(found, exact), .work = solver.work()};
  for (std::size_t i = 0; i < found.size(); ++i) {
    const double right = exact[i * DirectSum::kValues + 3], miss = found[i].potential - right;
    if (miss == 0) continue;
    outcome.worst_potential_error = std::max(outcome.worst_potential_error, std::abs(miss / right));
  }
  return outcome;
}

Outcome expect_accurate(std::span<const Point> points, const Settings& settings,
                        InstructionSet instructions = instruction_sets().back(),
                        std::uint32_t min_leaf_points = 1) {
  Outcome outcome;
  for (const bool scattered : {true, false}) {
    SCOPED_TRACE(scattered ? "scattered" : "consecutive");
    outcome = solve(points, settings, instructions, min_leaf_points, scattered);
    std::printf(
        "%zu points, softening %g, accuracy %g: rms %.2e, 99th percentile %.2e, worst %.2e\n",
        points.size(), settings.softening, settings.accuracy, outcome.errors.rms,
        outcome.errors.p99, outcome.errors.worst);
    EXPECT_LE(outcome.errors.rms, settings.accuracy);
    EXPECT_TRUE(outcome.work.overflow_bytes == 0 || settings.accuracy < Settings{}.accuracy);
    EXPECT_LE(outcome.errors.p99, 4 * settings.accuracy);
    EXPECT_LE(outcome.worst_potential_error, 3 * settings.accuracy);
  }
  return outcome;
}

TEST(DirectSum, AgreesWithAHandCalculation) {
  const Point points[] = {{.id = 0, .position = {1, 1, 1}, .mass = 2},
                          {.id = 1, .position = {2, 3, 3}, .mass = 250}};
  for (const InstructionSet instructions : instruction_sets()) {
    DirectSum direct(std::vector(11, points[0]), 4, instructions);  // 1 + 4 + 4 + 16 = 5 squared.
    direct.add(points);
    const std::vector<double> expected{2, 4, 4, -50}, sums = direct.sums();
    ASSERT_EQ(sums.size(), 44);
    for (std::size_t i = 0; i < sums.size(); ++i) EXPECT_NEAR(sums[i], expected[i % 4], 1e-9);

    DirectSum unsoftened({points, 1}, 0, instructions);
    unsoftened.add(std::vector(1, Point{.id = 2, .position = {1, 1, 1}, .mass = 1}));
    EXPECT_EQ(unsoftened.sums(), std::vector(4, 0.0));
  }
}

TEST(Multipole, IsTheSameWithVectorsOfAnyWidth) {
  std::vector<Point> all(40);
  Generator(Distribution::plummer, all.size(), 1).fill(0, all);
  for (Point& point : all) point.mass = 1 + point.id % 7;
  double mass = all[0].mass;
  for (std::size_t count = 2; count <= all.size(); ++count) {
    const std::span points = std::span(all).first(count);
    mass += points.back().mass;
    const Multipole narrow = multipole_with<128>(points), widest = multipole_of(points);
    EXPECT_EQ(narrow.mass, mass);
    EXPECT_EQ(widest.mass, mass);
    EXPECT_LT(squared_distance(narrow.centre, widest.centre), 1e-24);
    EXPECT_NEAR(narrow.radius, widest.radius, 1e-12);
    for (int i = 0; i < kMoments; ++i) EXPECT_NEAR(narrow.moments[i], widest.moments[i], 1e-6);
  }
}

TEST(Solver, AGroupThatIsNotFullNeedsNoFloat64) {
  auto points = generated(Distribution::uniform, 20);
  for (Point& point : points) point.position[0] = point.id;
  for (const InstructionSet instructions : instruction_sets()) {
    for (const bool scattered : {true, false})
      EXPECT_EQ(solve(points, {.softening = 1e-6}, instructions, 1, scattered).work.close_points,
                0);
  }
}

TEST(Solver, IsAccurateInEveryInstructionSet) {
  const auto points = generated(Distribution::clustered, 100'000);
  for (const InstructionSet instructions : instruction_sets()) {
    const Work work = expect_accurate(points, {.softening = 1e-6}, instructions).work;
    EXPECT_LT(work.group_pairs, 5 * points.size()) << "that is close to direct summation";
    EXPECT_GT(work.close_points, 0);
    EXPECT_GT(work.weak_points, 0);
  }
}

TEST(Solver, IsAccurateAtAnySizeAndSeed) {
  for (int seed = 1; const std::uint64_t count : {2, 15, 16, 17, 33, 256, 257, 3000, 400'000}) {
    expect_accurate(generated(Distribution::clustered, count, ++seed), {.softening = 1e-6});
    expect_accurate(generated(Distribution::uniform, count, ++seed), {});
  }
}

TEST(Solver, FollowsTheAccuracySetting) {
  const auto clustered = generated(Distribution::clustered, 30'000);
  const auto sphere = generated(Distribution::plummer, 30'000);
  std::uint64_t coarser_work = 0;
  for (const double accuracy : {Settings::kCoarsestAccuracy, 1e-2, 1e-3, 1e-4, 1e-5}) {
    expect_accurate(clustered, {1e-6, accuracy});
    const std::uint64_t work = expect_accurate(sphere, {0.02, accuracy}).work.group_pairs;
    EXPECT_GT(work, coarser_work);
    coarser_work = work;
  }
}

TEST(Solver, SoftensMultipolesToo) {
  const auto points = generated(Distribution::plummer, 50'000);
  for (const double softening : {0.0, 1e-3, 0.02, 0.3, 1e4}) expect_accurate(points, {softening});
}

TEST(Solver, TakesUnequalAndZeroMasses) {
  auto points = generated(Distribution::plummer, 50'000);
  for (Point& point : points) {
    point.mass *= point.position[0] > 0.3 ? 0 : point.id % 1000 == 1 ? 1e4 : 1 + point.id % 7;
  }
  expect_accurate(points, {.softening = 1e-3});
  for (Point& point : points) point.mass = 0;
  expect_accurate(points, {.softening = 1e-3});
}

TEST(Solver, WorksInAnyUnitsAndFarFromTheOrigin) {
  for (const auto& [length, mass] : {std::pair{1e20, 1e38}, {1e-12, 1e-20}}) {
    auto points = generated(Distribution::plummer, 20'000);
    for (Point& point : points) {
      for (double& coordinate : point.position) coordinate = (coordinate + 1e7) * length;
      point.mass *= mass;
    }
    expect_accurate(points, {.softening = 1e-3 * length});
  }
}

TEST(Solver, NoPointAndOnePoint) {
  MemoryTree empty({}, tree_shape());
  Solver(empty, {}).evaluate({}, {});
  for (const double softening : {0.0, 0.1}) {
    EXPECT_EQ(expect_accurate(generated(Distribution::uniform, 1), {softening}).errors.worst, 0);
  }
}

TEST(Solver, ALonePointsSelfPotentialDoesNotSpoilItsResult) {
  const auto points = made(1000, [](Point& point, auto uniform) {
    point.position = {point.id == 0 ? 100 : uniform(), uniform(), uniform()};
  });
  for (const double softening : {3e-11, 7e-12, 1e-13}) expect_accurate(points, {softening});
}

TEST(Solver, AStarsPotentialIsThatOfItsPlanet) {
  const Point points[] = {{.id = 0, .mass = 1}, {.id = 1, .position = {1, 0, 0}, .mass = 1e-9}};
  expect_accurate(points, {.accuracy = 1e-5});
}

/// Weak pairs take an estimate of their square root, which would cost an orbit three digits.
TEST(Solver, ThePairsThatMakeUpAnAccelerationKeepTheirDigits) {
  std::vector<Point> points = generated(Distribution::uniform, 20'000);
  for (Point& point : points) point.mass = 0;
  points[0] = {.position = {0.5, 0.5, 0.5}, .mass = 1};
  MemoryTree tree(points, tree_shape());
  for (const InstructionSet instructions : instruction_sets()) {
    Solver solver(tree, {}, instructions);
    const std::vector<Force> forces = solve_all(solver, tree.points(), false);
    std::map<double, double> errors;  // By the distance from the star.
    for (std::size_t i = 0; i < forces.size(); ++i) {
      const double squared = squared_distance(tree.points()[i].position, points[0].position);
      const auto [x, y, z] = forces[i].acceleration;
      if (squared > 0) errors[squared] = std::abs(std::hypot(x, y, z) * squared - 1);
    }
    auto planet = errors.begin();
    for (int i = 0; i < 16; ++i) EXPECT_LT(planet++->second, 1e-5) << "planet " << i;
  }
}

TEST(Solver, MillionsOfIdenticalPoints) {
  auto points = made(2'000'000, [](Point& point, auto) { point.position = {0.1, 0.2, 0.3}; });
  for (const double softening : {0.0, 1e-6}) {
    EXPECT_LT(expect_accurate(points, {softening}).work.group_pairs, points.size());
  }
}

TEST(Solver, IdenticalPointsAmongOthers) {
  const auto points = made(100'000, [](Point& point, auto uniform) {
    const double site = point.id % 3 == 0 ? 0.25 : 0.625;
    point.position = point.id % 3 == 2 ? Position{uniform(), uniform(), uniform()}
                                       : Position{site, 0.1 * site, 0.3};
  });
  for (const double softening : {0.0, 1e-6}) expect_accurate(points, {softening});
}

/// The copies exert no force on each other, unless rounding has set them apart.
TEST(Solver, CopiesOfPointsWithinTheSoftening) {
  const auto sites = generated(Distribution::uniform, 1000);
  for (const std::uint64_t places : {10, 1000}) {
    const auto points = made(30 * places, [&](Point& point, auto uniform) {
      point.position = sites[static_cast<std::size_t>(uniform() * places)].position;
    });
    for (double softening = 1e-6; softening < 1; softening *= 3) {
      expect_accurate(points, {softening}, instruction_sets().back(), kLeafPoints / 2);
    }
  }
}

TEST(Solver, AClumpDeepWithinTheSofteningAndFarFromOtherPoints) {
  const auto points = made(5000, [](Point& point, auto uniform) {
    for (double& x : point.position) x = point.id < 70 ? uniform() / 100 : 2 + 1e-6 * uniform();
  });
  for (const double accuracy : {1e-3, 1e-5}) expect_accurate(points, {0.05, accuracy});
}

TEST(Solver, NeighboursThatFloat64HardlyTellsApart) {
  const auto points = made(30'000, [](Point& point, auto uniform) {
    const double along = 3e-7 * uniform();
    point.position = {2000 + along, 1000 + along / 2, 1500 - along};
  });
  expect_accurate(points, {});
}

TEST(Solver, PointsOnALine) {
  const auto scattered = made(100'000, [](Point& point, auto uniform) {
    const double along = uniform();
    point.position = {along, 2 * along, 1};
  });
  // Here the pulls of the neighbours cancel, and leave a remainder 100,000 times smaller.
  const auto regular = made(20'000, [](Point& point, auto) {
    point.position = {0, 1.0 * point.id};
  });
  for (const double softening : {0.0, 1e-4}) {
    expect_accurate(scattered, {softening});
    expect_accurate(regular, {softening});
  }
}

TEST(Solver, PointsInAPlane) {
  const auto points = made(100'000, [](Point& point, auto uniform) {
    point.position = {uniform(), 0.5, uniform()};
  });
  for (const double softening : {0.0, 0.01}) expect_accurate(points, {softening});
}

/// Smaller sets get a lower tolerance, which would hide a miss.
constexpr std::uint64_t kManyPoints = 1'000'000;

TEST(Solver, ManyPointsInASlab) {
  const auto slab = made(kManyPoints, [](Point& point, auto uniform) {
    point.position = {uniform(), 0.02 * uniform(), uniform()};
  });
  expect_accurate(slab, {});
}

/// It takes minutes. Run it after a change of tuning.h, with --gtest_also_run_disabled_tests.
TEST(Solver, DISABLED_ManyPointsInHardShapes) {
  const auto check = [](const char* shape, std::span<const Point> points,
                        std::initializer_list<double> softenings) {
    std::printf("%s\n", shape);
    for (const double softening : softenings) expect_accurate(points, {softening});
  };
  const auto sites = generated(Distribution::uniform, kManyPoints / 30);
  const auto copy = [&](Point& point, auto uniform) {
    point.position = sites[static_cast<std::size_t>(uniform() * sites.size())].position;
  };
  check("copies", made(kManyPoints, copy), {1e-5, 2e-3, 6e-3});
  for (const double jitter : {0.0, 0.05, 0.3}) {
    const auto on_lattice = [&](Point& point, auto uniform) {
      for (std::uint64_t rest = point.id; double& x : point.position) {
        x = std::exchange(rest, rest / 110) % 110 + jitter * uniform();
      }
    };
    check("lattice", made(110 * 110 * 110, on_lattice), {0});
  }
  const auto in_shells = [](Point& point, auto uniform) {
    const double scale = std::pow(10, -15 * uniform());
    for (double& x : point.position) x = scale * (uniform() - 0.5);
  };
  check("shells", made(kManyPoints, in_shells), {0});
  check("uniform", generated(Distribution::uniform, kManyPoints), {0});
  check("plummer", generated(Distribution::plummer, kManyPoints), {0, 0.005, 0.02, 0.3});
  auto unequal = generated(Distribution::clustered, kManyPoints);
  for (std::mt19937 engine; Point & point : unequal) {
    point.mass *= std::exp(1.5 * std::normal_distribution<>()(engine));
  }
  check("unequal masses", unequal, {1e-6});
}

TEST(Solver, PointsOnALattice) {
  const auto points = made(32 * 32 * 32, [](Point& point, auto) {
    point.position = {1.0 * (point.id % 32), 1.0 * (point.id / 32 % 32), 1.0 * (point.id / 1024)};
  });
  expect_accurate(points, {});
}

TEST(Solver, FifteenOrdersOfMagnitude) {
  const auto shells = made(100'000, [](Point& point, auto uniform) {
    const double scale = std::pow(10, -15 * uniform());
    for (double& coordinate : point.position) coordinate = scale * (uniform() - 0.5);
  });
  const auto clump_with_outliers = made(50'000, [](Point& point, auto uniform) {
    const double scale = point.id % 5000 == 0 ? 1e9 : 1e-6;
    for (double& coordinate : point.position) coordinate = scale * uniform();
  });
  for (const double softening : {0.0, 1e-9}) {
    expect_accurate(shells, {softening});
    expect_accurate(clump_with_outliers, {softening});
  }
}

/// The heavy points get a leaf with some of the clump's, which so lie on its very rim. The top of a
/// stored tree is cut at medians, and has such cells too. Whether a distance to the rim is rounded
/// inward or outward depends on its digits, so many are tried.
TEST(Solver, PartOfAClumpOnTheRimOfACell) {
  for (double distance = 1e5; distance < 1e11; distance *= 3.7) {
    const auto points = made(4000, [&](Point& point, auto uniform) {
      const bool is_heavy = point.id < 10;
      for (double& x : point.position) x = uniform() + (is_heavy ? distance : 0);
      if (is_heavy) point.mass *= 1000;
    });
    for (const InstructionSet instructions : instruction_sets()) {
      expect_accurate(points, {.softening = 1e-2}, instructions, kLeafPoints / 2);
    }
  }
}

/// The pulls of a point's two neighbours cancel, but for less than float32 can tell.
TEST(Solver, PointsInARow) {
  const auto ring = made(27'000, [](Point& point, auto) {
    const double angle = 2 * std::numbers::pi * point.id / 27'000;
    point.position = {std::cos(angle), std::sin(angle), 0};
  });
  const auto ever_sparser =
      made(27'000, [](Point& point, auto) { point.position = {std::pow(1.0005, point.id)}; });
  const auto scattered = made(27'000, [](Point& point, auto uniform) {
    const double along = uniform();
    point.position = {along, 2 * along, 3 * along};
  });
  for (const double accuracy : {1e-3, 1e-4, 1e-5}) {
    for (const auto& points : {ring, ever_sparser, scattered}) {
      expect_accurate(points, {.accuracy = accuracy});
    }
  }
}

TEST(Solver, CanGoOnAfterItsReaderThrew) {
  struct FailingTree : MemoryTree {
    using MemoryTree::MemoryTree;
    std::span<const SourcePoint> read_sources(const Node& leaf) override {
      if (--reads_left == 0) throw EpochAborted("on purpose");
      return MemoryTree::read_sources(leaf);
    }
    int reads_left = 0;
  };
  FailingTree tree(generated(Distribution::clustered, 20'000), tree_shape());
  std::vector<Force> expected(20'000), found(20'000);
  Solver(tree, {}).evaluate({0, 20'000}, expected);
  Solver solver(tree, {});
  tree.reads_left = 100;
  EXPECT_THROW(solver.evaluate({0, 20'000}, found), EpochAborted);
  solver.evaluate({0, 20'000}, found);
  EXPECT_EQ(std::memcmp(found.data(), expected.data(), found.size() * sizeof(Force)), 0);
}

/// Its contents arrive only when it is told so, or when a read waits for them.
class SlowTree : public MemoryTree {
 public:
  using MemoryTree::MemoryTree;

  void read_nodes(std::uint64_t first, std::span<Node> nodes, std::byte* summaries) override {
    wait_for(node_block(first));
    MemoryTree::read_nodes(first, nodes, summaries);
  }
  std::span<const SourcePoint> read_sources(const Node& leaf) override {
    wait_for(block_of(leaf));
    return MemoryTree::read_sources(leaf);
  }
  bool request_contents(const Node& node) override {
    requested_.insert(block_of(node));
    return here_.contains(block_of(node));
  }
  bool has_contents(const Node& node) override { return here_.contains(block_of(node)); }
  bool keep_subtree(const Node& node) override {
    if (!has_contents(node)) return false;
    return node.is_leaf() ||
           (keep_subtree(nodes()[node.children]) && keep_subtree(nodes()[node.children + 1]));
  }
  void deliver() { here_.merge(requested_); }

  int blocks_here() const { return here_.size(); }

  int waits = 0;
  bool delivers_with_each_wait = false;

 private:
  void wait_for(std::int64_t block) {
    if (!here_.insert(block).second) return;
    ++waits;
    if (delivers_with_each_wait) deliver();
  }
  static std::int64_t node_block(std::uint64_t index) { return -1 - std::int64_t(index / 356); }
  static std::int64_t block_of(const Node& node) {
    return node.is_leaf() ? std::int64_t(node.points.begin / 1024) : node_block(node.children);
  }

  std::set<std::int64_t> here_, requested_;
};

TEST(Solver, PrefetchedPointsSeldomWaitAndGetTheSameForces) {
  const auto points = generated(Distribution::clustered, 400'000);
  const Range range{200'000, 216'000};
  std::vector<Force> expected(range.size()), found(range.size());
  SlowTree surprised(points, tree_shape()), warned(points, tree_shape());
  Solver(surprised, {1e-6}).evaluate(range, expected);

  Solver solver(warned, {1e-6});
  warned.waits = 0;
  for (int round = 0; round < 6; ++round) {
    solver.expect(range);
    warned.deliver();
  }
  EXPECT_EQ(warned.waits, 0);
  solver.evaluate(range, found);
  EXPECT_LT(warned.waits, surprised.waits / 3);
  EXPECT_EQ(std::memcmp(found.data(), expected.data(), found.size() * sizeof(Force)), 0);
}

/// The tree has twice as many nodes as the solver's cache holds.
TEST(Solver, NeitherMissingBlocksNorAFullCacheChangeAForce) {
  const auto points = generated(Distribution::clustered, 600'000);
  MemoryTree at_hand(points, {64, tree_shape().summarizer});
  SlowTree slow(points, {64, tree_shape().summarizer});
  std::vector<Force> expected(5000), found(5000);
  Solver used(slow, {1e-6});
  for (std::uint64_t first = 0; first < points.size(); first += 10'000) {
    Solver(at_hand, {1e-6}).evaluate({first, first + 5000}, expected);
    used.evaluate({first, first + 5000}, found);
    ASSERT_EQ(std::memcmp(found.data(), expected.data(), found.size() * sizeof(Force)), 0) << first;
  }
}

TEST(Solver, TheOrderInWhichBlocksArriveChangesNoWeakPointsForce) {
  auto points = generated(Distribution::uniform, 40'000);
  for (Point& point : points) point.position[2] = 0;  // In a plane, many points are weak.
  MemoryTree at_hand(points, tree_shape());
  SlowTree slow(points, tree_shape());
  // The first leaves of the call lack their sources, so they are put off.
  for (const Node& node : slow.nodes()) {
    if (node.is_leaf() && node.points.begin >= 8000) slow.read_sources(node);
  }
  std::vector<Force> expected(points.size()), found(points.size());
  Solver solver(at_hand, {});
  solver.evaluate({0, points.size()}, expected);
  Solver(slow, {}).evaluate({0, points.size()}, found);
  EXPECT_GT(solver.work().weak_points, 16);
  EXPECT_EQ(std::memcmp(found.data(), expected.data(), found.size() * sizeof(Force)), 0);
}

/// Solves for one point in every `stride`, as scattered targets, and checks some of their forces.
Work solve_far_apart(MemoryTree& tree, std::uint64_t stride, std::uint32_t leaf_points) {
  std::vector<Point> chosen;
  for (std::uint64_t index = 0; index < tree.points().size(); index += stride) {
    chosen.emplace_back(tree.points()[index]).user = index;
  }
  MemoryTree targets(chosen, {.leaf_points = leaf_points});
  std::vector<std::uint64_t> indices;
  for (const Point& point : targets.points()) indices.push_back(point.user);
  std::vector<Force> found(indices.size(), Force{{NAN, NAN, NAN}, NAN});
  Solver solver(tree, {});
  solver.evaluate_scattered({targets.points(), indices, targets.nodes()}, found);

  EXPECT_EQ(std::ranges::count_if(found, [](Force force) { return force.potential < 0; }),
            found.size());
  const std::size_t checked = std::min<std::size_t>(found.size(), 1000);
  DirectSum direct(targets.points().last(checked), 0);
  direct.add(tree.points());
  EXPECT_LE(compare(std::span(found).last(checked), direct.sums()).rms, 1e-3);
  EXPECT_EQ(solver.work().overflow_bytes, 0);
  return solver.work();
}

TEST(Solver, FarApartTargetsDoNotOpenAllTheirSourcesAtOnce) {
  MemoryTree tree(generated(Distribution::uniform, 300'000), tree_shape());
  EXPECT_EQ(solve_far_apart(tree, 1200, kLeafPoints).wide_leaves, 1);
}

TEST(Solver, ACallThatNeedsMoreNodesThanFitIsSplit) {
  MemoryTree tree(generated(Distribution::uniform, 300'000), {16, tree_shape().summarizer});
  EXPECT_GT(solve_far_apart(tree, 20, 8).split_calls, 0);
}

TEST(Solver, APointWalkOverTheWholeTreeSeldomWaitsAndStaysInItsMemory) {
  SlowTree tree(generated(Distribution::uniform, 300'000), {16, tree_shape().summarizer});
  tree.delivers_with_each_wait = true;
  std::vector<std::byte> memory(CellCache::memory_bytes());
  CellCache cells(tree, {}, /*expander=*/nullptr, memory);
  Probe probe{0, {2, 2, 2}, /*tolerance=*/0};
  point_walker_for(instruction_sets().back())(
      cells, cells.softening_for(0), whole_tree(cells, cells.start()), nullptr, {&probe, 1});
  EXPECT_GT(tree.blocks_here(), 400);
  EXPECT_LT(tree.waits, tree.blocks_here() / 3);
  EXPECT_EQ(cells.overflow_bytes(), 0);
}

TEST(Solver, RefusesWhatFloat32CannotHold) {
  const auto with_a_stray_at = [](double x) {
    return made(3000, [x](Point& point, auto uniform) {
      point.position = {point.id == 0 ? x : uniform(), uniform(), uniform()};
      point.mass = 1e30;
    });
  };
  expect_accurate(with_a_stray_at(1e17), {});
  EXPECT_THROW(expect_accurate(with_a_stray_at(1e30), {}), UsageError);

  const auto too_weak = made(3000, [](Point& point, auto uniform) {
    for (double& x : point.position) x = 1e26 * uniform();
  });
  EXPECT_THROW(expect_accurate(too_weak, {}), UsageError);
}

TEST(Solver, RefusesBadSettings) {
  for (const Settings& settings : {Settings{-1}, {NAN}, {INFINITY}, {0, 0}, {0, 1}, {0, NAN}}) {
    EXPECT_THROW(validate(settings), UsageError);
  }
}

}  // namespace
}  // namespace epocharray::trees::gravity
