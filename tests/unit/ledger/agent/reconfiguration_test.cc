#include "ledger/agent/reconfiguration.h"

#include <gtest/gtest.h>

namespace epocharray {
namespace {

TEST(Reconfiguration, VotersThatAreAllLeavingWaitForASpare) {
  const std::vector<MemberHealth> members{{.member = {.id = 1, .host = "a"}, .is_leaving = true},
                                          {.member = {.id = 2, .host = "b"}, .is_leaving = true}};
  const Duration timeout = std::chrono::seconds(1);
  EXPECT_EQ(plan_reconfiguration(members, {}, timeout).step, Reconfiguration::Step::none);
  const std::vector<std::string> spares{"c"};
  EXPECT_EQ(plan_reconfiguration(members, spares, timeout).step, Reconfiguration::Step::add);
}

}  // namespace
}  // namespace epocharray
