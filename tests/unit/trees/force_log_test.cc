#include "trees/motion/force_log.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "dataflow/passes/integers.h"
#include "epocharray/errors.hpp"
#include "trees/gravity/step_phases.h"
#include "trees/motion/kick.h"

namespace epocharray::trees {
namespace {

/// In [0, 1), and the same everywhere.
double chance(std::uint64_t index) { return static_cast<double>(mix(index + 1) >> 11) * 0x1p-53; }

/// Neighbours differ by `spread` of their size, which takes many orders of magnitude.
std::vector<Acceleration> field_of(std::size_t points, double spread) {
  std::vector<Acceleration> field(points);
  for (std::size_t i = 0; i < points; ++i) {
    const double size = std::ldexp(1.0, static_cast<int>(chance(i / 256) * 60) - 30);
    for (int axis = 0; axis < 3; ++axis) {
      const double common = chance(i / 256 * 3 + axis) - 0.5;
      field[i][axis] = static_cast<float>(size * (common + spread * (chance(3 * i + axis) - 0.5)));
    }
  }
  return field;
}

std::vector<Point> points_of(std::size_t count) {
  std::vector<Point> points(count);
  for (std::size_t i = 0; i < count; ++i) {
    points[i] = {.id = i, .mass = 1};
    for (int axis = 0; axis < 3; ++axis) {
      points[i].position[axis] = chance(6 * i + axis);
      points[i].velocity[axis] = static_cast<float>(chance(6 * i + 3 + axis) - 0.5);
    }
  }
  return points;
}

/// Rounds the field.
std::vector<std::uint64_t> log_of(std::span<Acceleration> field, double accuracy = 1e-3,
                                  const StepFactors& factors = {}) {
  ForceLogWriter writer(factors, accuracy, field.size());
  writer.add(field);
  const auto words = writer.finish();
  return {words.begin(), words.end()};
}

void expect_to_read(std::span<const std::uint64_t> log, std::span<const Acceleration> field) {
  std::vector<Acceleration> read(field.size());
  read_accelerations(log, read);
  EXPECT_TRUE(std::ranges::equal(std::as_bytes(std::span(read)), std::as_bytes(field)));
  EXPECT_LE(log.size(), kLogHeaderWords + 2 + kMostLogWordsPerPoint * field.size());
}

std::uint64_t digest_of(auto values) {
  const auto bytes = std::as_bytes(std::span(values));
  return std::accumulate(bytes.begin(), bytes.end(), std::uint64_t{0},
                         [](auto sum, std::byte each) { return mix(sum + 1 + int(each)); });
}

TEST(ForceLog, GivesBackTheRoundedBits) {
  for (const std::size_t points : {0, 1, 15, 16, 17, 5000}) {
    for (const double spread : {0.0, 0.01, 10.0}) {
      std::vector<Acceleration> field = field_of(points, spread);
      expect_to_read(log_of(field), field);
    }
  }
}

TEST(ForceLog, RoundingTakesOnlyItsShareOfTheAccuracy) {
  for (const double accuracy : {0.1, 1e-2, 1e-3, 9.8e-4, 1e-4, 1e-5}) {
    std::vector<Acceleration> exact = field_of(20'000, 0.1);
    // The worst case: every force is as weak as its group's unit allows.
    for (std::size_t i = 0; i < exact.size() / 2; ++i) {
      exact[i] = {float(1 + chance(3 * i) / 16), float(chance(3 * i + 1) / 16),
                  float(chance(3 * i + 2) / 16)};
    }
    std::vector<Acceleration> rounded = exact;
    log_of(rounded, accuracy);
    std::array<double, 2> squares{};
    for (std::size_t i = 0; i < exact.size(); ++i) {
      const Position a{exact[i][0], exact[i][1], exact[i][2]};
      const double square = squared_distance(a, {rounded[i][0], rounded[i][1], rounded[i][2]}) /
                            squared_distance(a, {});
      ASSERT_LE(std::sqrt(square), std::sqrt(3) * kRoundingShareOfAccuracy * accuracy);
      squares[2 * i / exact.size()] += 2 * square / exact.size();
    }
    for (const double mean : squares)
      EXPECT_LE(std::sqrt(mean), kRoundingShareOfAccuracy * accuracy);
  }
}

TEST(ForceLog, TakesAFewBytesForEachPoint) {
  std::vector<Acceleration> field = field_of(16'384, 0.2);
  EXPECT_LT(log_of(field).size() * sizeof(std::uint64_t), usual_log_bytes(1e-3) * field.size());
}

TEST(ForceLog, KeepsGroupsExactThatHaveNoCommonUnit) {
  using Limits = std::numeric_limits<float>;
  for (const float odd : {0.f, -0.f, Limits::denorm_min(), Limits::min(), 1e-9f, 1e9f,
                          Limits::max(), Limits::infinity(), Limits::quiet_NaN()}) {
    std::vector<Acceleration> exact(16, {1.0000001f, -0.3333333f, 0.1f});
    exact[5] = {odd, -odd, odd};
    std::vector<Acceleration> field = exact;
    expect_to_read(log_of(field), exact);
    EXPECT_EQ(digest_of(field), digest_of(exact));
  }
}

TEST(ForceLog, HoldsEveryRangeOfExponents) {
  for (int weak = -149; weak < 128; weak += 3) {
    for (int strong = weak; strong < std::min(128, weak + 30); ++strong) {
      const float most = std::ldexp(1.9999999f, strong);
      std::vector<Acceleration> field{
          {std::ldexp(1.f, weak), 0, 0}, {most, -most, 0}, {-most, most, 0}};
      expect_to_read(log_of(field), field);
      EXPECT_NEAR(field[2][0] / most, -1, 1e-3);
    }
  }
}

TEST(ForceLog, PutsScatteredPointsAfterTheOthers) {
  std::vector<Acceleration> field = field_of(300, 10);
  ForceLogWriter writer({}, 1e-5, 0);
  for (std::uint32_t i = 0; i < 100; ++i) {
    const std::uint32_t place = i * 37 % 100;
    writer.add({&field[200 + place], 1}, {&place, 1});
    writer.add({&field[2 * i], 2});
    writer.add({});
  }
  expect_to_read(writer.finish(), field);
}

TEST(ForceLog, RefusesALaterVersion) {
  std::vector<std::uint64_t> log = log_of({});
  ++log[0];
  EXPECT_THAT([&] { header_of(log); },
              testing::ThrowsMessage<UsageError>(testing::HasSubstr("has version 2")));
}

TEST(ForceLog, APointThatWouldBecomeUnusableStaysAsItWas) {
  std::vector<Acceleration> field{{NAN, 0, 0}, {1, 0, 0}};
  const std::vector<Point> before = points_of(2);
  std::vector<Point> points = before;
  replay_log(log_of(field, 1e-3, {{.opening = 1}, 1}), {}, points, field);
  EXPECT_EQ(digest_of(std::array{points[0]}), digest_of(std::array{before[0]}));
  EXPECT_EQ(points[1].velocity[0], before[1].velocity[0] + 1);
}

/// Stopped runs hold such logs. If this fails, raise the version, and go on replaying version 1.
TEST(ForceLog, Version1KeepsItsBits) {
  using enum KickLaw::Rounding;
  std::vector<std::uint64_t> digests;
  for (const KickLaw::Rounding rounding : {nearest, dithered, remainders}) {
    std::vector<Acceleration> field = field_of(10'000, 0.3);
    const StepFactors factors{{0.7, 0.01, 0.02, rounding, 5}, 0.03, 0.04, rounding == remainders};
    const std::vector<std::uint64_t> log = log_of(field, 1e-3, factors);
    std::vector<Point> points = points_of(field.size());
    replay_log(log, Space::cube(1), points, field);
    digests.insert(digests.end(), {digest_of(log), digest_of(points)});
  }
  EXPECT_THAT(digests, testing::ElementsAre(7529063391498037866U, 14333868496540131431U,
                                            899746000849871318U, 2814292032095145436U,
                                            12975754741675462070U, 16015413237224223380U));
}

TEST(ForceLog, DithersAmongTheSmallestAndTheLargestFloats) {
  using Limits = std::numeric_limits<float>;
  for (const float below : {-Limits::max(), -1.f, -Limits::denorm_min(), 0.f, Limits::min(), 1.f}) {
    const float above = std::nextafter(below, Limits::infinity());
    const double between = (double{below} + above) / 2;
    std::set<float> found;
    for (std::uint64_t id = 0; id < 50; ++id) found.insert(dithered({between, 0, 0}, id, 0)[0]);
    EXPECT_THAT(found, testing::ElementsAre(below, above));
  }
}

TEST(ForceLog, AReplayGivesTheBitsOfALeapfrog) {
  for (const bool has_remainders : {false, true}) {
    const gravity::Physics physics{.gravitational_constant = 0.3,
                                   .mass_scale = 7,
                                   .dt = 0.01,
                                   .has_remainders = has_remainders};
    gravity::Leapfrog leapfrog(physics);
    std::vector<Point> points = points_of(5000), replayed = points;
    for (int taken = 0; taken < 3; ++taken) {
      const gravity::Leapfrog::Step step = leapfrog.next_step({});
      std::vector<Acceleration> field = field_of(points.size(), 1);
      const auto log = log_of(field, 1e-3, {law_of(leapfrog, step), step.drift, 0, has_remainders});
      for (Point& point : points) point = leapfrog.after_kick(point, {field[point.id]}, step);
      for (Point& point : points) {
        has_remainders ? drift64(point, step.drift, {}) : drift(point, step.drift);
      }
      replay_log(log, {}, replayed, field);
      ASSERT_EQ(digest_of(replayed), digest_of(points));
      leapfrog.pass(step);
    }
  }
}

TEST(ForceLog, AReplayDriftsWithTheRoundedVelocity) {
  std::vector<Acceleration> field = field_of(1000, 1);
  const auto log = log_of(field, 1e-3, {{.opening = 0.3}, 0.7});
  std::vector<Point> points = points_of(field.size()), replayed = points;
  for (Point& point : points) {
    for (int axis = 0; axis < 3; ++axis) {
      point.velocity[axis] =
          static_cast<float>(point.velocity[axis] + rounded_product(field[point.id][axis], 0.3));
    }
  }
  for (Point& point : points) drift(point, 0.7);
  replay_log(log, {}, replayed, field);
  EXPECT_EQ(digest_of(replayed), digest_of(points));
}

}  // namespace
}  // namespace epocharray::trees
