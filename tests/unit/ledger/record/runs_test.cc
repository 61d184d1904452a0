// The table "Which run a job takes up" of docs/troubleshooting.md.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "ledger/record/named_runs.h"
#include "unit/ledger/record/records.h"

namespace epocharray {
namespace {

using testing::HasSubstr;
using Hosts = std::vector<wire::Registration>;

constexpr uint64_t kOurs = 7;
constexpr uint64_t kOther = 8;

/// It begins with a job of the command `kOurs` on the hosts 1 to 3, which has committed nothing.
class Runs : public testing::Test {
 protected:
  Runs() { admit(first_); }

  /// A new launch on each of these hosts.
  Hosts start(const std::vector<int>& numbers, uint64_t command, Start start = Start::plain,
              uint32_t step = 1, uint64_t listed_hosts = 0) {
    const Settings settings{.command = {command, {}, command, "command " + std::to_string(command)},
                            .inputs = {.variables = {{"STEP", step}}},
                            .listed_hosts = listed_hosts,
                            .start = start};
    Hosts hosts;
    for (const int number : numbers) {
      hosts.push_back(registrations_of(number, 1).back());
      hosts.back().set_launch(uint64_t(number) << 32 | ++launches_);
      *hosts.back().mutable_purpose() = purpose_of(settings);
    }
    return hosts;
  }

  Hosts named(const char* name, uint64_t command = kOurs, Start how = Start::named) {
    Hosts hosts = start({4}, command, how);
    hosts[0].mutable_purpose()->mutable_command()->set_name(name);
    hosts[0].mutable_purpose()->set_spares_saved_run(how != Start::over);
    return hosts;
  }

  /// Returns the run that they get.
  uint64_t admit(const Hosts& hosts) {
    EXPECT_EQ(why_refused(record_, settings_of(hosts[0])), "");
    EXPECT_FALSE(must_wait(hosts));
    reassemble(record_, eligible(record_, hosts, settings_of(hosts[0])));
    return record_.run();
  }

  uint64_t save() {
    commit(record_, 0);
    return record_.run();
  }

  /// Ends the job, and does what the next opening does with its launchers' marks.
  void succeed() {
    end_job(record_, std::nullopt);
    record_.mutable_saved_run()->set_has_succeeded(true);
  }

  bool must_wait(const Hosts& hosts) const {
    return !why_wait(record_, hosts, settings_of(hosts[0])).empty();
  }
  bool may_join_now(const Hosts& hosts) const {
    return may_join(record_, hosts[0].launch(), hosts[0].purpose());
  }

  std::string refusal(const Hosts& hosts) const {
    return why_refused(record_, settings_of(hosts[0]));
  }

  /// Makes the record what the version with format 1 would have left.
  void forget_commands() {
    record_.clear_saved_run();
    record_.clear_purpose();
    record_ = parse_ledger_record(serialize(record_));
  }

  uint32_t launches_ = 0;
  wire::LedgerRecord record_ = new_ledger(StoreId{7}, kMinBlockBytes);
  const Hosts first_ = start({1, 2, 3}, kOurs);
};

TEST_F(Runs, AnotherCommandMayOnlyReadBesideAnUnfinishedRun) {
  const auto may_commit = [&](uint64_t command, Start how, bool is_own = false) {
    Hosts hosts = start({1, 2, 3}, command, how);
    for (wire::Registration& each : hosts) {
      each.mutable_purpose()->set_spares_saved_run(how != Start::over);
      each.mutable_purpose()->mutable_command()->set_is_own(is_own);
    }
    admit(hosts);
    return why_not_to_commit(record_).empty();
  };
  save();
  EXPECT_FALSE(may_commit(kOther, Start::plain));
  EXPECT_FALSE(may_commit(kOther, Start::resume)) << "it resumes the start that saved nothing";
  EXPECT_TRUE(may_commit(kOther, Start::over));
  EXPECT_TRUE(may_commit(kOther, Start::visit));
  EXPECT_TRUE(may_commit(kOurs, Start::resume));
  end_job(record_, Cause{ErrorKind::job_failed, "oops"});
  EXPECT_FALSE(may_commit(kOther, Start::plain));
  EXPECT_FALSE(may_commit(kOurs, Start::plain));
  EXPECT_FALSE(may_commit(kOther + 1, Start::plain, /*is_own=*/true));
  admit(start({1, 2, 3}, kOurs, Start::resume));
  succeed();
  EXPECT_TRUE(may_commit(kOther + 1, Start::plain, /*is_own=*/true));
}

TEST_F(Runs, AnUnfinishedRunIsStartedOverOnlyIfThatIsAskedFor) {
  const uint64_t run = save();
  EXPECT_TRUE(must_wait(start({1, 2}, kOurs)));
  EXPECT_TRUE(must_wait(start({4, 5}, kOurs)));
  end_job(record_, Cause{ErrorKind::data_unavailable, "two machines are out"});
  EXPECT_TRUE(must_wait(start({1, 2, 3}, kOurs)));
  EXPECT_NE(admit(start({1, 2, 3}, kOurs, Start::over)), run);
}

TEST_F(Runs, ARunThatHasFinishedOrFailedIsStartedAnew) {
  for (const auto& end : {std::optional<Cause>(), {Cause{ErrorKind::job_failed, "oops"}}}) {
    const uint64_t run = save();
    end ? end_job(record_, end) : succeed();
    EXPECT_NE(admit(start({1, 2, 3}, kOurs)), run);
  }
}

TEST_F(Runs, AFailedRunThatIsResumedIsUnfinishedAgain) {
  const uint64_t run = save();
  end_job(record_, Cause{ErrorKind::job_failed, "oops"});
  EXPECT_EQ(admit(start({1, 2, 3}, kOurs, Start::resume)), run);
  EXPECT_TRUE(must_wait(start({1, 2}, kOurs)));
}

TEST_F(Runs, AResumeKeepsTheSilentHostsOfItsRun) {
  const uint64_t run = save();
  const Hosts lone = start({1}, kOurs, Start::resume);
  EXPECT_EQ(admit(lone), run);
  EXPECT_EQ(admit(start({2}, kOurs, Start::resume)), run);  // While the first is cut off.
  EXPECT_EQ(save(), run);
  EXPECT_TRUE(is_of_job(record_, lone[0].launch()));
  EXPECT_TRUE(is_of_job(record_, first_[2].launch()));
  EXPECT_EQ(record_.launches_size(), 3);
}

TEST_F(Runs, HostsThatComeBackGoAlongWithOneThatResumes) {
  const uint64_t run = save();
  Hosts hosts = start({1, 2}, kOurs);
  hosts.push_back(start({3}, kOurs, Start::resume)[0]);
  EXPECT_EQ(admit(hosts), run);
  EXPECT_EQ(record_.members_size(), 3);
}

TEST_F(Runs, JobsThatCommitNothingLeaveTheRunResumable) {
  const uint64_t run = save();
  admit(start({1, 2, 3}, kOther));
  end_job(record_, std::nullopt);
  admit(start({1}, kOurs, Start::over));
  EXPECT_FALSE(may_join_now(start({2}, kOurs, Start::resume))) << "it would repeat the phases";
  EXPECT_EQ(admit(start({1, 2, 3}, kOurs, Start::resume)), run);
}

TEST_F(Runs, AVisitThatCommitsLeavesTheRunAsItIs) {
  const uint64_t run = save();
  EXPECT_EQ(admit(start({1, 2, 3}, kOther, Start::visit)), run);
  save();
  end_job(record_, std::nullopt);
  EXPECT_TRUE(must_wait(start({1, 2, 3}, kOurs)));
  EXPECT_EQ(admit(start({1, 2, 3}, kOurs, Start::resume)), run);
}

TEST_F(Runs, AnotherCommandResumesOnlyIfThatIsAskedFor) {
  const uint64_t run = save();
  EXPECT_THAT(refusal(start({1}, kOther, Start::resume)), HasSubstr("`command 7`"));
  EXPECT_EQ(admit(start({1, 2}, kOther, Start::resume_changed)), run);
  EXPECT_FALSE(may_join_now({first_[2]}));
  save();
  EXPECT_TRUE(is_retired(record_, first_[2].launch()));
  EXPECT_TRUE(must_wait(start({1, 2}, kOther)));
}

TEST_F(Runs, AStartThatSavedNothingIsResumedFromItsFirstPhase) {
  const uint64_t run = save();
  succeed();
  for (const uint64_t command : {kOurs, kOther}) admit(start({1, 2, 3}, command));
  for (const uint64_t command : {kOurs, kOther}) {
    EXPECT_NE(admit(start({1, 2, 3}, command, Start::resume)), run);
  }
}

TEST_F(Runs, AJobTakesInOnlyItsOwnCommand) {
  save();
  EXPECT_TRUE(may_join_now(start({4}, kOurs)));
  EXPECT_TRUE(may_join_now(start({4}, kOurs, Start::resume)));
  EXPECT_FALSE(may_join_now(start({4}, kOurs, Start::over)));
  Hosts hosts = first_;
  hosts.push_back(start({4}, kOther)[0]);
  admit(hosts);
  EXPECT_EQ(record_.members_size(), 3);
}

TEST_F(Runs, ANameStandsForOneCommand) {
  EXPECT_FALSE(may_join_now(named("a", kOurs)));
  admit(named("a", kOurs));
  save();
  EXPECT_TRUE(may_join_now(named("a", kOurs)));
  EXPECT_FALSE(may_join_now(named("b", kOurs)));
  EXPECT_FALSE(may_join_now(start({5}, kOurs)));
  EXPECT_THAT(refusal(named("b", kOurs, Start::resume)), HasSubstr("(--run a)"));
  end_job(record_, std::nullopt);
  EXPECT_THAT(refusal(named("a", kOther)), HasSubstr("the run 'a' is of `command 7`"));
  EXPECT_EQ(refusal(named("a", kOther, Start::over)), "");
}

TEST_F(Runs, ADisplacedJobMayComeBackUntilTheOtherCommits) {
  const uint64_t run = save();
  const Hosts strays = start({1, 2}, kOther);
  admit(strays);
  ASSERT_TRUE(is_displaced(record_, first_[2].launch()));
  wire::LedgerRecord committed = record_;
  commit(committed, 0);
  EXPECT_TRUE(is_retired(committed, first_[2].launch()));

  take_back(record_);
  EXPECT_EQ(admit({first_[2], strays[0]}), run);
  EXPECT_EQ(record_.members_size(), 1);
  EXPECT_TRUE(is_retired(record_, strays[0].launch()));
}

TEST_F(Runs, OnlyLateHostsThatAreAlikeKeepARunBeforeItsFirstCommit) {
  const uint64_t run = record_.run();
  const wire::LedgerRecord before = record_;
  const auto keeps_run = [&](const Hosts& hosts) {
    record_ = before;
    const bool is_kept = admit(hosts) == run;
    save();
    EXPECT_NE(is_retired(record_, first_[0].launch()), is_kept);
    return is_kept;
  };
  for (const Start how : {Start::plain, Start::resume}) {
    EXPECT_TRUE(keeps_run(start({4, 5}, kOurs, how)));
    EXPECT_FALSE(keeps_run(start({3, 4}, kOurs, how))) << "the command was run again";
    EXPECT_FALSE(keeps_run(start({4, 5}, kOurs, how, /*step=*/2)));
    EXPECT_FALSE(keeps_run(start({4, 5}, kOther, how)));
  }
}

TEST_F(Runs, AFirstCommandCannotGoOnWithARunThatAnotherHasResumed) {
  const Hosts others = start({4, 5}, kOther, Start::resume_changed);
  const uint64_t run = admit(others);
  EXPECT_NE(admit(start({1, 2, 3}, kOurs)), run);
  EXPECT_TRUE(is_retired(record_, others[0].launch()));
}

TEST_F(Runs, AJobTakesInOnlyItsOwnInputs) {
  save();
  const Hosts stray = start({3}, kOurs, Start::plain, /*step=*/2);
  EXPECT_FALSE(may_join_now(stray));
  EXPECT_THAT(why_not_joinable(record_, settings_of(stray[0])), HasSubstr("--may-differ 'STEP'"));
  EXPECT_TRUE(may_join_now(start({3}, kOurs, Start::plain, Inputs::kMayDiffer)));
}

TEST_F(Runs, OnlyHostsThatStartTogetherWithOneListMayDiffer) {
  end_job(record_, std::nullopt);
  for (const uint64_t listed_hosts : {1, 0}) {
    Hosts hosts = start({1, 2}, kOurs);
    hosts.push_back(start({3}, kOurs, Start::plain, /*step=*/2, listed_hosts)[0]);
    admit(hosts);
    EXPECT_EQ(record_.members_size(), listed_hosts == 0 ? 3 : 2);
    EXPECT_EQ(may_join_now(start({4}, kOurs, Start::plain, /*step=*/3)), listed_hosts == 0);
  }
}

TEST_F(Runs, OtherValuesResumeARunOnlyIfThatIsAskedFor) {
  const uint64_t run = save();
  const wire::LedgerRecord stopped = record_;
  EXPECT_THAT(refusal(start({1}, kOurs, Start::resume, /*step=*/2)), HasSubstr("'STEP'"));
  Hosts hosts = start({1}, kOurs, Start::plain, /*step=*/2);
  hosts.push_back(start({2}, kOurs, Start::resume)[0]);
  EXPECT_TRUE(must_wait(hosts)) << "it must not go along with the one that resumes";

  EXPECT_EQ(admit(start({1, 2}, kOurs, Start::resume_changed, /*step=*/2)), run);
  EXPECT_FALSE(may_join_now({first_[2]}));

  record_ = stopped;
  end_job(record_, Cause{ErrorKind::job_failed, "oops"});
  EXPECT_THAT(refusal(start({1}, kOurs, Start::resume, /*step=*/2)), HasSubstr("'STEP'"));
  EXPECT_EQ(admit(start({1, 2}, kOurs, Start::resume)), run);
  const Hosts third = start({3}, kOurs, Start::resume);
  EXPECT_EQ(refusal(third), "");
  EXPECT_TRUE(may_join_now(third));
}

TEST_F(Runs, AFinishedRunIsStartedAnewOnlyIfAHostHasSeenItSucceed) {
  save();
  end_job(record_, std::nullopt);
  const auto waits = [&](std::vector<Fate> fates) {
    Hosts hosts = start({1, 2}, kOurs);
    for (const int host : {0, 1}) hosts[host].set_fate(static_cast<uint32_t>(fates[host]));
    return must_wait(hosts);
  };
  EXPECT_TRUE(waits({Fate::cut_short, Fate::cut_short}));
  EXPECT_TRUE(waits({Fate::unknown, Fate::cut_short}));
  EXPECT_FALSE(waits({Fate::cut_short, Fate::succeeded}));
  EXPECT_FALSE(waits({Fate::cut_short, Fate::superseded}));
  EXPECT_TRUE(waits({Fate::unknown, Fate::unknown}));

  record_.mutable_saved_run()->clear_needs_success_mark();  // As release 0.3.0 has left it.
  EXPECT_FALSE(waits({Fate::unknown, Fate::unknown}));
  EXPECT_FALSE(waits({Fate::cut_short, Fate::succeeded}));
  EXPECT_TRUE(waits({Fate::unknown, Fate::cut_short}));
  EXPECT_TRUE(waits({Fate::failed, Fate::succeeded}));
}

TEST_F(Runs, AResumeThatFinishesWithoutACommitOutdatesAnUnsavedStart) {
  const uint64_t run = save();
  admit(start({1, 2, 3}, kOurs, Start::over));
  admit(start({1, 2, 3}, kOurs, Start::resume));
  end_job(record_, std::nullopt);
  EXPECT_EQ(admit(start({1, 2, 3}, kOurs, Start::resume)), run);
}

TEST_F(Runs, ARunWithoutACommandIsNotResumed) {
  save();
  forget_commands();
  EXPECT_THAT(refusal(start({1}, kOurs, Start::resume)), HasSubstr("--start-over"));
}

TEST_F(Runs, ANameBeginsGoesOnAndIsRemembered) {
  const auto is_done = [&](const Hosts& hosts) {
    return has_nothing_to_do(record_, settings_of(hosts[0]));
  };
  admit(named("a"));
  const uint64_t run = save();
  end_job(record_, Cause{ErrorKind::job_failed, "a bug"});
  admit(named("b"));
  EXPECT_THAT(why_not_to_commit(record_), HasSubstr("--start-over"));
  EXPECT_EQ(admit(named("a")), run);
  end_job(record_, std::nullopt);
  EXPECT_FALSE(is_done(named("a"))) << "the program's last lines may not have run";
  record_.mutable_saved_run()->set_has_succeeded(true);
  EXPECT_TRUE(is_done(named("a")));

  EXPECT_NE(admit(named("b")), run);
  save();
  admit(named("c", kOurs, Start::over));
  save();
  EXPECT_TRUE(is_done(named("a")));
  EXPECT_FALSE(is_done(named("a", kOther)) || is_done(named("b")) || is_done(named("c")));
  EXPECT_THAT(refusal(named("a", kOther)), HasSubstr("the run 'a' is of `command 7`"));
  EXPECT_THAT(refusal(named("b")), HasSubstr("was given up"));

  admit(named("a", kOurs, Start::over));
  EXPECT_TRUE(may_join_now(named("a")) && !is_done(named("a")));
  save();
  end_job(record_, Cause{ErrorKind::data_unavailable, "no machines"});
  EXPECT_FALSE(is_done(named("a")));
}

TEST(NamedRuns, TheLatestAreRememberedInLittleRoom) {
  const auto command = [](int number) {
    return purpose_of({.command = {.digest = 1,
                                   .name = std::to_string(number),
                                   .words = std::string(300, 'w')}})
        .command();
  };
  wire::Run last;
  for (int number = 0; number <= kMaxEarlierRuns + 1; ++number) {
    wire::Run next;
    *next.mutable_command() = command(number);
    next.set_state(wire::Run::FINISHED);
    hand_down_runs(last, next);
    last = std::move(next);
  }
  EXPECT_EQ(look_up_run(last, command(0)).standing, NamedRun::is_new);
  EXPECT_EQ(look_up_run(last, command(1)).standing, NamedRun::has_finished);
  EXPECT_LT(last.ByteSizeLong(), 32 << 10);

  for (wire::EarlierRun& run : *last.mutable_earlier())
    run.mutable_inputs()->mutable_files()->Resize(64, 1);
  wire::Run next;
  hand_down_runs(last, next);
  EXPECT_LT(next.ByteSizeLong(), 72 << 10);
}

TEST_F(Runs, TheFinishedRunOfAnOlderVersionIsStartedAnew) {
  const uint64_t run = save();
  end_job(record_, std::nullopt);
  forget_commands();
  EXPECT_NE(admit(start({1, 2, 3}, kOurs)), run);
}

}  // namespace
}  // namespace epocharray
