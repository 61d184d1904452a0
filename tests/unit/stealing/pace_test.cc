#include "stealing/pace.h"

#include <gtest/gtest.h>

namespace epocharray {
namespace {

using namespace std::chrono_literals;

/// A worker of one thread whose items take `each`, half way through its eleventh.
Pace steady(Seconds each, uint64_t queued) {
  return {
      .done = 10, .running = 1, .queued = queued, .worked = each * 21 / 2, .since_start = each / 2};
}

TEST(Pace, AnEqualThiefGetsHalf) {
  EXPECT_EQ(steady(1s, 10).interval(), 1s);
  EXPECT_EQ(steady(1s, 10).worth_giving({1s, 1s}, 1), 5);
  EXPECT_EQ(steady(1s, 1).worth_giving({1s, 1s}, 1), 1);
  EXPECT_EQ(steady(1s, 0).worth_giving({1s, 1s}, 1), 0);
}

TEST(Pace, TheSharesFollowTheSpeeds) {
  EXPECT_EQ(steady(2s, 30).worth_giving({1s, 1s}, 1), 20);
  EXPECT_EQ(steady(1s, 30).worth_giving({2s, 2s}, 1), 10);
}

TEST(Pace, AThiefThatWouldEndLastGetsNothing) {
  EXPECT_EQ(steady(1s, 2).worth_giving({3s, 3s}, 1), 0);
  EXPECT_EQ(steady(1s, 3).worth_giving({3s, 3s}, 1), 1);
  // With four threads an item takes four intervals, so a slow thief's first one ends much later.
  EXPECT_EQ(steady(1s, 3).worth_giving({3s, 3s}, 4), 0);
}

TEST(Pace, AColdStartIsPaidOnce) {
  EXPECT_EQ(steady(1s, 2).worth_giving({3s, 1s}, 1), 0);
  EXPECT_EQ(steady(1s, 102).worth_giving({3s, 1s}, 1), 50);
}

TEST(Pace, AStuckWorkerGivesUpItsLastItemEvenToASlowThief) {
  Pace pace = steady(1s, 1);
  EXPECT_EQ(pace.worth_giving({7s, 7s}, 1), 0);
  EXPECT_EQ(pace.busy_threads(), 1);
  pace.worked += 8s;
  pace.since_start += 8s;
  EXPECT_EQ(pace.worth_giving({7s, 7s}, 1), 1);
  EXPECT_EQ(pace.busy_threads(), 0);
}

TEST(Pace, AThiefThatHasHadNoItemIsNeverTurnedAway) {
  for (const int threads : {1, 2, 64}) {
    EXPECT_EQ(steady(1s, 1).worth_giving({}, threads), 1);
    EXPECT_EQ(Pace{.queued = 8}.worth_giving({}, threads), 4);
  }
}

}  // namespace
}  // namespace epocharray
