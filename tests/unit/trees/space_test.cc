#include "trees/space.h"

#include <gtest/gtest.h>

#include <random>

#include "epocharray/errors.hpp"

namespace epocharray::trees {
namespace {

TEST(Space, WrapsIntoTheHalfOpenBox) {
  const Space space({1, 2, 4});
  EXPECT_EQ(space.wrap({1, -0.5, 9}), (Position{0, 1.5, 1}));
  EXPECT_EQ(space.wrap({-1e-30, 0, -4}), (Position{0, 0, 0}));
  EXPECT_FALSE(is_usable(space.wrap({1e200, 0, 0})));
  EXPECT_EQ(Space().wrap({1, -0.5, 9}), (Position{1, -0.5, 9}));
}

TEST(Space, RefusesLengthsThatMakeNoBox) {
  for (const double length : {0.0, -1.0, kInfinity, std::nan("")}) {
    EXPECT_THROW(Space({1, length, 1}), UsageError);
  }
}

TEST(Space, MeasuresToTheNearestImage) {
  const Space space({1, 2, 4});
  EXPECT_EQ(space.difference({0.125, 1.75, 1}, {0.875, 0.25, 2}), (Position{0.25, -0.5, -1}));
  EXPECT_EQ(space.squared_distance({0.125, 1.75, 1}, {0.875, 0.25, 2}), 1.3125);
}

TEST(Space, GapsAndSpansBoundAllDistances) {
  std::mt19937_64 random(1);
  std::uniform_real_distribution<double> unit;
  const auto draw = [&] { return Position{unit(random), 2 * unit(random), 3 * unit(random)}; };
  for (const Space& space : {Space(), Space({1, 2, 3})}) {
    for (int round = 0; round < 10'000; ++round) {
      const std::array a{draw(), draw()}, b{draw(), draw()};
      Box around_a, around_b;
      for (const Position& position : a) around_a.include(position);
      for (const Position& position : b) around_b.include(position);
      const double distance = space.squared_distance(a[0], b[0]);
      ASSERT_LE(space.squared_gap(around_a, around_b), distance);
      ASSERT_GE(space.squared_span(around_a, around_b), distance);
      ASSERT_EQ(space.squared_gap({a[0], a[0]}, {b[0], b[0]}), distance);
      ASSERT_EQ(space.squared_span({a[0], a[0]}, {b[0], b[0]}), distance);
      ASSERT_EQ(squared_distance(space.difference(a[0], b[0]), {}), distance);
    }
  }
}

}  // namespace
}  // namespace epocharray::trees
