// The choices that only unusual histories lead to. tests/sim has the usual ones, on real disks.
#include <gmock/gmock.h>

#include "base/run_list.h"
#include "epocharray/errors.hpp"
#include "ledger/record/incarnation.h"
#include "ledger/record/ledger_record.h"
#include "platform/disk/data_folder.h"
#include "recovery/reopen/reopen.h"

namespace epocharray {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

/// A disk that holds the store's only extent, in generation 1.
DiskSummary disk(const std::string& name, uint64_t epoch, wire::Incarnation incarnation = {}) {
  DiskSummary summary;
  summary.set_name(name);
  summary.set_store(7);
  summary.set_block_bytes(4096);
  summary.mutable_ledger()->set_copies(2);
  summary.mutable_ledger()->set_lease_ms(5000);
  RunWriter extents;
  extents.add(0);
  DiskSummary::State& state = *summary.mutable_committed();
  state.set_written(extents.finish());
  state.set_held(state.written());
  *state.mutable_commit() = encode(commit_id(incarnation, {Generation{1}, Epoch{epoch}}));
  *summary.mutable_ledger()->mutable_incarnation() = std::move(incarnation);
  return summary;
}

ReopenPlan plan(const std::vector<DiskSummary>& disks, Duration lease = 1s) {
  static uint64_t random = 0;
  return plan_reopening(disks, random += 2, lease);
}

/// While the disk's next commit was under way.
wire::Incarnation reopened_from(DiskSummary last) {
  const uint64_t next_epoch = last.committed().commit().epoch() + 1;
  *last.mutable_under_way() =
      disk("", next_epoch, last.ledger().incarnation()).committed().commit();
  return plan({last}).record.incarnation();
}

auto is_refused_as(const std::string& words) { return ThrowsMessage<UsageError>(HasSubstr(words)); }

TEST(ReopenPlan, RefusesEmptyFoldersAndMixedStores) {
  EXPECT_THAT([] { plan({DiskSummary()}); }, is_refused_as("none of these folders"));
  DiskSummary foreign = disk("b", 3);
  foreign.set_store(8);
  EXPECT_THAT([&] { plan({disk("a", 3), foreign}); }, is_refused_as("a and b belong to different"));
}

TEST(ReopenPlan, NeedsTheLongListsOfTwoDisksOnly) {
  std::vector whole{disk("a", 2), disk("b", 3), disk("c", 3), disk("d", 3)};
  whole[3].mutable_ledger()->set_generation(9);
  std::vector<DiskSummary> given;
  for (DiskSummary& each : whole) {
    for (int worker = 0; worker < 4000; ++worker) {
      each.mutable_ledger()->add_identities()->set_name(each.name() + std::to_string(worker));
      each.mutable_ledger()->add_launches(worker);
      each.add_machines("machine");
    }
    given.push_back(in_brief(each));
    EXPECT_LT(given.back().ByteSizeLong(), 100U);
  }
  for (const size_t needed : {1, 3}) {
    EXPECT_THAT([&] { plan(given); }, testing::Throws<NeedsWholeSummary>(
                                          testing::Field(&NeedsWholeSummary::index, needed)));
    given[needed] = whole[needed];
  }
  EXPECT_EQ(serialize(plan_reopening(given, 1, 1s).record),
            serialize(plan_reopening(whole, 1, 1s).record));
}

TEST(ReopenPlan, ABriefSummaryTellsOfCopiesOfTheRunsEndAndOfALaterCommit) {
  DiskSummary leader = disk("a", 3), finished = disk("b", 3), prepared = disk("c", 2);
  leader.mutable_committed()->clear_held();
  finished.mutable_committed()->clear_held();
  finished.mutable_committed()->mutable_run()->set_state(wire::Run::FINISHED);
  *prepared.mutable_prepared() = disk("c", 3).committed();
  const ReopenPlan made = plan({leader, in_brief(finished), in_brief(prepared)});
  EXPECT_EQ(made.record.saved_run().state(), wire::Run::FINISHED);
  EXPECT_THAT(made.stale_disks, IsEmpty());

  prepared.set_lost_epoch(4);
  EXPECT_THROW(plan({leader, in_brief(prepared)}), DataUnavailable);
}

TEST(ReopenPlan, APreparedCommitIsTakenIfOnlyABrokenDiskHasRecordedIt) {
  DiskSummary prepared = disk("a", 2), half_refilled, damaged = disk("b", 1);
  *prepared.mutable_prepared() = disk("a", 3).committed();
  *prepared.mutable_under_way() = prepared.prepared().commit();
  for (DiskSummary broken : {half_refilled, damaged}) {
    broken.set_lost_epoch(3);
    broken.set_lost_generation(1);
    std::vector disks{prepared, broken};
    EXPECT_EQ(plan(disks).record.commit_epoch(), 3);
    EXPECT_EQ(plan_reopening(disks, 1, 1s, 2).record.commit_epoch(), 2);
    disks[1].set_lost_generation(2);  // The prepared attempt was aborted.
    EXPECT_THROW(plan(disks), DataUnavailable);
  }
}

TEST(ReopenPlan, WaitsForTheLongerOfTheOldLeaseAndTheNew) {
  EXPECT_EQ(plan({disk("a", 3)}, 1s).record.old_lease_ms(), 5000);
  EXPECT_EQ(plan({disk("a", 3)}, 9s).record.old_lease_ms(), 9000);
}

TEST(ReopenPlan, TakesTheRunFromTheChosenCommitAndItsEndFromAnyDiskThatHasThat) {
  std::vector disks{disk("a", 3), disk("b", 3), disk("old", 2)};
  for (DiskSummary& each : disks) each.mutable_committed()->mutable_run()->set_id(5);
  disks[2].mutable_ledger()->set_generation(9);
  disks[2].mutable_committed()->mutable_run()->set_id(7);
  disks[2].mutable_committed()->mutable_run()->set_state(wire::Run::FINISHED);
  EXPECT_EQ(plan(disks).record.saved_run().id(), 5);
  EXPECT_EQ(plan(disks).record.saved_run().state(), wire::Run::UNFINISHED);
  disks[1].mutable_committed()->mutable_run()->set_state(wire::Run::FINISHED);
  EXPECT_EQ(plan(disks).record.saved_run().state(), wire::Run::FINISHED);
}

TEST(ReopenPlan, TakesTheIdentitiesFromTheLatestCopyOfTheLedger) {
  DiskSummary later = disk("b", 3);
  later.mutable_ledger()->set_generation(9);
  later.mutable_ledger()->add_identities()->set_machine("gone");
  const ReopenPlan chosen = plan({disk("a", 3), later, disk("c", 3)});
  EXPECT_GT(chosen.record.generation(), 9);
  EXPECT_THAT(chosen.absent_machines, ElementsAre("gone"));
}

TEST(ReopenPlan, AnOldDiskCountsOnlyForTheCommitAtWhichTheStoreWasReopened) {
  const wire::Incarnation second = reopened_from(disk("a", 3));
  EXPECT_THAT(plan({disk("a", 3, second), disk("b", 3)}).stale_disks, IsEmpty());
  DiskSummary lacking = disk("a", 4, second);
  lacking.mutable_committed()->clear_held();
  EXPECT_THROW(plan({lacking, disk("b", 4)}), DataUnavailable);
}

TEST(ReopenPlan, RefusesToGiveUpADiskWithSavedEpochsThatAReopeningMissed) {
  const wire::Incarnation second = reopened_from(disk("a", 3));
  EXPECT_THAT(plan({disk("a", 9, second), disk("b", 4)}).stale_disks, ElementsAre("b"));
  EXPECT_THAT(
      [&] {
        plan({disk("a", 9, second), disk("b", 5)});
      },
      is_refused_as("b is at epoch 5, but the store was reopened without it at epoch 3"));
}

TEST(ReopenPlan, ACommitThatWasSurelySavedIsGivenUpOnlyOnRequest) {
  std::vector disks{disk("copy", 3, reopened_from(disk("a", 3))), disk("a", 4), disk("b", 4)};
  EXPECT_THAT(plan(disks).stale_disks, ElementsAre("a", "b"));  // One machine's word is not enough.

  disks[2].mutable_ledger()->set_own_machine("another");
  EXPECT_THAT([&] { plan(disks); }, is_refused_as("b has saved epoch 4, but copy was reopened"));
  EXPECT_EQ(plan_reopening(disks, 1, 1s, 3).record.commit_epoch(), 3);

  disks.pop_back();
  disks[1].mutable_committed()->mutable_run()->set_state(wire::Run::FINISHED);
  EXPECT_THAT([&] { plan(disks); }, is_refused_as("--back-to-epoch 3"));
}

TEST(ReopenPlan, SoIsOneThatWasNotUnderWayAtTheReopening) {
  const wire::Incarnation of_copy = plan({disk("a", 3)}).record.incarnation();
  DiskSummary neighbour = disk("b", 3);
  *neighbour.mutable_under_way() = disk("a", 4).committed().commit();
  const std::vector disks{disk("copy", 3, of_copy), disk("a", 4), neighbour};
  EXPECT_THAT([&] { plan(disks); }, is_refused_as("a has saved epoch 4, but copy was reopened"));

  const CommitId missed = decode(disks[1].committed().commit());
  EXPECT_THAT(why_not_replaceable({}, missed, of_copy), HasSubstr("reopened without it"));
  const wire::Incarnation on_request = plan_reopening(disks, 1, 1s, 3).record.incarnation();
  EXPECT_EQ(why_not_replaceable({}, missed, on_request), "");
  EXPECT_EQ(why_not_replaceable({}, missed, reopened_from(disk("c", 9, on_request))), "");
}

TEST(ReopenPlan, AnUndoneCommitThatOnlyOneRackHasRecordedWasNotSaved) {
  const auto with_racks = [](std::string_view racks) {
    std::vector disks{disk("0", 4), disk("1", 4), disk("2", 4)};
    for (DiskSummary& each : disks) {
      each.mutable_ledger()->set_own_machine(each.name());
      for (size_t index = 0; index < racks.size(); ++index) {
        wire::Machine& machine = *each.mutable_ledger()->add_machines();
        machine.set_name(std::to_string(index));
        machine.set_rack(std::string(1, racks[index]));
      }
    }
    disks.push_back(disk("3", 9, reopened_from(disk("3", 3))));
    return disks;
  };
  EXPECT_THAT(plan(with_racks("aaabc")).stale_disks, ElementsAre("0", "1", "2"));
  // These are no quorum either, but the rest of one may be silent.
  EXPECT_THAT([&] { plan(with_racks("aabbcc")); }, is_refused_as("2 has saved epoch 4"));
  // Of two racks, one can save a commit alone.
  EXPECT_THAT([&] { plan(with_racks("aaabb")); }, is_refused_as("1 has saved epoch 4"));

  std::vector brief = with_racks("aaabc");
  brief[0] = in_brief(brief[0]);
  EXPECT_THROW(plan(brief), NeedsWholeSummary);
}

TEST(ReopenPlan, AbandonedReopeningsNeverOutrankOneThatHasCommitted) {
  DiskSummary abandoned = disk("a", 4);
  for (int times = 0; times < 3; ++times) abandoned = disk("a", 4, reopened_from(abandoned));
  const ReopenPlan chosen = plan({abandoned, disk("b", 8, reopened_from(disk("b", 3)))});
  EXPECT_EQ(chosen.record.commit_epoch(), 8);
  EXPECT_THAT(chosen.stale_disks, ElementsAre("a"));
}

TEST(ReopenPlan, SeparateReopeningsAreJoinedOnlyIfTheyAreAtTheSameCommit) {
  const wire::Incarnation first = reopened_from(disk("a", 3));
  const wire::Incarnation second = reopened_from(disk("b", 3));
  EXPECT_THAT(plan({disk("a", 3, first), disk("b", 3, second)}).stale_disks, IsEmpty());
  EXPECT_THAT(
      [&] {
        plan({disk("a", 4, first), disk("b", 4, second)});
      },
      is_refused_as("separate reopenings"));
  EXPECT_THAT(
      [&] {
        plan({disk("a", 3, first), disk("b", 4, reopened_from(disk("b", 4)))});
      },
      is_refused_as("separate reopenings"));
}

TEST(ReopenPlan, ADiskThatHasMovedOnRefusesTheOldLedger) {
  const wire::Incarnation second = reopened_from(disk("a", 3));
  EXPECT_THAT(why_not_replaceable(second, decode(second.base()), {}), HasSubstr("newer ledger"));
}

TEST(DiskSummary, AMissingFolderIsEmptyAndStaysMissingAndALiveOneIsRefused) {
  const auto folder =
      std::filesystem::path(testing::TempDir()) / ("reopen-test-" + std::to_string(getpid()));
  EXPECT_EQ(summarize_folder(folder, "a").store(), 0);
  EXPECT_FALSE(std::filesystem::exists(folder));
  {
    const DataFolder in_use(folder);
    EXPECT_THAT([&] { summarize_folder(folder, "a"); }, is_refused_as("still running"));
  }
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace epocharray
