#include "ledger/record/quorum.h"

#include <gtest/gtest.h>

namespace epocharray {
namespace {

/// Each letter is a machine, and spaces part the racks.
Quorums commit_of(std::string_view racks) {
  MachineList machines;
  int rack = 0;
  for (const char letter : racks) {
    rack += letter == ' ';
    if (letter == ' ') continue;
    machines.Add()->set_name(std::string(1, letter));
    machines.rbegin()->set_rack(std::to_string(rack));
  }
  return Quorums(machines);
}

MachineNames named(std::string_view letters) {
  MachineNames names;
  for (const char letter : letters) names.emplace(1, letter);
  return names;
}

TEST(Quorums, WhoMayGoOn) {
  const struct {
    const char *commit, *members, *holders, *marked;
    bool may_go_on;
  } kCases[] = {
      {"a b", "ac", "a", "a", true},
      {"a b", "ac", "a", "c", false},
      {"a b", "ab", "a", "", true},
      {"a b", "ab", "", "ab", false},
      {"a b c", "ab", "ab", "ab", true},
      {"a b c", "ab", "ab", "a", false},
      {"a b c", "abc", "ab", "", true},
      {"a b c", "abc", "a", "abc", false},
      {"a b c", "axy", "axy", "axy", false},
      {"a b c d", "ab", "ab", "ab", false},
      {"a b c d e f", "abc", "abc", "", true},
      {"ab cd ef", "abc", "abc", "abc", false},
      {"ab cd ef", "abcd", "abcd", "", true},
      {"ab c d", "cd", "cd", "cd", true},
      {"ab cd", "abc", "abc", "", true},  // With two racks, each machine counts as one.
      {"ab cd", "ab", "ab", "ab", false},
  };
  for (const auto& each : kCases) {
    EXPECT_EQ(commit_of(each.commit)
                  .may_go_on(named(each.members), named(each.holders), named(each.marked)),
              each.may_go_on)
        << each.commit << " / " << each.members << " / " << each.holders << " / " << each.marked;
  }
}

TEST(Quorums, WhoMayOpen) {
  const struct {
    const char *commit, *witnesses, *marked, *empty;
    bool all_answer, may_open;
  } kCases[] = {
      {"a", "a", "", "", true, true},
      {"a b", "ab", "", "", true, true},
      {"a b", "a", "a", "b", true, true},
      {"a b", "a", "", "b", true, false},  // The only witness may have been put back.
      {"a b", "a", "a", "", false, false},
      {"a b", "a", "a", "bc", true, false},  // The job may have moved to b and c.
      {"a b", "ab", "a", "", false, false},
      {"a b c", "ab", "ab", "", false, true},
      {"a b c", "ab", "a", "", false, false},
      {"a b c", "ab", "", "c", true, true},
      {"a b c", "ab", "", "c", false, true},
      {"a b c", "a", "a", "bc", true, false},
      {"a b c d", "abc", "", "", false, true},
      {"a b c d e", "abc", "abc", "d", false, false},
      {"ab cd ef", "abcd", "", "", false, true},
      {"ab cd ef", "abce", "abce", "", false, false},
      {"ab c d", "abc", "ab", "", false, false},
      {"ab c d", "abc", "ac", "", false, true},
  };
  for (const auto& each : kCases) {
    const Quorums::Answers answers{named(each.witnesses), named(each.marked), named(each.empty),
                                   each.all_answer};
    EXPECT_EQ(commit_of(each.commit).may_open(answers), each.may_open)
        << each.commit << " / " << each.witnesses << " / " << each.marked << " / " << each.empty;
  }
}

/// The members have the commit if they made it.
wire::LedgerRecord view_change(std::string_view commit, std::string_view members,
                               std::string_view listed) {
  wire::LedgerRecord record;
  record.mutable_incarnation()->set_number(1);
  record.set_commit_epoch(1);
  for (const std::string& host : named(listed)) record.add_listed_hosts(host);
  for (const std::string& host : named(commit)) record.add_commit_machines()->set_name(host);
  for (const std::string& host : named(members)) {
    record.add_identities()->set_machine(host);
    wire::Member& member = *record.add_members();
    member.set_worker(record.identities_size());
    member.set_has_commit(named(commit).contains(host));
    member.set_is_marked(true);
  }
  return record;
}

bool goes_on(std::string_view commit, std::string_view members, std::string_view listed = "abc") {
  return why_no_quorum(view_change(commit, members, listed)).empty();
}

TEST(Quorums, AMachineIsLeftOutOnlyIfItKnowsOfTwoThatGoOn) {
  EXPECT_FALSE(goes_on("ab", "ax"));
  EXPECT_FALSE(goes_on("ab", "axy"));
  EXPECT_TRUE(goes_on("ab", "ac"));
  EXPECT_FALSE(goes_on("xy", "xc")) << "x and y need not list c";
  EXPECT_TRUE(goes_on("ab", "abx"));
  EXPECT_FALSE(goes_on("xy", "xbc")) << "x and y need not list b and c";
  EXPECT_FALSE(goes_on("ax", "xy", "a"));
}

TEST(Quorums, AddedHostsGoOnOnlyBesideTwoListedOnes) {
  EXPECT_FALSE(goes_on("abx", "ax"));
  EXPECT_FALSE(goes_on("a", "ax"));
  EXPECT_FALSE(goes_on("xyz", "xyz"));
  EXPECT_FALSE(goes_on("abx", "ax", "a"));
  EXPECT_FALSE(goes_on("a", "ax", "a"));
  EXPECT_FALSE(goes_on("", "ax")) << "nor may they make a store's first commit";
  EXPECT_TRUE(goes_on("", "abx"));
  EXPECT_TRUE(goes_on("abx", "acx"));
  EXPECT_TRUE(goes_on("xyz", "abxyz"));
}

}  // namespace
}  // namespace epocharray
