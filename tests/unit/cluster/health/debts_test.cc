#include "cluster/health/debts.h"

#include <gtest/gtest.h>

#include "unit/rpc/large_roster.h"

namespace epocharray::health {
namespace {

using namespace std::chrono_literals;

constexpr int kNever = 1000;

class Debts : public testing::Test {
 protected:
  /// A job that spends all of its time in waits.
  void start(int machines, float disk_bytes = 0) {
    roster_.emplace(roster_of_machines(machines));
    for (int machine = 0; machine < machines; ++machine) {
      Vitals& vitals = *all_.add_vitals();
      vitals.set_machine(machine);
      vitals.set_workers(1);
      vitals.set_wait_share(1);
      vitals.set_call_share(0.3);
      vitals.set_disk_bytes(disk_bytes);
    }
  }

  void slow_down(int machine, float slowdown = 8) {
    Weight& weight = *weights_.add_weights();
    weight.set_worker(raw(roster_->members_on(machine).front().id));
    weight.set_slowdown(slowdown);
    weight.set_part(wire::Sickness::LINK);
    all_.mutable_vitals(machine)->set_call_share(2);
  }

  void play(int periods) {
    for (int period = 0; period < periods; ++period) {
      Decision next = weights_;
      settle_debts(decision_, Comparison(all_), *roster_,
                   {1s, 1s, unsaved_periods_, std::exchange(false_alarm_, {})}, next);
      decision_ = std::move(next);
    }
  }

  int periods_until(bool (Decision::*holds)() const) {
    int periods = 0;
    for (; periods < kNever && !(decision_.*holds)(); ++periods) play(1);
    return periods;
  }

  std::optional<Roster> roster_;
  Part all_;
  Decision weights_, decision_;
  float unsaved_periods_ = 0;
  std::optional<FalseAlarm> false_alarm_;
};

TEST_F(Debts, AMachineForWhichAllWaitGoesJustAfterAFailureTimeout) {
  start(5);
  slow_down(3);
  EXPECT_EQ(periods_until(&Decision::may_abort), 7);
  EXPECT_EQ(decision_.removal().machine(), roster_->machine_name(roster_->members()[3].id));
}

TEST_F(Debts, ALossyLinkShowsByTheHeartbeatsOfTwoWatchersUnlessItCarriesMuch) {
  start(5);
  all_.mutable_vitals(3)->add_heartbeats_s(0.001);
  all_.mutable_vitals(3)->add_heartbeats_s(0.05);
  EXPECT_EQ(periods_until(&Decision::has_removal), kNever);
  all_.mutable_vitals(3)->add_heartbeats_s(0.03);
  all_.mutable_vitals(3)->set_network_bytes_per_s(100e6);
  EXPECT_EQ(periods_until(&Decision::has_removal), kNever);
  all_.mutable_vitals(3)->set_network_bytes_per_s(5e6);
  EXPECT_EQ(periods_until(&Decision::may_abort), 7);
}

TEST_F(Debts, AMachineOfAThirdOfTheSpeedStays) {
  start(5);
  slow_down(3, 3);
  EXPECT_EQ(periods_until(&Decision::has_removal), kNever);
}

TEST_F(Debts, ASlowMachineStaysWhileTheOthersHaveWork) {
  start(5);
  slow_down(3);
  for (Vitals& vitals : *all_.mutable_vitals()) vitals.set_wait_share(0.45);
  EXPECT_EQ(periods_until(&Decision::has_removal), kNever);
}

TEST_F(Debts, AnOldWeightIsNotBlamedForASyncThatWaitsForSomethingElse) {
  start(5);
  slow_down(3);
  all_.mutable_vitals(3)->set_call_share(0.3);
  EXPECT_EQ(periods_until(&Decision::has_removal), kNever);
}

TEST_F(Debts, HiccupsDoNotAddUp) {
  start(5);
  slow_down(3);
  for (int hiccup = 0; hiccup < 100; ++hiccup) {
    all_.mutable_vitals(3)->set_call_share(2);
    play(5);
    ASSERT_FALSE(decision_.has_removal());
    all_.mutable_vitals(3)->set_call_share(0.3);
    play(15);
  }
}

TEST_F(Debts, AFalseAlarmIsChargedToTheEndThatIsSlowThoughNobodyWaitsAfterIt) {
  start(5);
  slow_down(3);
  for (Vitals& vitals : *all_.mutable_vitals()) vitals.set_wait_share(0);
  const auto roll_back_between = [&](int one, int other) {
    false_alarm_ = FalseAlarm{{one, other}, 5s};
    play(1);
  };
  roll_back_between(1, 2);
  EXPECT_EQ(decision_.debts_size(), 0);
  roll_back_between(1, 3);
  EXPECT_EQ(decision_.debts_size(), 1);
  EXPECT_FALSE(decision_.has_removal());
  roll_back_between(3, 2);
  EXPECT_TRUE(decision_.may_abort());
  EXPECT_EQ(decision_.removal().machine(), roster_->machine_name(roster_->members()[3].id));
}

TEST_F(Debts, NoneGoesIfManyAreSlow) {
  start(400);
  for (int machine = 0; machine < 35; ++machine) slow_down(machine);
  EXPECT_EQ(periods_until(&Decision::has_removal), kNever);
}

TEST_F(Debts, ALargeJobWaitsForMinutesBeforeItRebuildsAFullDisk) {
  start(400, 19e9);
  slow_down(3);
  const int periods = periods_until(&Decision::has_removal);
  EXPECT_GT(periods, 180);
  EXPECT_LT(periods, 450);
}

TEST_F(Debts, AnHourOfUnsavedWorkIsNotGivenUpForAQuarterOfAnHour) {
  start(5);
  slow_down(3);
  unsaved_periods_ = 3600;
  EXPECT_EQ(periods_until(&Decision::may_abort), kNever);
  EXPECT_TRUE(decision_.has_removal());
}

TEST_F(Debts, AMachineIsOnlyDrainedWhileAnotherMachineLacksCopies) {
  start(5);
  slow_down(3);
  all_.mutable_vitals(1)->set_lacks_copies(true);
  EXPECT_EQ(periods_until(&Decision::may_abort), kNever);
  EXPECT_TRUE(decision_.has_removal());
}

TEST_F(Debts, ADebtThatIsDueIsCollectedOnceTheCopiesAreThereThoughNobodyWaits) {
  start(5);
  slow_down(3);
  all_.mutable_vitals(1)->set_lacks_copies(true);
  play(10);
  all_.mutable_vitals(1)->set_lacks_copies(false);
  for (Vitals& vitals : *all_.mutable_vitals()) vitals.set_wait_share(0);
  play(1);
  EXPECT_TRUE(decision_.may_abort());
}

}  // namespace
}  // namespace epocharray::health
