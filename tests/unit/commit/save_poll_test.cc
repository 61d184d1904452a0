#include "cluster/collectives/save_poll.h"

#include <gtest/gtest.h>

namespace epocharray {
namespace {

/// Ten workers of one thread, each of which has held for `hold_s` in every `cycle_s`.
wire::SavePoll poll_after(double phase_s, double hold_s, double cycle_s, double cores_each = 1) {
  wire::SavePoll one, all;
  one.set_has_work(true);
  one.set_threads(1);
  one.set_cores(cores_each);
  one.set_phase_s(phase_s);
  one.set_held_s(phase_s / cycle_s * hold_s);
  one.set_held_squared_s(phase_s / cycle_s * hold_s * hold_s);
  for (int worker = 0; worker < 10; ++worker) combine(all, one);
  return all;
}

TEST(SavePoll, ItemsThatHoldThroughoutWaitHalfAnItemEvenOnSharedCores) {
  EXPECT_DOUBLE_EQ(idle_seconds_of_save(poll_after(8, 4, 4)), 2);
  EXPECT_DOUBLE_EQ(idle_seconds_of_save(poll_after(8, 4, 4, 0.25)), 2);
  EXPECT_FALSE(is_save_due(poll_after(48, 4, 4)));
  EXPECT_TRUE(is_save_due(poll_after(49, 4, 4)));
  EXPECT_FALSE(is_save_due(poll_after(290, 60, 60)));
  EXPECT_TRUE(is_save_due(poll_after(310, 60, 60)));
}

TEST(SavePoll, ASaveIsOverdueAfterHalfAMinuteToThreeByWhatTheLastOneCost) {
  for (const auto& [wait_s, overdue_s] : {std::pair{0.7, 30}, {12.0, 120}, {120.0, 180}}) {
    for (const int phase_s : {overdue_s - 1, overdue_s}) {
      wire::SavePoll all = poll_after(phase_s, 1, 8);
      all.set_last_wait_s(10 * wait_s);
      EXPECT_EQ(is_save_due(all), phase_s == overdue_s) << wait_s;
    }
  }
}

TEST(SavePoll, ALargeJobExpectsToWaitForTheLastOfItsThreads) {
  for (const double phase_s : {95, 110}) {
    wire::SavePoll all;
    for (int part = 0; part < 160; ++part) combine(all, poll_after(phase_s, 4, 4));
    EXPECT_EQ(is_save_due(all), phase_s == 110);
  }
}

TEST(SavePoll, ItemsThatOverlapSaveOftenUnlessTheLastSaveWasCostly) {
  wire::SavePoll all = poll_after(1, 1, 8, 0.25);
  EXPECT_TRUE(is_save_due(all));
  all.set_last_wait_s(10 * 0.5);
  EXPECT_DOUBLE_EQ(idle_seconds_of_save(all), 0.125);
  EXPECT_FALSE(is_save_due(all));
}

TEST(SavePoll, ALoopThatIsAbortedOnceAMinuteSavesSeveralTimesInOne) {
  for (const double phase_s : {15, 16}) {
    wire::SavePoll all = poll_after(phase_s, 4, 4), aborted;
    aborted.set_aborts_per_s(1.0 / 60);
    combine(all, aborted);
    EXPECT_EQ(is_save_due(all), phase_s == 16);
  }
}

/// The poll of a loop in which so many items have ended, and so many wait. Each takes 4 s.
wire::SavePoll with_items(wire::SavePoll all, uint64_t finished, uint64_t waiting) {
  all.mutable_pace()->set_wall_s(all.phase_s());
  all.mutable_pace()->set_finished_items(finished);
  all.mutable_pace()->set_finished_s(4.0 * static_cast<double>(finished));
  all.set_items_waiting(waiting);
  return all;
}

TEST(SavePoll, NoSaveComesShortlyBeforeTheEndUnlessItIsNeededOrVeryLate) {
  EXPECT_TRUE(is_save_due(with_items(poll_after(60, 4, 4), 150, 50)));
  EXPECT_FALSE(is_save_due(with_items(poll_after(60, 4, 4), 150, 30)));
  EXPECT_TRUE(is_save_due(with_items(poll_after(180, 4, 4), 450, 0)));
  wire::SavePoll short_of_room = with_items(poll_after(60, 4, 4), 150, 0), aborted = short_of_room;
  short_of_room.set_needs_room(true);
  EXPECT_TRUE(is_save_due(short_of_room));
  aborted.set_aborts_per_s(1.0 / 60);
  EXPECT_TRUE(is_save_due(aborted));
}

TEST(SavePoll, TheFirstSaveWaitsUntilItemsHaveEnded) {
  EXPECT_FALSE(is_save_due(with_items(poll_after(4, 0.001, 0.001), 4, 100)));
  EXPECT_TRUE(is_save_due(with_items(poll_after(4, 0.001, 0.001), 5, 100)));
  EXPECT_TRUE(is_save_due(with_items(poll_after(30, 0.001, 0.001), 4, 100)));
}

TEST(SavePoll, ACheapSaveComesInAShortLoopTooButNotAmongItsLastItems) {
  wire::SavePoll all = poll_after(3, 0.1, 0.1);
  EXPECT_TRUE(is_save_due(with_items(all, 50, 20)));
  EXPECT_FALSE(is_save_due(with_items(all, 50, 19)));
  all.set_aborts_per_s(1e-3);
  EXPECT_TRUE(is_save_due(with_items(all, 50, 19)));
}

// A worker that is given a save interval reports no costs.
TEST(SavePoll, ASaveWithoutCostsIsAlwaysDue) {
  for (const uint64_t finished : {0, 100})
    EXPECT_TRUE(is_save_due(with_items(poll_after(1, 0, 1), finished, 0)));
}

TEST(SavePoll, QuotasFollowTheWorkDoneAndStayWithinTheRoom) {
  EXPECT_EQ(quota_of(100, 10, 0, 0), 10);
  EXPECT_EQ(quota_of(3, 10, 50, 50), 1);
  for (const uint64_t workers : {400, 4000}) {
    const uint64_t slow = workers / 4, all_begun = (workers - slow) * 30, room = workers * 20;
    const uint64_t of_quick = quota_of(room, workers, 30, all_begun);
    const uint64_t of_slow = quota_of(room, workers, 0, all_begun);
    EXPECT_EQ(of_slow, 1);
    EXPECT_GE(of_quick, 25);
    EXPECT_LE(slow * of_slow + (workers - slow) * of_quick, room);
  }
}

TEST(SavePoll, ARecoveryPutsOffEverySaveButTheLast) {
  wire::SavePoll all = poll_after(100, 0, 1), recovering;
  recovering.set_is_recovering(true);
  combine(all, recovering);
  EXPECT_FALSE(is_save_due(all));
  all.set_has_work(false);
  EXPECT_TRUE(is_save_due(all));
}

}  // namespace
}  // namespace epocharray
