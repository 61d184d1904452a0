#include "hosts/member_duty.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace epocharray {
namespace {

using enum MemberDuty::Step;

const HostList kHosts{.hosts = {"a", "b", "c"}, .self = "b"};
const EtcdMember kVoterOnA{.id = 1, .host = "a"};

TEST(MemberDuty, AHostStartsEachLearnerOnceAndNeverAVoter) {
  const struct {
    const char* what;
    EtcdMember second;
    uint64_t joined_as;
    MemberDuty::Step step;
    uint64_t joined_as_afterwards;
  } cases[] = {
      {"a new learner here", {5, "b", true}, 0, start_learner, 5},
      {"the learner that it has started", {5, "b", true}, 5, none, 5},
      {"a learner in place of its old member", {6, "b", true}, 5, start_learner, 6},
      {"its own voter", {5, "b", false}, 5, none, 5},
      {"a voter that its wiped disk knows nothing of", {5, "b", false}, 0, none, 0},
      {"no member here", {6, "c", true}, 5, erase_member, 5},
  };
  for (const auto& each : cases) {
    const Bulletin bulletin{.members = {kVoterOnA, each.second}};
    const MemberDuty duty = duty_under(bulletin, kHosts, {.joined_as = each.joined_as});
    EXPECT_EQ(duty.step, each.step) << each.what;
    EXPECT_EQ(duty.memory.joined_as, each.joined_as_afterwards) << each.what;
  }
}

TEST(MemberDuty, ALedgerIsAdoptedOnceItHasSlackAndStaysSo) {
  EXPECT_FALSE(duty_under({}, kHosts, {}).memory.adopted);
  EXPECT_TRUE(duty_under({.slack = true}, kHosts, {}).memory.adopted);
  EXPECT_TRUE(duty_under({.founded = true}, kHosts, {}).memory.adopted);
  EXPECT_TRUE(duty_under({}, kHosts, {.adopted = true}).memory.adopted);
}

TEST(MemberDuty, OnlyThePresentVotersAreRemembered) {
  const Bulletin bulletin{.members = {kVoterOnA, {5, "b", true}}};
  EXPECT_THAT(duty_under(bulletin, kHosts, {.endpoints = {"https://c:14701"}}).memory.endpoints,
              testing::ElementsAre("https://a:14701"));
}

}  // namespace
}  // namespace epocharray
