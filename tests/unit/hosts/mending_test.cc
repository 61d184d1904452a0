#include "hosts/mending.h"

#include <gtest/gtest.h>

namespace epocharray {
namespace {

using namespace std::chrono_literals;

/// A letter for each member: `v` a healthy voter, `s`, `m` or `x` one silent for 1, 6 or 60 s;
/// `l` a healthy learner, `w` one not yet up and `y` one that never came; `t` and `p` one on
/// trial, silent and healthy. Its host is its index.
std::string plan(std::string_view letters, int spare_count, int wanted = 3, int barred_count = 0) {
  std::vector<MemberHealth> members;
  for (const char letter : letters) {
    MemberHealth health{{.host = std::to_string(members.size())}};
    health.member.learner = std::string_view("lwytp").find(letter) != std::string_view::npos;
    health.on_trial = letter == 't' || letter == 'p';
    if (letter == 's' || letter == 'w' || letter == 't') health.silent_for = 1s;
    if (letter == 'm') health.silent_for = 6s;
    if (letter == 'x' || letter == 'y') health.silent_for = 60s;
    members.push_back(health);
  }
  const MendingRules rules{wanted, 5s};
  const std::vector<std::string> spares(needs_spares(members, rules) ? spare_count : 0, "spare");
  const std::vector<std::string> barred(barred_count, "barred");
  const Mending mending = plan_mending(members, spares, rules, barred);
  const std::array<std::string, 4> steps{"rest", "add ", "promote ", "remove "};
  return steps.at(size_t(mending.step)) +
         (mending.step == Mending::Step::none ? "" : mending.member.host) +
         (mending.on_trial ? " on trial" : "") + (mending.slack ? "" : ", commits wait") +
         (mending.wants_host ? ", wants a host" : "");
}

TEST(Mending, ALostMemberIsReplacedWhileCommitsWait) {
  EXPECT_EQ(plan("vvv", 1), "rest");
  EXPECT_EQ(plan("vsv", 1), "rest, commits wait");
  EXPECT_EQ(plan("vxv", 1), "remove 1, commits wait");
  EXPECT_EQ(plan("vv", 1), "add spare, commits wait");
  EXPECT_EQ(plan("vvw", 1), "rest, commits wait");
  EXPECT_EQ(plan("vvl", 1), "promote 2, commits wait");
  EXPECT_EQ(plan("vvy", 1), "remove 2, commits wait");
}

TEST(Mending, WithoutASpareHostCommitsGoOnAndTheMemberKeepsItsPlace) {
  EXPECT_EQ(plan("vxv", 0), "rest, wants a host");
  EXPECT_EQ(plan("vv", 0), "rest, wants a host");
}

TEST(Mending, ABarredHostIsTriedWithoutHoldingUpCommits) {
  EXPECT_EQ(plan("vv", 0, 3, 1), "add barred on trial, wants a host");
  EXPECT_EQ(plan("vvt", 0, 3, 1), "rest, wants a host");
  EXPECT_EQ(plan("vvp", 0, 3, 1), "promote 2, commits wait");
  EXPECT_EQ(plan("vvt", 1, 3, 1), "remove 2, commits wait");
  EXPECT_EQ(plan("vv", 1, 3, 1), "add spare, commits wait");
  EXPECT_EQ(plan("v", 0, 3, 2), "rest");
}

TEST(Mending, NobodyIsRemovedUnlessThoseThatAnswerWouldStillBeAQuorum) {
  EXPECT_EQ(plan("svx", 1), "rest, commits wait");
  EXPECT_EQ(plan("vvssx", 9, 5), "rest, commits wait");
}

TEST(Mending, OneMemberGrowsOnlyIfItCanReachThree) {
  EXPECT_EQ(plan("v", 1), "rest");
  EXPECT_EQ(plan("v", 2), "add spare, commits wait");
}

TEST(Mending, FiveMembersHoldUpCommitsOnlyAfterTheSecondLoss) {
  EXPECT_EQ(plan("vvv", 9, 5), "add spare");
  EXPECT_EQ(plan("vvvvx", 9, 5), "remove 4");
  EXPECT_EQ(plan("vvvvm", 9, 5), "rest");
  EXPECT_EQ(plan("vvvsm", 9, 5), "remove 4, commits wait");
  EXPECT_EQ(plan("svvvx", 0, 5), "remove 4, commits wait");
  EXPECT_EQ(plan("xvvv", 0, 5), "remove 0, commits wait");
  EXPECT_EQ(plan("xvvvl", 9, 5), "promote 4, commits wait");
}

}  // namespace
}  // namespace epocharray
