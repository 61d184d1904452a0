#include <gtest/gtest.h>

#include "epocharray/errors.hpp"
#include "helpers.h"
#include "trees/gravity/direct.h"
#include "trees/gravity/ewald.h"

namespace epocharray::trees::gravity {
namespace {

constexpr Kernel kKernels[] = {Kernel::plummer, Kernel::spline};

/// Checks about 200 points against direct sums. Returns the pairs of groups for each point.
double expect_accurate(std::span<const Point> input, const Settings& settings,
                       const Space& space = {},
                       InstructionSet instructions = instruction_sets().back()) {
  const MultipoleSummarizer summarizer(settings);
  MemoryTree tree(input, summarizer.shape(), 1, space);
  Solver solver(tree, settings, instructions);
  const auto [probes, found] = sample(solver, tree.points(), true);
  const std::vector<double> exact = exact_forces(probes, input, settings, space);
  EXPECT_LE(compare(found, exact).rms, settings.accuracy) << "softening " << settings.softening;
  for (std::size_t i = 0; i < found.size() && !space.periodic(); ++i) {
    EXPECT_NEAR(found[i].potential, exact[4 * i + 3], -3 * settings.accuracy * exact[4 * i + 3]);
  }
  return 1.0 * solver.work().group_pairs / input.size();
}

/// The potential and the acceleration of a unit mass, from the reference.
std::pair<double, double> spline_at(double r) {
  const Point points[] = {{.id = 0}, {.id = 1, .position = {r, 0, 0}, .mass = 1}};
  const auto sums =
      exact_forces({points, 1}, points, {.softening = 1, .kernel = Kernel::spline}, {});
  return {sums[3], sums[0]};
}

TEST(Spline, IsThePotentialOfMonaghansKernel) {
  EXPECT_NEAR(spline_at(0).first, -1, 1e-12);
  EXPECT_NEAR(spline_at(2.81).first, -1 / 2.81, 1e-12);
  const double step = 1e-3;
  double mass = 0;
  for (double r = step / 2; r < 3; r += step) {
    const double q = r / 2.8, outer = r + step / 2;
    const double kernel = q < 0.5 ? 1 - 6 * q * q * (1 - q) : q < 1 ? 2 * std::pow(1 - q, 3) : 0;
    mass += 32 * kernel * q * q * step / 2.8;
    ASSERT_NEAR(spline_at(outer).second * outer * outer, mass, 1e-6) << r;
    ASSERT_NEAR((spline_at(outer).first - spline_at(r - step / 2).first) / step,
                spline_at(r).second, 1e-6)
        << r;
  }
}

TEST(Spline, SoftensMultipolesToo) {
  const auto points = generated(Distribution::plummer, 30'000);
  for (const double softening : {0.0, 0.02, 0.3, 1e4}) {
    EXPECT_LT(expect_accurate(points, {softening, 1e-3, Kernel::spline}), 6);
  }
  expect_accurate(points, {0.3, 1e-5, Kernel::spline});  // Here every term of the series counts.
}

TEST(Spline, IsAccurateInEveryInstructionSet) {
  const auto points = generated(Distribution::clustered, 30'000);
  for (const InstructionSet instructions : instruction_sets()) {
    expect_accurate(points, {2e-3, 1e-3, Kernel::spline}, {}, instructions);
  }
}

TEST(Spline, CopiesOfPoints) {
  const auto sites = generated(Distribution::uniform, 20);
  const auto points =
      made(20'000, [&](Point& point, auto) { point.position = sites[point.id % 20].position; });
  for (const double softening : {0.0, 1e-6, 0.1}) {
    EXPECT_LT(expect_accurate(points, {softening, 1e-3, Kernel::spline}), 10);
  }
}

TEST(Kinds, APairTakesTheLargerLength) {
  const Point points[] = {{.id = 0, .mass = 125}, {.id = 1, .position = {3, 0, 0}, .mass = 250}};
  for (const Settings& settings :
       {Settings{.softening = 4, .kinds = {{1, 0.5}}}, {.kinds = {{1, 4}}}}) {
    const MultipoleSummarizer summarizer(settings);
    MemoryTree tree(points, summarizer.shape());
    Force forces[2];
    Solver(tree, settings).evaluate({0, 2}, forces);
    for (int i = 0; i < 2; ++i) {
      const bool is_first = tree.points()[i].id == 0;
      EXPECT_NEAR(forces[i].acceleration[0], is_first ? 6 : -3, 5e-3);
      EXPECT_NEAR(forces[i].potential, is_first ? -50 : -25, 2e-2);
    }
  }
}

TEST(Kinds, ATreeStaysValidWhenTheLimitsChange) {
  const auto points = generated(Distribution::plummer, 500);
  const auto at = [](double scale) {
    return Settings{.kinds = {{0, 0.2, 0.4 / scale}, {200, 0.1}, {400, 0.2, 0.8 / scale}}};
  };
  const MultipoleSummarizer summarizer(at(1));
  MemoryTree tree(points, summarizer.shape());
  for (const double scale : {1, 4, 20}) {
    Solver solver(tree, at(scale));
    const auto exact = exact_forces(tree.points(), points, at(scale), {});
    EXPECT_LT(compare(solve_all(solver, tree.points(), false), exact).rms, 1e-3);
  }
}

TEST(Kinds, MixedEverywhere) {
  auto points = generated(Distribution::plummer, 20'000);
  for (Point& point : points) point.mass *= point.id < 9000 ? 1 : point.id < 19'990 ? 5 : 300;
  for (const Kernel kernel : kKernels) {
    for (const double length : {1e-3, 0.1}) {
      // Two ranges share a length, one is empty, and one has only ten points.
      const Settings settings{
          length,
          1e-3,
          kernel,
          {{5000, 4 * length}, {9000, 7}, {9000, length}, {15'000, 0}, {19'990, 30 * length}}};
      EXPECT_LT(expect_accurate(points, settings), 20);
    }
  }
}

TEST(Kinds, AZoomInAPeriodicBox) {
  const auto points = made(8000, [](Point& point, auto uniform) {
    const bool is_fine = point.id >= 3000;
    for (double& x : point.position) x = is_fine ? 0.1 * uniform() * uniform() : uniform();
    point.mass *= is_fine ? 0.05 : 1;
  });
  // Wider Plummer lengths would show that the reference softens only the nearest image.
  for (const Kernel kernel : kKernels) {
    expect_accurate(points, {0.01, 1e-3, kernel, {{3000, 1e-3}}}, Space::cube(1));
  }
}

TEST(Kinds, CopiesOfDifferentKindsAndTracers) {
  const auto sites = generated(Distribution::uniform, 50);
  const auto points = made(10'000, [&](Point& point, auto) {
    point.position = sites[point.id % 50].position;
    if (point.id >= 9000) point.mass = 0;
  });
  for (const Kernel kernel : kKernels) {
    expect_accurate(points, {0, 1e-3, kernel, {{4000, 0.1}, {9000, 0.01}}});
  }
}

TEST(Kinds, RefusesBadLengthsAndOtherTrees) {
  Settings nine;
  for (std::uint64_t id = 1; id < 9; ++id) nine.kinds.push_back({id, 1.0 * id});
  for (const Settings& settings : {nine, {.kinds = {{5, -1}}}, {.kinds = {{5, 1}, {4, 2}}}}) {
    EXPECT_THROW(validate(settings), UsageError);
  }
  EXPECT_THROW(validate({0.2, 1e-3, Kernel::spline}, Space::cube(1)), UsageError);
  MemoryTree plain(generated(Distribution::uniform, 100), tree_shape());
  EXPECT_THROW(Solver(plain, {.kinds = {{50, 1}}}), UsageError);
  EXPECT_NO_THROW(Solver(plain, {.kinds = {{0, 1}, {50, 1}}}));
}

}  // namespace
}  // namespace epocharray::trees::gravity
