#include "launcher/lost_ledger.h"

#include <gmock/gmock.h>

#include "epocharray/errors.hpp"

namespace epocharray {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

std::string advice_for(const std::string& cause) {
  return with_advice(cause, {.folder = "store", .is_on_several_hosts = true}, {Settings()});
}

TEST(Advice, AJobThatHasWaitedInVainIsToBeResumed) {
  for (const char* cause :
       {"the ledger would not survive the loss of another machine, so nothing is committed",
        "none of the 2 workers that are here has the store's last commit (epoch 3) on its disk",
        "worker a/0 has had no lease for 125 s", "worker a/0 can't reach the ledger: no answer"}) {
    EXPECT_THAT(advice_for(cause), AllOf(HasSubstr("--resume"), Not(HasSubstr("--rebuild"))));
  }
}

TEST(Advice, ALackOfDescriptorsIsNoReasonToRebuildTheLedger) {
  const std::string cause = "worker a/0 can't reach the ledger: can't write x: Too many open files";
  EXPECT_THAT(with_advice(cause, {.folder = "store"}, {Settings()}),
              AllOf(HasSubstr("ulimit -n"), HasSubstr("--resume"), Not(HasSubstr("--rebuild"))));
}

TEST(Advice, ALedgerWhoseMembersAreSilentMayHaveToBeRebuilt) {
  EXPECT_THAT(advice_for(std::string(kLedgerOutOfReach) + ". " + kSilentMembers + " a, b"),
              AllOf(HasSubstr("--resume"), HasSubstr("--rebuild-ledger")));
}

TEST(Rebuild, AJobThatMayNotTakeUpAnOlderVersionsRunMakesNoLedger) {
  DiskSummary disk;
  disk.set_store(7);
  disk.set_block_bytes(4096);
  disk.mutable_ledger()->set_copies(2);
  disk.mutable_committed()->mutable_commit()->set_epoch(3);
  const auto plan = [&](Start start) {
    plan_rebuild({&disk, 1}, {.command = {.digest = 1, .resume_digest = 1}, .start = start});
  };
  for (const Start start : {Start::plain, Start::resume}) {
    EXPECT_THAT([&] { plan(start); },
                testing::ThrowsMessage<UsageError>(HasSubstr("older version")));
  }
  for (const Start start : {Start::over, Start::resume_changed}) EXPECT_NO_THROW(plan(start));
  disk.mutable_committed()->mutable_run()->mutable_command()->set_digest(2);
  EXPECT_NO_THROW(plan(Start::resume));
}

}  // namespace
}  // namespace epocharray
