// The promise of Settings::accuracy, on catalogues that are made to be hard.
#include <gtest/gtest.h>

#include <numbers>

#include "epocharray/errors.hpp"
#include "helpers.h"
#include "trees/gravity/direct.h"
#include "trees/gravity/ewald.h"
#include "trees/gravity/reference.h"
#include "trees/gravity/tuning.h"

namespace epocharray::trees::gravity {
namespace {

struct Catalogue {
  std::vector<Point> points;
  Settings settings;
  Space space;

  void add(const Position& position, double mass) {
    points.push_back(
        {.id = points.size(), .position = space.wrap(position), .mass = static_cast<float>(mass)});
  }
};

class Dice {
 public:
  explicit Dice(int seed) : engine_(seed) {}

  double uniform() { return std::uniform_real_distribution<>()(engine_); }
  double normal() { return std::normal_distribution<>()(engine_); }
  int below(int count) { return engine_() % count; }
  /// Evenly in the logarithm.
  double between(double low, double high) { return low * std::pow(high / low, uniform()); }
  Position in_cube() { return {uniform() - 0.5, uniform() - 0.5, uniform() - 0.5}; }
  Position on_sphere(double radius) {
    const Position toward{normal(), normal(), normal()};
    const double scale = radius / std::sqrt(squared_distance(toward, {}));
    return {toward[0] * scale, toward[1] * scale, toward[2] * scale};
  }
  Position in_ball(double radius) { return on_sphere(radius * std::cbrt(uniform())); }

 private:
  std::mt19937_64 engine_;
};

struct Outcome {
  double error;  ///< The rms relative error, over the accuracy.
  Work work;
};

/// The least acceleration that the probe's error is relative to: see trees/gravity/README.md.
double floor_for(const Point& probe, const Catalogue& catalogue) {
  const auto& [points, settings, space] = catalogue;
  double mass = 0, pulls = 0;
  for (const Point& point : points) {
    mass += point.mass;
    const double r = std::sqrt(squared_distance(point.position, probe.position));
    if (r > 0) pulls += point.mass * r / std::pow(std::max(r, settings.softening), 3);
  }
  if (!space.periodic()) return 1e-14 / settings.accuracy * pulls;
  return mass * std::max(0.02 / std::cbrt(points.size()), 2e-7 / settings.accuracy);
}

Outcome solve(const Catalogue& catalogue, bool scattered = false,
              InstructionSet instructions = instruction_sets().back()) {
  const auto& [input, settings, space] = catalogue;
  const MultipoleSummarizer summarizer(settings);
  MemoryTree tree(input, summarizer.shape(), scattered ? kLeafPoints / 2 : 1, space);
  Solver solver(tree, settings, instructions);
  const std::vector<Force> forces = solve_all(solver, tree.points(), scattered);

  const bool is_plain =
      !space.periodic() && settings.kinds.empty() && settings.kernel == Kernel::plummer;
  const std::size_t stride = input.size() / (is_plain ? 8000 : 1000) | 1;
  std::vector<Point> probes;
  for (std::size_t i = 0; i < input.size(); i += stride) probes.push_back(tree.points()[i]);
  DirectSum direct(probes, settings.softening);
  if (is_plain) direct.add(input);
  const std::vector<double> exact =
      is_plain ? direct.sums() : exact_forces(probes, input, settings, space);
  double squares = 0;
  for (std::size_t i = 0; i < probes.size(); ++i) {
    const auto [x, y, z] = forces[i * stride].acceleration;
    Position right{exact[4 * i], exact[4 * i + 1], exact[4 * i + 2]};
    // DirectSum has only 38 bits, which are too few where pulls cancel.
    if (is_plain && squared_distance({x, y, z}, right) >
                        squared_distance(right, {}) * std::pow(settings.accuracy, 2)) {
      std::ranges::copy_n(exact_forces({&probes[i], 1}, input, settings, space).begin(), 3,
                          right.begin());
    }
    const double miss = squared_distance({x, y, z}, right);
    double size = squared_distance(right, {});
    if (std::sqrt(size) > std::numeric_limits<float>::max()) continue;  // A run refuses that.
    // The floor takes long to find, so in open space only a point that needs it gets it.
    if (space.periodic() || miss > size * std::pow(settings.accuracy, 2))
      size = std::max(size, std::pow(floor_for(probes[i], catalogue), 2));
    if (miss != 0) squares += miss / size;
  }
  const Outcome outcome{std::sqrt(squares / probes.size()) / settings.accuracy, solver.work()};
  std::printf(
      "%zu points, %s, accuracy %g: error %.2f of that; %lu missed, %lu walked, %lu by mesh\n",
      input.size(), space.periodic() ? "periodic" : "open", settings.accuracy, outcome.error,
      outcome.work.missed_points, outcome.work.walked_points, outcome.work.mesh_points);
  return outcome;
}

/// A call passes on that one walk, so it must not make an error look smaller than it is.
TEST(Accuracy, OneWalkMeasuresTheErrorOfASample) {
  const Settings settings{.softening = 1e-6};
  MemoryTree tree(generated(Distribution::clustered, 100'000), tree_shape());
  std::vector<std::byte> memory(CellCache::memory_bytes());
  CellCache cells(tree, settings, /*expander=*/nullptr, memory);
  const std::vector<std::uint64_t> indices = draw_sample(tree.points().size(), 400, 1);
  std::vector<Point> probes;
  for (const std::uint64_t index : indices) probes.push_back(tree.points()[index]);
  DirectSum direct(probes, settings.softening);
  direct.add(tree.points());
  const std::vector<double> exact = direct.sums();
  Dice dice(1);
  for (const InstructionSet instructions : instruction_sets()) {
    for (const double error : {0.0, 0.8, 1.2, 10.0}) {
      std::vector<Reference::Body> bodies;
      for (std::size_t i = 0; i < probes.size(); ++i) {
        const double* right = &exact[4 * i];
        const Position miss =
            dice.on_sphere(error * settings.accuracy * std::hypot(right[0], right[1], right[2]));
        Force force;
        for (int axis = 0; axis < 3; ++axis) force.acceleration[axis] = right[axis] + miss[axis];
        bodies.push_back({indices[i], probes[i].position, probes[i].mass, 0, force});
      }
      Reference reference(cells, cells.start(), settings.accuracy, point_walker_for(instructions));
      double mean = 0;
      for (const double square : reference.estimate_errors(bodies)) mean += square / bodies.size();
      EXPECT_GE(std::sqrt(mean), 0.99 * error);
      EXPECT_LT(std::sqrt(mean), 1.01 * std::hypot(error, 0.35));
    }
  }
}

TEST(Accuracy, CallsTakeTurnsAtMeasuringOnlyAfterAStepThatWasWellWithinIt) {
  constexpr std::uint64_t kCall = tuning::kPointsPerTurn, kCalls = 17;
  MemoryTree tree(generated(Distribution::uniform, kCall * kCalls), tree_shape());
  std::vector<Force> forces(kCall);
  std::vector<int> samples(kCalls);
  const auto step = [&](const Rotation& rotation) {
    Solver solver(tree, {});
    solver.set_rotation(rotation);
    for (std::uint64_t call = 0; call < kCalls; ++call) {
      const std::uint64_t before = solver.work().measured_points;
      solver.evaluate({call * kCall, (call + 1) * kCall}, forces);
      samples[call] += solver.work().measured_points > before;
    }
    EXPECT_NEAR(solver.work().surveyed_points, kCall * kCalls, kCall);
    return rotation_after(rotation, solver.work().surveyed_points, solver.work().surveyed_squares);
  };
  const Rotation second = step({});
  EXPECT_EQ(samples, std::vector(kCalls, 1));
  EXPECT_TRUE(step(step(second)).is_trusted);
  EXPECT_EQ(samples, std::vector(kCalls, 2));  // So many points have a period of two.
  EXPECT_FALSE(rotation_after(second, 0, 0).is_trusted);
}

TEST(Accuracy, LightBodiesAroundACompactClump) {
  for (int seed = 0; seed < 12; ++seed) {
    Dice dice(seed);
    Catalogue catalogue{.settings = {.softening = 1e-3}};
    for (int i = 0; i < 1000; ++i) catalogue.add(dice.in_ball(0.02), 1);
    for (int i = 0; i < 2000; ++i)
      catalogue.add(seed % 2 ? dice.in_ball(1) : dice.on_sphere(1), 0.005);
    const Outcome outcome = solve(catalogue, seed % 4 > 1);
    EXPECT_LT(outcome.error, 1);
    EXPECT_EQ(outcome.work.missed_points, 0) << "the first try should do";
  }
}

/// The clump gives its bodies their accelerations, but the others give them their potential.
TEST(Accuracy, ThePotentialWithinALightClump) {
  for (int seed = 0; seed < 20; ++seed) {
    Dice dice(seed);
    Catalogue catalogue;
    const double size = dice.between(1e-12, 1e-6);
    const Position centre = dice.in_cube();
    for (int i = 0; i < 1500; ++i) {
      const auto [x, y, z] = dice.in_ball(size);
      catalogue.add({centre[0] + x, centre[1] + y, centre[2] + z}, size * 1e-3);
    }
    for (int i = 0; i < 800; ++i) catalogue.add(dice.in_cube(), 1);
    MemoryTree tree(catalogue.points, tree_shape());
    Solver solver(tree, catalogue.settings);
    const auto [points, forces] = sample(solver, tree.points(), false);
    const std::vector<double> exact =
        exact_forces(points, catalogue.points, catalogue.settings, catalogue.space);
    double worst = 0;
    for (std::size_t i = 0; i < points.size(); ++i)
      worst = std::max(worst, std::abs(forces[i].potential / exact[4 * i + 3] - 1));
    EXPECT_LT(worst, catalogue.settings.accuracy) << seed;
  }
}

TEST(Accuracy, RepeatedPositionsNeedNoSecondTry) {
  for (const int copies : {3, 20}) {
    Dice dice(copies);
    Catalogue catalogue{.settings = {.softening = copies > 3 ? 1e-4 : 0}};
    for (int i = 0; i < 60'000 / copies; ++i) {
      const Position position = dice.in_cube();
      for (int left = 1 + dice.below(2 * copies - 1); left > 0; --left) catalogue.add(position, 1);
    }
    const Outcome outcome = solve(catalogue, /*scattered=*/true);
    EXPECT_LT(outcome.error, 1) << copies;
    EXPECT_EQ(outcome.work.missed_points, 0) << copies;
    EXPECT_LT(outcome.work.weak_points, catalogue.points.size() / 100) << copies;
  }
}

/// In a unit box. `offset` and `jitter` are in spacings.
void add_lattice(Catalogue& catalogue, int side, double offset, double jitter, double mass,
                 Dice& dice) {
  for (int i = 0; i < side * side * side; ++i) {
    Position position = dice.on_sphere(jitter);
    for (int rest = i; double& x : position)
      x = (x + offset + std::exchange(rest, rest / side) % side) / side;
    catalogue.add(position, mass);
  }
}

TEST(Accuracy, GasAndDarkMatterOnTwoLattices) {
  for (const double accuracy : {1e-3, 1e-4}) {
    Dice dice(1);
    Catalogue catalogue{{}, {1e-3, accuracy, Kernel::spline}, Space::cube(1)};
    add_lattice(catalogue, 12, 0.75, 0.01, 0.16, dice);
    add_lattice(catalogue, 12, 0.25, 0.01, 0.84, dice);
    const Outcome outcome = solve(catalogue);
    EXPECT_LT(outcome.error, 1);
    EXPECT_EQ(outcome.work.mesh_points, catalogue.points.size());
  }
}

/// Nothing but the measured error tells of this lattice.
TEST(Accuracy, AMeshThatBeatsWithALatticeGivesWayToAFinerOne) {
  Dice dice(1);
  Catalogue catalogue{{}, {1e-3, 1e-4, Kernel::spline}, Space::cube(1)};
  add_lattice(catalogue, 12, 0.25, 0.01, 1, dice);
  for (int i = 0; i < 1500; ++i) catalogue.add(dice.in_cube(), 0);
  const Outcome outcome = solve(catalogue);
  EXPECT_LT(outcome.error, 1);
  EXPECT_EQ(outcome.work.mesh_points, catalogue.points.size());
}

/// Alone they are left to multipoles, and among others to a mesh. Only their own pull counts.
TEST(Accuracy, AClosePairAcrossAFace) {
  constexpr double kSide = 3.7, kAbove = 3e-16, kBelow = 0x1p-50;
  for (const int others : {0, 3000}) {
    Dice dice(1);
    Catalogue catalogue{.space = Space::cube(kSide)};
    catalogue.add({kAbove, 1, 2}, 1);
    catalogue.add({kSide - kBelow, 1, 2}, 1);
    for (int i = 0; i < others; ++i)
      catalogue.add({kSide * dice.uniform(), kSide * dice.uniform(), kSide * dice.uniform()}, 1);
    const auto& [points, settings, space] = catalogue;
    const MultipoleSummarizer summarizer(settings);
    MemoryTree tree(points, summarizer.shape(), 1, space);
    Solver solver(tree, settings);
    const std::vector<Force> forces = solve_all(solver, tree.points(), false);
    EXPECT_EQ(solver.work().mesh_points > 0, others > 0);
    for (std::size_t i = 0; i < forces.size(); ++i) {
      const std::uint64_t id = tree.points()[i].id;
      if (id > 1) continue;
      EXPECT_NEAR(forces[i].acceleration[0] * std::pow(kAbove + kBelow, 2), id ? 1 : -1, 1e-3);
    }
  }
}

/// Its points are a few steps of float64 apart, so the centres of its cells are far off. Beside
/// points of another kind, it shares a leaf of targets with distant ones.
TEST(Accuracy, ASoftenedHeapFarFromTheOrigin) {
  for (const auto& [heap, others] : {std::pair(1000, 0), {20, 0}, {20, 4000}}) {
    Dice dice(1);
    Catalogue catalogue{.settings = {.softening = 1e-3}};
    for (int i = 0; i < others; ++i) catalogue.add(dice.in_cube(), 1e-20);
    if (others > 0) catalogue.settings.kinds = {{others - 100u, 1e-5}};
    for (int i = 0; i < heap; ++i) {
      const auto [x, y, z] = dice.in_ball(1e-13);
      catalogue.add({90 + x, 30 + y, 60 + z}, 1);
    }
    EXPECT_LT(solve(catalogue).error, 1) << heap << " and " << others;
  }
}

/// Without the true centres of its cells, each point's walk is a direct sum.
TEST(Accuracy, ASoftenedHeapIsNotSummedDirectly) {
  struct CountingTree : MemoryTree {
    using MemoryTree::MemoryTree;
    std::span<const SourcePoint> read_sources(const Node& leaf) override {
      ++reads;
      return MemoryTree::read_sources(leaf);
    }
    std::uint64_t reads = 0;
  };
  Dice dice(1);
  Catalogue catalogue{.settings = {.softening = 1e-3}};
  for (int i = 0; i < 5000; ++i) {
    const auto [x, y, z] = dice.in_ball(1e-13);
    catalogue.add({90 + x, 30 + y, 60 + z}, dice.between(0.1, 10));
  }
  EXPECT_LT(solve(catalogue).error, 1);
  CountingTree tree(catalogue.points, tree_shape());
  Solver solver(tree, catalogue.settings);
  solve_all(solver, tree.points(), false);
  EXPECT_LT(tree.reads, 10 * catalogue.points.size());
}

/// Its innermost cells are one step of float64 wide, and some points are alone in their leaves.
TEST(Accuracy, ASoftenedSeriesThatEndsInCoincidentPoints) {
  for (int seed = 0; seed < 8; ++seed) {
    Dice dice(seed);
    Catalogue catalogue{.settings = {.softening = 0.1}};
    const auto [x, y, z] = dice.on_sphere(1e5);
    for (int i = 0; i < 800; ++i) {
      const double by = 1e-7 * std::pow(0.98, i);
      catalogue.add({x + by, y + by / 3, z}, 1);
    }
    EXPECT_LT(solve(catalogue).error, 1) << seed;
  }
}

/// Float32 takes the two of a pair for 1e-8 apart, at which their pull would not matter.
TEST(Accuracy, CloseAndLightPairsAmongHeavyBodies) {
  Dice dice(1);
  Catalogue catalogue;
  for (int i = 0; i < 5000; ++i) catalogue.add(dice.in_cube(), 1);
  for (int pair = 0; pair < 10; ++pair) {
    const auto [x, y, z] = dice.in_cube();
    const auto [dx, dy, dz] = dice.on_sphere(1e-11);
    catalogue.add({x, y, z}, 1e-18);
    catalogue.add({x + dx, y + dy, z + dz}, 1e-18);
  }
  EXPECT_LT(solve(catalogue, /*scattered=*/true).error, 1);
}

/// The far images take pairs of these points for multipoles, whose errors all add up.
TEST(Accuracy, AnEvenLineOrSheetInABox) {
  for (const auto& [rows, z] : {std::pair(1, 0.0), {1, 0.5}, {10, 0.0}}) {
    Catalogue catalogue{{}, {.accuracy = 1e-5}, Space::cube(1)};
    for (int i = 0; i < 10 * rows; ++i) catalogue.add({i % 10 / 10.0, i / 10 / 10.0, z}, 1);
    EXPECT_LT(solve(catalogue).error, 1) << rows;
  }
}

/// The mesh's sample lacks the point between them.
TEST(Accuracy, ANeutralPointBetweenTwoHeavyBodiesOnAMesh) {
  for (int seed = 0; seed < 3; ++seed) {
    Dice dice(seed);
    Catalogue catalogue{.space = Space::cube(1)};
    add_lattice(catalogue, 10, 0.5, 0, 1, dice);
    const auto [x, y, z] = catalogue.points[dice.below(1000)].position;
    const auto [dx, dy, dz] = dice.on_sphere(0.05);
    for (const int sign : {-1, 1})
      catalogue.add({x + sign * dx, y + sign * dy, z + sign * dz}, 2000);
    EXPECT_LT(solve(catalogue).error, 1) << seed;
  }
}

/// Walks for all points on its nodes would take a hundred times as long as the mesh.
TEST(Accuracy, APlaneWaveIsLeftToTheMesh) {
  Dice dice(1);
  Catalogue catalogue{.space = Space::cube(1)};
  add_lattice(catalogue, 16, 0, 0, 1, dice);
  for (Point& point : catalogue.points)
    point.position[0] += 0.1 * std::sin(2 * std::numbers::pi * point.position[0]);
  const Outcome outcome = solve(catalogue);
  EXPECT_LT(outcome.error, 1);
  EXPECT_EQ(outcome.work.mesh_points, catalogue.points.size());
  EXPECT_EQ(outcome.work.weak_points, 0);
}

/// One of its points feels little force by chance. A walk for it would need the far images.
TEST(Accuracy, MildlyNeutralPointsAreLeftToTheMesh) {
  Dice dice(3);
  Catalogue catalogue{.space = Space::cube(1)};
  add_lattice(catalogue, 27, 0.5, 1, 1, dice);
  MemoryTree tree(catalogue.points, tree_shape(), 1, catalogue.space);
  Solver solver(tree, catalogue.settings);
  solve_all(solver, tree.points(), false);
  EXPECT_EQ(solver.work().mesh_points, catalogue.points.size());
  EXPECT_EQ(solver.work().weak_points, 0);
}

TEST(Accuracy, AStarAmongDustOfAlmostNoMass) {
  for (const double dust : {1e-15, 1e-18, 1e-24}) {
    Dice dice(1);
    Catalogue catalogue{.settings = {.softening = 1e-3, .accuracy = 1e-4}};
    catalogue.add({0, 0, 0}, 1);
    for (int i = 0; i < 1000; ++i) catalogue.add(dice.in_cube(), dust);
    EXPECT_LT(solve(catalogue).error, 1) << dust;
  }
}

TEST(Accuracy, APullOnTheHeaviestBodyThatFloat32WouldLoseIsRefused) {
  for (const int count : {100, 1000}) {
    const auto with = [&](double size, double mass) {
      Dice dice(1);
      Catalogue catalogue;
      for (int i = 0; i < count; ++i)
        catalogue.add(dice.in_ball(size), i == 7 ? 1e10 : mass / count);
      return solve(catalogue).error;
    };
    EXPECT_THROW(with(1e22, 1), UsageError);
    EXPECT_LT(with(1e22, 0), 1);
    EXPECT_LT(with(1e19, 1), 1);
  }
}

/// Light bodies within `size`, and a heavy one, which is the last.
Catalogue light_and_heavy(double size) {
  Dice dice(1);
  Catalogue catalogue;
  for (int i = 0; i <= 1000; ++i) catalogue.add(dice.in_ball(size), i < 1000 ? 1e-3 : 1e10);
  return catalogue;
}

TEST(Accuracy, SoIsAPullOnSeveralHeavyBodiesThatHardlyPullEachOther) {
  for (const auto& [apart, softening] : {std::pair{0.0, 0.0}, {1e8, 1e21}}) {
    Catalogue catalogue = light_and_heavy(1e22);
    catalogue.settings.softening = softening;
    const auto [x, y, z] = catalogue.points.back().position;
    catalogue.add({x + apart, y, z}, 1e10);
    EXPECT_THROW(solve(catalogue), UsageError);
    EXPECT_THROW(solve(catalogue, /*scattered=*/true), UsageError);
  }
}

TEST(Accuracy, SoIsWhatIsLeftOfPullsThatNearlyCancel) {
  const auto heavy_between_two = [](double x) {
    Catalogue catalogue;
    for (const double end : {-1e20, 1e20}) catalogue.add({end, 0, 0}, 1);
    catalogue.add({x, 0, 0}, 1e10);
    return catalogue;
  };
  EXPECT_THROW(solve(heavy_between_two(1e14)), UsageError);
  EXPECT_NO_THROW(solve(heavy_between_two(0)));
}

TEST(Accuracy, ADistantBodyDoesNotGetTheHeaviestRefused) {
  Catalogue catalogue = light_and_heavy(1e18);
  catalogue.add({1e22, 0, 0}, 1e-3);
  EXPECT_LT(solve(catalogue).error, 1);
}

/// Between two heavy points the rough square roots of AVX2 show. The sample lacks those few places.
TEST(Accuracy, ALineOfUnevenMasses) {
  for (const int seed : {955, 1131}) {
    Dice dice(seed);
    Catalogue catalogue;
    for (int i = 0; i < 600; ++i) {
      Position position{};
      position[i % 3] = (i / 3 - 99.5) / 100;
      catalogue.add(position, dice.between(1e-6, 1));
    }
    for (const InstructionSet instructions : instruction_sets())
      EXPECT_LT(solve(catalogue, false, instructions).error, 1) << seed;
  }
}

/// The same in a larger set, whose sample is thin. Every 25th point is heavy.
TEST(Accuracy, LongLinesOfUnevenMasses) {
  for (int seed = 0; seed < 3; ++seed) {
    Dice dice(seed);
    Catalogue catalogue;
    for (int i = 0; i < 17'000; ++i) {
      Position position{};
      position[i % 2] = (i / 2 - 4249.5) / 100;
      catalogue.add(position, i / 2 % 25 == 0 ? 1 + 0.1 * dice.uniform() : 1e-6);
    }
    for (const InstructionSet instructions : instruction_sets())
      EXPECT_LT(solve(catalogue, false, instructions).error, 1) << seed;
  }
}

/// One of ten shapes, about 1 across.
std::vector<Position> random_shape(int count, Dice& dice) {
  const int shape = dice.below(10), side = std::cbrt(count), copies = dice.between(2, 300);
  const double thickness = dice.between(1e-4, 0.1), jitter = dice.below(2) * thickness;
  std::vector<Position> all;
  for (int i = 0; i < (shape == 3 ? side * side * side : count); ++i) {
    const auto [x, y, z] = dice.in_cube();
    const auto site = [&](int place, double by) {
      return (place % side + jitter * by) / side - 0.5;
    };
    const double angle = 2 * std::numbers::pi * i / count;
    const Position choices[] = {{x, y, z},
                                {x, y, jitter * z},
                                {x, x / 2 + jitter * y, jitter * z},
                                {site(i, x), site(i / side, y), site(i / side / side, z)},
                                i % copies ? all.back() : Position{x, y, z},
                                dice.on_sphere(std::pow(dice.uniform(), 3)),
                                dice.on_sphere(0.5),
                                dice.in_ball(0.5),
                                {std::cos(angle) / 3, std::sin(angle) / 3, jitter * z},
                                {dice.normal() / 4, dice.normal() / 4, dice.normal() / 4}};
    all.push_back(choices[shape]);
  }
  return all;
}

/// Up to four shapes, at scales from 1e-7 to 1. Every third is in a box, and half of those start
/// with one or two lattices that fill it. From seed 3000 on they are larger, so that the solver's
/// samples are thin.
Catalogue mixture(int seed) {
  Dice dice(seed);
  const bool is_periodic = seed % 3 == 2, has_lattice = seed % 6 == 5;
  Catalogue catalogue{.space = is_periodic ? Space::cube(1) : Space()};
  Settings& settings = catalogue.settings;
  settings.accuracy = std::array{1e-1, 1e-2, 1e-3, 1e-3, 1e-3, 1e-3, 1e-4, 1e-5}[dice.below(8)];
  settings.kernel = dice.below(4) ? Kernel::plummer : Kernel::spline;
  // In a box, `exact_forces` softens only the nearest image.
  const double longest = is_periodic && settings.kernel == Kernel::plummer ? 1e-4 : 0.03;
  settings.softening = dice.below(3) ? dice.between(1e-7, longest) : 0;
  const bool has_kinds = dice.below(6) == 0;
  if (has_lattice) {
    const int side = 8 + dice.below(13);
    const double jitter = dice.between(0.003, 0.3), mass = std::pow(side, -3);
    add_lattice(catalogue, side, 0.25, jitter, mass, dice);
    if (dice.below(2)) add_lattice(catalogue, side, 0.75, jitter, mass * dice.uniform(), dice);
  }
  for (int left = dice.below(has_lattice ? 2 : 4) + !has_lattice; left > 0; --left) {
    const bool is_first = catalogue.points.empty(), is_uneven = dice.below(4) == 0;
    const int count = (seed < 3000 ? 1 : 15) * dice.between(30, is_periodic ? 4000 : 20'000);
    const double scale =
        is_first || dice.below(4) == 0 ? 1 : dice.between(dice.below(3) ? 1e-3 : 1e-7, 1);
    const double mass = is_first ? 1 : dice.below(8) ? dice.between(1e-3, 1e3) : 0;
    const Position centre = dice.below(2) ? dice.in_cube() : Position{};
    if (has_kinds) settings.kinds.push_back({catalogue.points.size(), dice.between(1e-6, longest)});
    for (Position position : random_shape(count, dice)) {
      for (int axis = 0; axis < 3; ++axis) position[axis] = centre[axis] + scale * position[axis];
      catalogue.add(position, mass / count * (is_uneven ? std::exp(2 * dice.normal()) : 1));
    }
  }
  return catalogue;
}

/// Bodies whose pulls cancel, exactly or all but: at the centre of a symmetric shape, in a lattice,
/// on a line, inside a shell, or between two clumps. They are few, so a sample would miss them.
Catalogue balanced(int seed, double accuracy) {
  Dice dice(seed);
  Catalogue catalogue;
  Settings& settings = catalogue.settings;
  settings.accuracy = accuracy;
  settings.kernel = dice.below(4) ? Kernel::plummer : Kernel::spline;
  settings.softening = dice.below(2) ? dice.between(1e-6, 0.1) : 0;
  const int count = dice.between(30, settings.kernel == Kernel::plummer ? 3500 : 450);
  const Position centre = dice.below(2) ? dice.in_cube() : Position{};
  const auto add = [&](const Position& at, double sign, double mass) {
    catalogue.add({centre[0] + sign * at[0], centre[1] + sign * at[1], centre[2] + sign * at[2]},
                  mass);
  };
  const bool is_uneven = dice.below(2);
  const double scale = dice.below(2) ? 1 : dice.between(1e-4, 1);
  const Position apart = dice.on_sphere(dice.below(2));
  const int side = int(std::cbrt(2 * count)) | 1;
  if (seed % 4 == 0) {
    for (int i = 0; i < side * side * side; ++i) {
      const auto site = [&](int place) { return (place % side - side / 2) * 1.0 / side; };
      if (i != side * side * side / 2) add({site(i), site(i / side), site(i / side / side)}, 1, 1);
    }
  } else if (seed % 4 == 1) {
    const Position step = dice.on_sphere(1.0 / count);
    for (int i = -count; i <= count; ++i) {
      if (i != 0) add(step, i, 1);
    }
  } else {
    for (Position at : random_shape(count, dice)) {
      for (int axis = 0; axis < 3; ++axis) at[axis] = apart[axis] + scale * at[axis];
      const double mass = is_uneven ? std::exp(2 * dice.normal()) : 1;
      for (const double sign : {-1, 1}) add(at, sign, mass);
    }
  }
  add(dice.on_sphere(dice.below(5) ? dice.between(1e-12, 1e-4) : 0), 1, dice.below(2));
  return catalogue;
}

/// Up to three shapes, from one to ten million steps of float64 wide, perhaps close together.
Catalogue heaps(int seed) {
  Dice dice(seed);
  Catalogue catalogue{.space = seed % 8 == 7 ? Space::cube(1) : Space()};
  const bool is_periodic = catalogue.space.periodic();
  Settings& settings = catalogue.settings;
  settings.accuracy = std::array{1e-1, 1e-2, 1e-3, 1e-3, 1e-4, 1e-5}[dice.below(6)];
  settings.kernel = dice.below(4) ? Kernel::plummer : Kernel::spline;
  const double far = is_periodic ? 1 : dice.between(1, 1e4), step = 0x1p-53 * far;
  const auto length = [&] { return step * dice.between(1, 1e11); };
  settings.softening = dice.below(4) ? length() : 0;
  const bool has_kinds = dice.below(6) == 0;
  Position centre = dice.below(4) ? dice.on_sphere(far) : Position{far, 0, 0};
  for (int left = 1 + dice.below(3); left > 0; --left) {
    const double scale = step * dice.between(1, dice.below(3) ? 300 : 1e7),
                 mass = dice.between(1e-18, 1e-15);
    const double unevenness = dice.below(3) * 2;
    if (has_kinds) settings.kinds.push_back({catalogue.points.size(), length()});
    for (Position at : random_shape(dice.between(100, is_periodic ? 700 : 2500), dice)) {
      for (int axis = 0; axis < 3; ++axis) at[axis] = centre[axis] + scale * at[axis];
      catalogue.add(at, mass * std::exp(unevenness * dice.normal()));
    }
    for (double& x : centre) x += dice.normal() * step * dice.between(1, 1e4);
  }
  if (has_kinds) settings.softening = settings.kinds[0].length;  // Only `floor_for` uses it.
  return catalogue;
}

using Heaps = testing::TestWithParam<int>;
TEST_P(Heaps, MeetTheirAccuracy) {
  EXPECT_LT(solve(heaps(GetParam()), GetParam() % 5 == 0).error, 1);
}
INSTANTIATE_TEST_SUITE_P(Some, Heaps, testing::Range(0, 6));
INSTANTIATE_TEST_SUITE_P(AcrossAFace, Heaps, testing::Values(7));
INSTANTIATE_TEST_SUITE_P(ATinyLeafBesideAHeap, Heaps, testing::Values(264, 1607, 1717));
INSTANTIATE_TEST_SUITE_P(DISABLED_Many, Heaps, testing::Range(0, 3000));

using Balanced = testing::TestWithParam<std::tuple<double, int>>;
TEST_P(Balanced, MeetsItsAccuracy) {
  const auto [accuracy, seed] = GetParam();
  EXPECT_LT(solve(balanced(seed, accuracy), seed % 5 == 0).error, 1);
}

auto balanced_seeds(int count) {
  return testing::Combine(testing::Values(1e-1, 1e-2, 1e-3, 1e-5), testing::Range(0, count));
}
INSTANTIATE_TEST_SUITE_P(Some, Balanced, balanced_seeds(12));
INSTANTIATE_TEST_SUITE_P(AnErrorThatHidesTheCancellation, Balanced,
                         testing::Values(std::tuple(0.1, 14075), std::tuple(0.01, 10167)));
INSTANTIATE_TEST_SUITE_P(ARoundedCentre, Balanced, testing::Values(std::tuple(0.01, 7367)));
INSTANTIATE_TEST_SUITE_P(ABodyAloneBetweenTwoClumps, Balanced,
                         testing::Values(std::tuple(1e-3, 13871), std::tuple(0.1, 5923)));
INSTANTIATE_TEST_SUITE_P(AtTheReachOfTheSpline, Balanced, testing::Values(std::tuple(1e-5, 8953)));
INSTANTIATE_TEST_SUITE_P(DISABLED_Many, Balanced, balanced_seeds(3000));

using Mixture = testing::TestWithParam<int>;
TEST_P(Mixture, MeetsItsAccuracy) {
  EXPECT_LT(solve(mixture(GetParam()), GetParam() % 5 == 0).error, 1);
}

/// Its second tries meet the accuracy, but the next step can't do without them.
TEST(Accuracy, AStepThatNeededItsSamplesIsNotTrusted) {
  const Work work = solve(mixture(1852)).work;
  EXPECT_GT(work.missed_points, 0);
  EXPECT_FALSE(rotation_after({}, work.surveyed_points, work.surveyed_squares).is_trusted);
}

// Each of these missed its accuracy without one part of the error control.
INSTANTIATE_TEST_SUITE_P(FarImagesOfAClumpOnACorner, Mixture, testing::Values(20, 866));
INSTANTIATE_TEST_SUITE_P(CallsThatRunAgain, Mixture, testing::Values(591, 1852, 1968));
INSTANTIATE_TEST_SUITE_P(ACallThatIsLeftToWalks, Mixture, testing::Values(476));
INSTANTIATE_TEST_SUITE_P(AMeshBesideAHeavyClump, Mixture, testing::Values(803));
INSTANTIATE_TEST_SUITE_P(TheRoundingOfAMeshsPairs, Mixture, testing::Values(467));
INSTANTIATE_TEST_SUITE_P(AWeakPoint, Mixture, testing::Values(2556));

/// They take half an hour. Run them after a change of tuning.h, with
/// --gtest_also_run_disabled_tests.
INSTANTIATE_TEST_SUITE_P(DISABLED_Many, Mixture, testing::Range(0, 3300));

}  // namespace
}  // namespace epocharray::trees::gravity
