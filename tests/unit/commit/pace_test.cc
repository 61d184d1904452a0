#include "cluster/collectives/pace.h"

#include <gtest/gtest.h>

namespace epocharray {
namespace {

/// The job's items take 10 s, of which 5 are CPU time. This worker's have run for 20 s lately.
Outlook outlook(double slowdown, double rounds_left, float weight = 0.9, double own_s = 20,
                bool is_cpu_bound = false) {
  wire::Pace one, all;
  one.set_wall_s(100);
  one.set_cpu_s(50);
  one.set_finished_items(10);
  one.set_finished_s(100);
  for (int worker = 0; worker < 400; ++worker) combine(all, one);
  return Outlook({{own_s, own_s / 2 / slowdown}, all, {weight}, rounds_left, 1, is_cpu_bound});
}

TEST(Pace, ASlowWorkerStopsTheEarlierTheSlowerItIs) {
  EXPECT_FALSE(outlook(1.4, 0).is_behind());
  EXPECT_FALSE(outlook(2, 2).is_behind());
  EXPECT_TRUE(outlook(2, 1).is_behind());
  EXPECT_FALSE(outlook(8, 12).is_behind());
  EXPECT_TRUE(outlook(8, 7).is_behind());
}

TEST(Pace, TheWeightCountsOnlyForAWorkerThatHasRunNothingLately) {
  EXPECT_TRUE(outlook(1, 3, 0.1, 0).is_behind());
  EXPECT_FALSE(outlook(1, 3, 0.1).is_behind());
  EXPECT_FALSE(outlook(8, 3, 1, 0.01).is_behind());
}

TEST(Pace, AMachineOfFullWeightMayOnlyBeWaitingForAnother) {
  EXPECT_FALSE(outlook(8, 0, 1).is_behind());
  EXPECT_TRUE(outlook(8, 1, 1, 20, /*is_cpu_bound=*/true).is_behind());
  EXPECT_FALSE(outlook(8, 2, 1, 20, /*is_cpu_bound=*/true).is_behind());
  EXPECT_FALSE(outlook(100, 0, 1).should_hand_back({.wall_s = 50}));
  EXPECT_TRUE(outlook(100, 0, 1).should_hand_back({.wall_s = 90}));
}

TEST(Pace, ASlowLinkCountsForMoreThanItsWeightAndASlowDiskForNothing) {
  EXPECT_FALSE(Outlook({.machine = {.weight = 0.2}, .rounds_left = 12}).is_behind());
  EXPECT_TRUE(
      Outlook({.machine = {.weight = 0.2, .has_slow_link = true}, .rounds_left = 12}).is_behind());
  EXPECT_FALSE(
      Outlook({.machine = {.weight = 0.2, .has_slow_disk = true}, .rounds_left = 0}).is_behind());
}

TEST(Pace, ItemsThatTakeNoCpuTimeSayNothing) {
  wire::Pace sleeping;
  sleeping.set_wall_s(100);
  sleeping.set_cpu_s(0.01);
  EXPECT_EQ(Outlook({.own = {10, 0}, .all = sleeping}).slowdown(), 1);
}

TEST(Pace, AnItemIsHandedBackOnlyIfItWouldEndSoonerElsewhere) {
  EXPECT_TRUE(outlook(5, 0).should_hand_back({.wall_s = 22, .cpu_s = 2.2}));
  EXPECT_FALSE(outlook(5, 0).should_hand_back_at_save({.wall_s = 22, .cpu_s = 2.2}));
  EXPECT_TRUE(outlook(16, 0).should_hand_back_at_save({.wall_s = 40, .cpu_s = 5}));
  EXPECT_FALSE(outlook(5, 4).should_hand_back({.wall_s = 22, .cpu_s = 2.2}));  // There is time.
  EXPECT_FALSE(outlook(5, 0).should_hand_back({.wall_s = 40, .cpu_s = 4}));    // It is nearly done.
  EXPECT_FALSE(outlook(1, 0).should_hand_back({.wall_s = 90, .cpu_s = 45}));   // It is only large.
  EXPECT_FALSE(outlook(5, 0).should_hand_back({.wall_s = 3, .cpu_s = 0}));     // It may be reading.
  EXPECT_TRUE(outlook(5, 0, 0.2).should_hand_back({.wall_s = 3, .cpu_s = 0.3}));
}

}  // namespace
}  // namespace epocharray
