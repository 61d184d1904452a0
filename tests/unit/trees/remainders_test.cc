#include "trees/remainders.h"

#include <gtest/gtest.h>

#include <random>

namespace epocharray::trees {
namespace {

Velocity64 through_a_point(const Velocity64& velocity) {
  Point point{};
  set_velocity64(point, velocity);
  EXPECT_EQ(point.velocity, nearest_float32(velocity));
  return velocity64_of(join(source_of(point), state_of(point)));
}

TEST(Remainders, APointKeepsEveryBit) {
  std::mt19937_64 random(1);
  std::uniform_real_distribution<double> power(-125, 127);
  for (int i = 0; i < 10'000; ++i) {
    const Velocity64 velocity{std::exp2(power(random)), -std::exp2(power(random)), i / 7.0};
    ASSERT_EQ(through_a_point(velocity), velocity);
  }
  // Ties either way, and numbers whose float32 has the next exponent.
  for (const double x : {1 + 0x1p-24, 1 + 0x3p-24, 2 - 0x1p-24, 2 - 0x1p-52, 1 + 0x1p-52}) {
    EXPECT_EQ(through_a_point({x, -x, 0}), (Velocity64{x, -x, 0}));
  }
}

TEST(Remainders, NumbersBeyondFloat32AreRoundedAsWithout) {
  EXPECT_EQ(through_a_point({1e-300, 1e-40, -1e300}), (Velocity64{0, 1e-40F, -kInfinity}));
}

TEST(Remainders, RoundingKeepsTheKickAndNoMoreBitsThanItNeeds) {
  std::mt19937_64 random(2);
  std::uniform_real_distribution<double> size(1, 2);
  for (int halvings = 0; halvings <= 29; ++halvings) {
    for (int i = 0; i < 100; ++i) {
      const double kick = -std::ldexp(size(random), -halvings);
      const Velocity64 exact{size(random), -size(random), size(random) / 1024};
      const Velocity64 rounded = rounded_to_kick(exact, kick);
      for (int axis = 0; axis < 3; ++axis) {
        ASSERT_LE(std::abs(rounded[axis] - exact[axis]), std::abs(kick) * 0x1p-24);
        ASSERT_EQ(remainders_of(rounded)[axis] % (kRemainderScale << (29 - halvings)), 0);
      }
    }
  }
  EXPECT_EQ(rounded_to_kick({0.1, -0.3, 0}, 0), (Velocity64{0.1, -0.3, 0}));
}

}  // namespace
}  // namespace epocharray::trees
