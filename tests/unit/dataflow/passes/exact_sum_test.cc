#include "dataflow/passes/exact_sum.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cfloat>
#include <cmath>
#include <random>

namespace epocharray::dataflow {
namespace {

double sum_of(const std::vector<double>& terms) {
  std::vector<std::int64_t> total = to_fixed_point(std::vector{0.0});
  for (const double& term : terms) {
    std::ranges::transform(total, to_fixed_point({&term, 1}), total.begin(), std::plus());
  }
  return from_fixed_point(total).at(0);
}

TEST(ExactSum, OneTermComesBackAsItWas) {
  const std::vector<double> terms{0, 1, -0.1, 3e200, DBL_MAX, -DBL_MAX, DBL_MIN, -DBL_TRUE_MIN};
  EXPECT_EQ(from_fixed_point(to_fixed_point(terms)), terms);
}

TEST(ExactSum, LargeTermsThatCancelLeaveTheSmallOne) {
  std::mt19937_64 random(1);
  std::vector<double> terms{-1e-300};
  for (int pair = 0; pair < 1000; ++pair) {
    terms.push_back(std::ldexp(double(random()), int(random() % 1900) - 1000));
    terms.push_back(-terms.back());
  }
  std::ranges::shuffle(terms, random);
  EXPECT_EQ(sum_of(terms), -1e-300);
  EXPECT_EQ(sum_of({DBL_MAX, DBL_MAX, -DBL_MAX}), DBL_MAX);
  EXPECT_EQ(sum_of({0x1p60, -1}), 0x1p60);
}

TEST(ExactSum, ASumIsRoundedOnce) {
  for (int exponent = -800; exponent < 800; exponent += 7) {
    const double one = std::ldexp(1, exponent), half_bit = one * 0x1p-53;
    EXPECT_EQ(sum_of({one, half_bit}), one);
    for (const double tiny : {one * 0x1p-70, one * 0x1p-200}) {
      EXPECT_EQ(sum_of({one, half_bit, tiny}), one + 2 * half_bit);
      EXPECT_EQ(sum_of({-one, -3 * half_bit, tiny}), -one - 2 * half_bit);
    }
  }
}

TEST(ExactSum, InfinitiesAndNaNsActAsInAnOrdinarySum) {
  EXPECT_EQ(sum_of({DBL_MAX, DBL_MAX}), INFINITY);
  EXPECT_EQ(sum_of({1, -INFINITY}), -INFINITY);
  EXPECT_TRUE(std::isnan(sum_of({INFINITY, -INFINITY})));
  EXPECT_TRUE(std::isnan(sum_of({1, NAN})));
}

}  // namespace
}  // namespace epocharray::dataflow
