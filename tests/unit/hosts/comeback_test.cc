#include "hosts/comeback.h"

#include <gtest/gtest.h>

namespace epocharray {
namespace {

Inventory held(uint64_t term, uint64_t index) {
  return {.member = MemberState::held, .last_entry = {term, index}};
}

Inventory old(uint64_t index) {
  Inventory voter = held(1, index);
  voter.had_old_member = true;
  return voter;
}

const Inventory kRunning{.member = MemberState::running};
const Inventory kWiped;

/// The voters are on hosts "a", "b", ...
std::string who_starts(std::vector<Inventory> voters) {
  for (size_t i = 0; i < voters.size(); ++i) voters[i].host = char('a' + i);
  std::string starting;
  for (const Inventory& voter : voters) {
    if (is_turn_of(voter.host, voters)) starting += voter.host;
  }
  return starting;
}

TEST(Comeback, TheLongestLogsMakeABareQuorum) {
  EXPECT_EQ(who_starts({held(2, 9)}), "a");
  EXPECT_EQ(who_starts({held(2, 9), held(2, 5), held(2, 7)}), "ac");
  EXPECT_EQ(who_starts({held(1, 9), held(2, 5), held(2, 7)}), "bc");
  EXPECT_EQ(who_starts(std::vector(5, held(2, 9))), "cde");
  EXPECT_EQ(who_starts({kWiped, held(2, 5), held(2, 7)}), "bc");
}

TEST(Comeback, AMemberThatRunsMayLagAndIsJoinedOnlyByTheBest) {
  EXPECT_EQ(who_starts({kRunning, held(2, 9), held(2, 7)}), "b");
  EXPECT_EQ(who_starts({kRunning, kRunning, held(2, 7)}), "");
}

TEST(Comeback, AnOldMemberStartsOnlyIfMostAre) {
  EXPECT_EQ(who_starts({kRunning, kWiped, old(7)}), "");
  EXPECT_EQ(who_starts({held(1, 1), held(1, 2), old(7)}), "ab");
  EXPECT_EQ(who_starts({old(8), old(6), old(7)}), "ac");
}

}  // namespace
}  // namespace epocharray
