#include "ledger/record/sick_leave.h"

#include <gtest/gtest.h>

#include "ledger/record/drains.h"
#include "unit/ledger/record/records.h"

namespace epocharray {
namespace {

class SickLeave : public testing::Test {
 protected:
  /// `racks` has a letter for each machine, or none.
  void start(int machines, std::string_view racks = "") {
    registrations_ = registrations_of(machines, 1);
    for (size_t index = 0; index < racks.size(); ++index)
      registrations_[index].mutable_identity()->set_rack({racks[index]});
    record_ = running_record(registrations_);
    settings_.expected_machines = machines;
    commit(record_, 1);
  }
  bool begin(const std::string& machine, Removal removal = Removal::abort) {
    wire::Sickness sickness;
    sickness.set_machine(machine);
    return begin_sick_leave(record_, sickness, removal, settings_);
  }
  /// Returns the number of members.
  int finish() {
    finish_view_change(record_, registrations_, settings_of(registrations_[0]), 2);
    return record_.members_size();
  }

  std::vector<wire::Registration> registrations_;
  wire::LedgerRecord record_;
  Settings settings_;
};

TEST_F(SickLeave, NeitherOfTwoMachinesGoes) {
  start(2);
  EXPECT_FALSE(begin("m1"));
}

TEST_F(SickLeave, TheLastMachineOfARackGoesOnlyIfThreeRacksStay) {
  for (const Removal removal : {Removal::abort, Removal::drain}) {
    for (const char* racks : {"aaaab", "aabbc"}) {
      start(5, racks);
      EXPECT_FALSE(begin("m4", removal)) << racks;
      EXPECT_TRUE(begin("m0", removal)) << racks;
    }
    for (const char* racks : {"aabcd", "aaaaa"}) {
      start(5, racks);
      EXPECT_TRUE(begin("m4", removal)) << racks;
    }
    start(3, "abc");
    EXPECT_TRUE(begin("m2", removal));
  }
}

TEST_F(SickLeave, AMachineIsTakenBackOnceItIsTheLastOfItsRack) {
  start(5, "aaabb");
  ASSERT_TRUE(begin("m3"));
  EXPECT_EQ(finish(), 4);
  commit(record_, 2);
  registrations_.pop_back();
  reassemble(record_, registrations_);
  EXPECT_NE(find_member(record_, "w4"), nullptr);
}

TEST_F(SickLeave, MachinesGoACommitApartAndThreeQuartersStay) {
  start(8);
  ASSERT_TRUE(begin("m0"));
  EXPECT_EQ(finish(), 7);
  EXPECT_FALSE(begin("m1"));
  commit(record_, 2);
  ASSERT_TRUE(begin("m1"));
  EXPECT_EQ(finish(), 6);
  commit(record_, 3);
  EXPECT_FALSE(begin("m2"));
}

TEST_F(SickLeave, AMachineThatIsAlwaysNeededCostsAnEpochOnlyTwoAborts) {
  start(4);
  registrations_[3].mutable_member()->set_has_commit(false);
  for (int tries = 0; tries < 2; ++tries) {
    ASSERT_TRUE(begin("m0"));
    EXPECT_EQ(finish(), 4);
  }
  EXPECT_FALSE(begin("m0"));
}

TEST_F(SickLeave, ADrainEndsInALeave) {
  start(4);
  ASSERT_TRUE(begin("m0", Removal::drain));
  EXPECT_FALSE(begin("m0", Removal::drain) || begin("m1", Removal::drain));
  commit(record_, 2);
  EXPECT_EQ(finish(), 4);
  commit(record_, 3);
  EXPECT_EQ(finish(), 3);
  EXPECT_TRUE(end_sick_leave(record_, "m0"));
  reassemble(record_, registrations_);
  EXPECT_EQ(record_.members_size(), 4);
}

TEST_F(SickLeave, AJobThatRunsOutOfDiskTakesTheMachineBackForGood) {
  start(4);
  ASSERT_TRUE(begin("m0"));
  EXPECT_EQ(finish(), 3);
  start_view_change(record_, {ErrorKind::out_of_disk, "full"});
  EXPECT_TRUE(last_cause(record_)->worth_retrying());
  EXPECT_EQ(finish(), 4);
  commit(record_, 2);
  EXPECT_FALSE(begin("m0"));
  start_view_change(record_, {ErrorKind::out_of_disk, "full"});
  EXPECT_FALSE(last_cause(record_)->worth_retrying());
}

}  // namespace
}  // namespace epocharray
