#include "hosts/rebuild_plan.h"

#include <gmock/gmock.h>

#include "epocharray/errors.hpp"

namespace epocharray {
namespace {

using testing::HasSubstr;

constexpr StoreId kStore{7};
constexpr Stamp kCommit{Generation{4}, Epoch{10}};
constexpr Stamp kNext{Generation{5}, Epoch{11}};

/// A host at kCommit and in the generation of kNext. Capitals in `members` are learners.
Remains host(const std::string& name, uint64_t log_index, std::string_view members) {
  Remains remains{.host = name, .ledger = 1, .disks = {{"disk", kStore, kCommit, kCommit}}};
  remains.member = {.last_entry = {2, log_index},
                    .store = kStore,
                    .generation = kNext.generation,
                    .commit = kCommit};
  for (const char member : members) {
    remains.member.members.push_back(
        {.host = {char(std::tolower(member))}, .learner = std::isupper(member) != 0});
  }
  return remains;
}

Remains with_disk(Remains remains, Stamp committed, Stamp prepared) {
  remains.disks = {{"disk", kStore, committed, prepared}};
  return remains;
}

/// Or the refusal.
std::string heir(const std::vector<Remains>& hosts, bool drop_unsettled_commit = false) {
  try {
    return choose_heir(hosts, drop_unsettled_commit).host;
  } catch (const UsageError& error) {
    return error.what();
  }
}

TEST(RebuildPlan, TakesTheBestLogUnlessThereIsAQuorum) {
  EXPECT_EQ(heir({host("a", 8, "abcde"), host("b", 9, "abcde"), {.host = "c"}}), "b");
  EXPECT_THAT(heir({host("a", 8, "abc"), host("b", 9, "abc")}), HasSubstr("most of its members"));
  EXPECT_THAT(heir({{.host = "a"}}), HasSubstr("none of these hosts"));
}

TEST(RebuildPlan, ALearnerMakesNoQuorumButMayHaveBecomeAVoter) {
  EXPECT_EQ(heir({host("a", 9, "abC"), host("c", 8, "abC")}), "a");
  EXPECT_EQ(heir({host("a", 9, "aB")}), "a");
}

TEST(RebuildPlan, NeverPassesOverALongerLog) {
  Remains flawed = host("b", 9, "");
  flawed.member.flaw = "can't be read";
  EXPECT_THAT(heir({host("a", 8, "abc"), flawed}), HasSubstr("on b, can't be read"));
  EXPECT_EQ(heir({flawed, host("a", 9, "abc")}), "a");
}

TEST(RebuildPlan, RefusesWhatAnyHostsDiskContradicts) {
  const Remains other = host("d", 0, "");
  const Stamp later_generation{Generation{6}, Epoch{11}};
  EXPECT_THAT(heir({host("a", 9, "abc"), with_disk(other, kNext, kNext)}, true),
              HasSubstr("later events"));
  EXPECT_THAT(heir({host("a", 9, "abc"), with_disk(other, kCommit, later_generation)}, true),
              HasSubstr("later events"));
  Remains stranger = other;
  stranger.disks[0].store = StoreId{8};
  EXPECT_THAT(heir({host("a", 9, "abc"), stranger}), HasSubstr("another store"));
  stranger.ledger = 2;
  EXPECT_THAT(heir({host("a", 9, "abc"), stranger}), HasSubstr("different ledgers"));
}

TEST(RebuildPlan, DropsAPreparedCommitOnlyIfItCantHaveSucceededOrOnTheOperatorsWord) {
  const Remains one_of_three = with_disk(host("a", 9, "abc"), kCommit, kNext);
  EXPECT_THAT(heir({one_of_three}), HasSubstr("--drop-unsettled-commit"));
  EXPECT_EQ(heir({one_of_three}, true), "a");
  EXPECT_EQ(heir({with_disk(host("a", 9, "ab"), kCommit, kNext)}), "a");
  EXPECT_EQ(heir({with_disk(host("a", 9, "abc"), kCommit, {Generation{4}, Epoch{11}})}), "a");
  EXPECT_EQ(heir({with_disk(host("a", 9, "abc"), {Generation{4}, Epoch{9}}, kCommit)}), "a");
}

}  // namespace
}  // namespace epocharray
