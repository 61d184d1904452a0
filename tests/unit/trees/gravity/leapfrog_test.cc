#include "trees/gravity/leapfrog.h"

#include <gtest/gtest.h>

#include <cmath>

namespace epocharray::trees::gravity {
namespace {

/// The displacement today of a small wave that starts in the growing mode at a redshift of 49.
double growth(const dataflow::Contents& contents, bool follows_growth, double dt = 0) {
  const Physics physics{.settings = {},
                        .expansion = Expansion{1, contents},
                        .start_time = 0.02,
                        .dt = dt,
                        .follows_growth = follows_growth};
  const Goal today{.time = 1};
  Leapfrog leapfrog(physics);
  leapfrog.note({});
  double place = 0.02, momentum = std::pow(0.02, 3) * contents.hubble_ratio(0.02);
  while (!leapfrog.has_reached(today)) {
    const Leapfrog::Step step = leapfrog.next_step(today);
    momentum +=
        1.5 * contents.omega_matter * place * (leapfrog.state().closing_kick + step.opening_kick);
    place += momentum * step.drift;
    leapfrog.pass(step);
  }
  return place;
}

TEST(Leapfrog, LongerStepsThatFollowTheGrowthAreMoreAccurateThanTheTextbooks) {
  EXPECT_NEAR(growth({}, true), 1, 1e-12);
  for (const dataflow::Contents contents : {dataflow::Contents{0.31}, {0.31, 8e-5, -0.8, 0.3}}) {
    const double right = growth(contents, false, 1e-4);
    const double usual_error = std::abs(growth(contents, false) / right - 1);
    EXPECT_LT(std::abs(growth(contents, true) / right - 1), usual_error / 5);
  }
}

}  // namespace
}  // namespace epocharray::trees::gravity
