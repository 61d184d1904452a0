#include "launcher/lost_ledger.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <cstdlib>

#include "epocharray/errors.hpp"

namespace epocharray {
namespace {

using testing::AllOf;
using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;

/// A printed command is made from the process's own command line. So unless this process has a
/// launcher's, this runs the current test in one that has, and returns false.
bool is_run_as_a_launcher() {
  if (std::getenv("IS_A_LAUNCHER")) return true;
  const testing::TestInfo& test = *testing::UnitTest::GetInstance()->current_test_info();
  const auto run_again = [&] {
    setenv("IS_A_LAUNCHER", "1", 1);
    setenv("GTEST_FILTER", (std::string(test.test_suite_name()) + "." + test.name()).c_str(), 1);
    execl("/proc/self/exe", "epocharray", "run", "--start-over", "--", "program", nullptr);
  };
  EXPECT_EXIT(run_again(), testing::ExitedWithCode(0), "");
  return false;
}

auto prints(const std::string& options) {
  return EndsWith(": epocharray run " + options + " -- program");
}

/// Each kind of start, and what goes on with it on a host whose disks show nothing. That host may
/// neither resume the run before, nor repeat what its job has saved elsewhere.
const std::pair<Start, std::string> kWaysOn[] = {{Start::resume, "--resume"},
                                                 {Start::resume_changed, "--resume-changed"},
                                                 {Start::plain, "--ask-after-epoch 0"},
                                                 {Start::over, "--ask-after-epoch 0"}};

std::string advice_for(const std::string& cause, Start start, bool is_on_several_hosts = true) {
  return with_advice(
      cause,
      {.folder = "store", .worker = {.start = start}, .is_on_several_hosts = is_on_several_hosts},
      {Settings()});
}

TEST(Advice, AJobThatHasWaitedInVainIsToBeResumed) {
  if (!is_run_as_a_launcher()) return;
  for (const char* cause :
       {"the ledger would not survive the loss of another machine, so nothing is committed",
        "none of the 2 workers that are here has the store's last commit (epoch 3) on its disk",
        "worker a/0 has had no lease for 125 s", "worker a/0 can't reach the ledger: no answer"}) {
    for (const auto& [start, way_on] : kWaysOn)
      EXPECT_THAT(advice_for(cause, start), AllOf(prints(way_on), Not(HasSubstr("--rebuild"))));
  }
}

TEST(Advice, ALackOfDescriptorsIsNoReasonToRebuildTheLedger) {
  if (!is_run_as_a_launcher()) return;
  const std::string cause = "worker a/0 can't reach the ledger: can't write x: Too many open files";
  for (const auto& [start, way_on] : kWaysOn) {
    EXPECT_THAT(advice_for(cause, start, /*is_on_several_hosts=*/false),
                AllOf(HasSubstr("ulimit -n"), prints(way_on), Not(HasSubstr("--rebuild"))));
  }
}

TEST(Advice, ALedgerWhoseMembersAreSilentMayHaveToBeRebuilt) {
  if (!is_run_as_a_launcher()) return;
  const std::string cause = std::string(kLedgerOutOfReach) + ". " + kSilentMembers + " a, b";
  for (const auto& [start, way_on] : kWaysOn) {
    EXPECT_THAT(advice_for(cause, start),
                AllOf(testing::ContainsRegex("run the same command with " + way_on + "[.,]"),
                      prints("--rebuild-ledger " + way_on)));
  }
}

TEST(Advice, ACommandOtherThanRunIsResumedOnlyIfThatIsSure) {
  const std::string cause = "worker a/0 has had no lease for 125 s";
  EXPECT_THAT(advice_for(cause, Start::resume), EndsWith("with --resume if it has that option"));
  EXPECT_THAT(advice_for(cause, Start::plain),
              EndsWith("with --resume only if this job has saved a phase"));
}

}  // namespace
}  // namespace epocharray
