#include <gtest/gtest.h>

#include "base/malformed.h"
#include "cluster/membership/timeouts.h"
#include "ledger/record/exclusion.h"
#include "unit/ledger/record/records.h"

namespace epocharray {
namespace {

class Transitions : public testing::Test {
 protected:
  bool is_member(const char* name) const { return find_member(record_, name) != nullptr; }

  void restart(int number) {
    wire::Member& member = *registrations_[number - 1].mutable_member();
    member.set_process(member.process() + 100);
  }

  void launch_anew(uint64_t launch) {
    for (wire::Registration& registration : registrations_) {
      registration.set_launch(launch);
      registration.mutable_purpose()->set_start(static_cast<uint32_t>(Start::over));
    }
    reassemble(record_, registrations_);
  }

  std::vector<wire::Registration> registrations_ = registrations_of(3, 2);
  wire::LedgerRecord record_ = running_record(registrations_);
};

TEST_F(Transitions, AViewChangeEndsTheGenerationAndKeepsTheCommit) {
  commit(record_, 99);
  const Generation generation{record_.generation()};
  ASSERT_TRUE(is_running(record_, generation));
  start_view_change(record_, {ErrorKind::out_of_disk, "full"});
  EXPECT_FALSE(is_running(record_, generation) || is_running(record_, next(generation)));
  EXPECT_EQ(last_cause(record_)->kind, ErrorKind::out_of_disk);
  EXPECT_EQ(record_.commit_generation(), raw(generation));
  EXPECT_EQ(record_.commit_epoch(), 1U);
  EXPECT_EQ(record_.map_digest(), 99U);
}

TEST_F(Transitions, AStoreKeepsTwoCopiesOnceItHasHadTwoMachines) {
  EXPECT_EQ(running_record(registrations_of(1, 2)).copies(), 1U);
  reassemble(record_, registrations_of(1, 2));
  EXPECT_EQ(record_.copies(), 2U);
}

TEST_F(Transitions, TheLeaseOfAProcessThatIsLeftOutIsWaitedForUntilACommit) {
  reassemble(record_, registrations_);
  EXPECT_EQ(record_.old_lease_ms(), 0U);
  restart(1);
  reassemble(record_, registrations_);
  reassemble(record_, registrations_);
  EXPECT_EQ(record_.old_lease_ms(), record_.lease_ms());
  commit(record_, 0);
  EXPECT_EQ(record_.old_lease_ms(), 0U);
}

TEST_F(Transitions, OnlyAJobThatFailedLeavesOldLeasesToTheNext) {
  wire::LedgerRecord failed = record_;
  end_job(failed, Cause{ErrorKind::job_failed, "oops"});
  end_job(record_, std::nullopt);
  EXPECT_GT(failed.old_lease_ms(), 0U);
  EXPECT_EQ(last_cause(failed)->message, "oops");
  EXPECT_FALSE(last_cause(record_));
  launch_anew(501);
  EXPECT_EQ(record_.old_lease_ms(), 0U);
}

TEST_F(Transitions, AReplayOfTheEndGoesOnWithTheSameJobAndWaitsForItsMembers) {
  commit(record_, 0);
  const wire::LedgerRecord running = record_;
  wire::LedgerRecord failed = record_;
  end_job(failed, Cause{ErrorKind::job_failed, "oops"});
  EXPECT_FALSE(replay_end(failed, running.generation()));

  end_job(record_, std::nullopt);
  EXPECT_FALSE(replay_end(record_, running.generation() - 1));
  ASSERT_TRUE(replay_end(record_, running.generation()));
  EXPECT_FALSE(replay_end(record_, running.generation())) << "only the first worker opens the job";
  EXPECT_EQ(record_.state(), wire::LedgerRecord::OPEN);
  EXPECT_EQ(record_.members_size(), running.members_size());
  EXPECT_TRUE(record_.has_job_committed());
  for (const uint64_t launch : running.launches())
    EXPECT_TRUE(is_of_job(record_, launch) && !is_retired(record_, launch));
  reassemble(record_, registrations_);
  EXPECT_EQ(record_.run(), running.run());
}

TEST_F(Transitions, ALaunchStaysRetiredUntilANewerOneHasItsLauncherId) {
  const uint64_t elsewhere = uint64_t{1} << 32;
  for (uint64_t job = 1; job <= 9; ++job) {
    launch_anew(elsewhere + job);
    commit(record_, 0);
  }
  EXPECT_TRUE(is_retired(record_, kLaunch));
  EXPECT_FALSE(is_retired(record_, elsewhere + 9));
  EXPECT_EQ(record_.earlier_launches_size() + record_.ended_launches_size(), 1);
  launch_anew(kLaunch + 1);
  commit(record_, 0);
  end_job(record_, std::nullopt);
  EXPECT_TRUE(is_retired(record_, elsewhere + 9));
  EXPECT_FALSE(is_retired(record_, kLaunch));
}

TEST_F(Transitions, ACommitStartsAViewChangeThatWaitsForTheJoiners) {
  record_.add_waiting("w7");
  commit(record_, 0);
  EXPECT_EQ(record_.state(), wire::LedgerRecord::OPEN);
  EXPECT_EQ(record_.commit_epoch(), 1U);
  EXPECT_FALSE(all_registered(record_, registrations_, {.launch = kLaunch}));
  EXPECT_TRUE(all_registered(record_, registrations_of(4, 2), {.launch = kLaunch}));
}

TEST_F(Transitions, AJoinerThatCannotReachAllDoesNotInterruptTheJob) {
  const Settings joiner{.name = "w7"};
  EXPECT_TRUE(request_to_join(record_, joiner, false));
  EXPECT_FALSE(request_to_join(record_, joiner, false));
  commit(record_, 0);
  EXPECT_EQ(record_.state(), wire::LedgerRecord::RUNNING);
  EXPECT_TRUE(request_to_join(record_, joiner, true));
  commit(record_, 0);
  EXPECT_EQ(record_.state(), wire::LedgerRecord::OPEN);
}

TEST_F(Transitions, ALargeJobWaitsLongerOnlyIfMoreThanOneMachineIsMissing) {
  const auto windows = [](int machines, int missing_workers) {
    const std::vector<wire::Registration> all = registrations_of(machines, 10);
    const wire::LedgerRecord record = running_record(all);
    return registration_window(record, std::span(all).subspan(missing_workers),
                               {.launch = kLaunch}) /
           shortest_window(record, Settings());
  };
  EXPECT_EQ(windows(100, 10), 1);
  EXPECT_EQ(windows(100, 11), 6);
  EXPECT_EQ(windows(3, 11), 1);
}

TEST_F(Transitions, AnOutsiderContinuesNoJobUnlessItResumes) {
  commit(record_, 0);
  registrations_[0].set_launch(kLaunch + 1);
  Settings outsider{.launch = kLaunch + 1, .expected_workers = 6};
  EXPECT_FALSE(continues_job(record_, registrations_, outsider));
  EXPECT_FALSE(all_registered(record_, registrations_, outsider));
  EXPECT_EQ(eligible(record_, registrations_, outsider).size(), 1U);
  EXPECT_EQ(registration_window(record_, registrations_, outsider), outsider.start_timeout);
  outsider.start = Start::resume;
  EXPECT_TRUE(all_registered(record_, registrations_, outsider));
  EXPECT_EQ(eligible(record_, registrations_, outsider).size(), 6U);
}

TEST_F(Transitions, ACommitChangesOnlyTheEndOfTheRecord) {
  record_ = running_record(registrations_of(100, 10));
  commit(record_, 98);
  const std::string before = serialize(record_);
  commit(record_, 99);
  start_view_change(record_, {ErrorKind::epoch_aborted, "a test", worker(1)}, worker(2));
  const std::string after = serialize(record_);
  EXPECT_LT(after.end() - std::ranges::mismatch(after, before).in1, 100);
  EXPECT_EQ(parse_ledger_record(after).SerializeAsString(), record_.SerializeAsString());
}

TEST_F(Transitions, AMachineThatComesBackEmptyIsExcludedAgainAtItsFirstPartialPartition) {
  for (const int suspected : {1, 5, 2}) reassemble(record_, registrations_, 3, suspected);
  commit(record_, 0);
  for (const int index : {2, 3}) registrations_[index].mutable_member()->set_has_commit(false);
  reassemble(record_, registrations_);
  ASSERT_TRUE(is_member("w3"));
  reassemble(record_, registrations_, 3, 1);
  EXPECT_EQ(backoffs_of(record_, "w3"), 2U);
  EXPECT_TRUE(is_member("w1"));
}

TEST_F(Transitions, AWorkerInACrashLoopIsExcludedAlone) {
  for (int crash = 0; crash < 3; ++crash) {
    EXPECT_TRUE(is_member("w3"));
    restart(3);
    reassemble(record_, registrations_, 1, 3);
  }
  EXPECT_FALSE(is_member("w3"));
  EXPECT_EQ(record_.members_size(), 5);
  EXPECT_EQ(backoffs_of(record_, "w3"), 1U);
  EXPECT_EQ(backoffs_of(record_, "w4"), 0U);
}

TEST_F(Transitions, AMachineWhoseWorkersCrashInTurnIsExcludedIfTwoOthersAreLeft) {
  for (const int machines : {3, 2}) {
    registrations_ = registrations_of(machines, 2);
    record_ = running_record(registrations_);
    for (const int crashed : {3, 4, 3}) {
      EXPECT_EQ(record_.members_size(), 2 * machines);
      restart(crashed);
      reassemble(record_, registrations_, 1, crashed);
    }
    EXPECT_EQ(record_.members_size(), 4);
    for (const char* name : {"w3", "w4"}) {
      EXPECT_EQ(is_member(name), machines == 2);
      EXPECT_EQ(backoffs_of(record_, name), machines == 2 ? 0U : 1U);
    }
  }
}

TEST_F(Transitions, TimeoutGrowsWhileNothingIsCommitted) {
  const Settings settings;
  const auto abort_times = [&](int times) {
    for (int abort = 0; abort < times; ++abort) reassemble(record_, registrations_, 1, 3);
    return silence_timeout(record_, settings) / settings.failure_timeout;
  };
  EXPECT_EQ(abort_times(2), 1);
  record_.clear_suspicions();
  EXPECT_EQ(abort_times(2), 2);
  record_.set_timeout_aborts(1000);
  EXPECT_EQ(abort_times(0), 8);
  commit(record_, 0);
  EXPECT_EQ(abort_times(0), 1);
}

TEST_F(Transitions, ACommitClearsSuspicions) {
  for (int crash = 0; crash < 10; ++crash) {
    restart(3);
    reassemble(record_, registrations_, 1, 3);
    commit(record_, 0);
  }
  EXPECT_EQ(record_.members_size(), 6);
}

TEST_F(Transitions, TheMachineThatIsCutOffFromAllIsExcludedEvenIfItIsTheReporter) {
  for (const int suspected : {1, 5, 2}) reassemble(record_, registrations_, 3, suspected);
  EXPECT_FALSE(is_member("w3") || is_member("w4"));
  EXPECT_EQ(record_.members_size(), 4);
}

TEST_F(Transitions, TwoSidesOfACutTakeTurnsAtBeingExcluded) {
  const auto first_side_stays = [&] {
    reassemble(record_, registrations_);
    for (int round = 0; round < 3; ++round) reassemble(record_, registrations_, 1, 3);
    EXPECT_NE(is_member("w1"), is_member("w3"));
    return is_member("w1");
  };
  const bool at_first = first_side_stays();
  EXPECT_NE(first_side_stays(), at_first);
}

TEST_F(Transitions, ARecordIsValidatedWhenItIsParsed) {
  const auto parse_with = [&](auto set, uint32_t value) {
    wire::LedgerRecord changed = record_;
    (changed.*set)(value);
    return parse_ledger_record(changed.SerializeAsString());
  };
  EXPECT_EQ(parse_with(&wire::LedgerRecord::set_copies, 1).members_size(), 6);
  EXPECT_THROW(parse_with(&wire::LedgerRecord::set_format, kLedgerFormat + 1), UsageError);
  EXPECT_THROW(parse_with(&wire::LedgerRecord::set_copies, 3), Malformed);
  EXPECT_THROW(parse_with(&wire::LedgerRecord::set_block_bytes, 0), Malformed);
  EXPECT_THROW(parse_with(&wire::LedgerRecord::set_lease_ms, 0), Malformed);
  EXPECT_THROW(parse_ledger_record("\xff"), Malformed);
}

}  // namespace
}  // namespace epocharray
