#include "trees/gravity/save_clock.h"

#include <gtest/gtest.h>

namespace epocharray::trees::gravity {
namespace {

using namespace std::chrono_literals;

TEST(SaveClock, SavesBecomeRareAndAreFrequentAgainAfterAFailure) {
  SaveClock clock;
  const SaveClock::Clock::time_point start{1h};
  EXPECT_EQ(clock.due(start, 1), start + 1s);
  EXPECT_EQ(clock.due(start + 10s, 1), start + 15s);
  EXPECT_EQ(clock.due(start + 100s, 1), start + 120s);
  EXPECT_EQ(clock.due(start + 110s, 2), start + 111s);
}

}  // namespace
}  // namespace epocharray::trees::gravity
