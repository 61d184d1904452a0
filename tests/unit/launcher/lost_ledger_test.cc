#include "launcher/lost_ledger.h"

#include <gmock/gmock.h>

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

}  // namespace
}  // namespace epocharray
