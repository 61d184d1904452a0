#include "trees/gravity/forecast.h"

#include <gtest/gtest.h>

namespace epocharray::trees::gravity {
namespace {

/// The box of docs/cosmology.md takes 778 global steps, of which the first are the longest.
TEST(Forecast, AllowsForTheShorterStepsOfHaloes) {
  const Physics physics{
      .settings = {.softening = 0.05}, .expansion = Expansion{}, .start_time = 0.02};
  Leapfrog leapfrog(physics);
  leapfrog.note({});
  Forecast forecast(Space::cube(100), 64 * 64 * 64);
  forecast.note(leapfrog, 0);
  ASSERT_EQ(leapfrog.steps_left({.time = 1}), 131);
  EXPECT_NEAR(forecast.work_left(leapfrog, {.time = 1}), 778, 200);
  EXPECT_EQ(forecast.work_left(leapfrog, {.steps = 7}), 7);
  EXPECT_EQ(forecast.work_left(leapfrog, {.time = 0.02}), 0);
}

TEST(Forecast, CountsTheForcesOfSubsteps) {
  const Physics physics{.settings = {.softening = 1}};
  Leapfrog leapfrog(physics);
  Forecast forecast(Space(), 1000);
  for (int step = 0; step < 10; ++step) {
    forecast.note(leapfrog, 3.0 * step);
    leapfrog.pass(leapfrog.step_of(1, {}));
  }
  forecast.note(leapfrog, 30);
  EXPECT_EQ(forecast.work_done(), 30);
  EXPECT_DOUBLE_EQ(forecast.work_left(leapfrog, {.time = 15}), 15);
}

}  // namespace
}  // namespace epocharray::trees::gravity
