#include "ledger/record/listed_hosts.h"

#include <gmock/gmock.h>

#include "ledger/record/drains.h"

namespace epocharray {
namespace {

/// Each letter is a machine, and spaces part the racks.
wire::LedgerRecord job_on(std::string_view racks, std::string_view listed) {
  wire::LedgerRecord record;
  record.set_state(wire::LedgerRecord::RUNNING);
  for (const char host : listed) record.add_listed_hosts(std::string(1, host));
  int rack = 0;
  for (const char host : racks) {
    rack += host == ' ';
    if (host == ' ') continue;
    wire::Identity& identity = *record.add_identities();
    identity.set_machine(std::string(1, host));
    identity.set_rack(std::to_string(rack));
    record.add_members()->set_worker(record.identities_size());
  }
  return record;
}

bool may_drain(wire::LedgerRecord& record, const std::string& host) {
  ask_to_drain(record, host, Leave::for_good);
  return find_drain(record, host)->state() != wire::Drain::REFUSED;
}

void change_view(wire::LedgerRecord& record, std::string_view lost = "") {
  std::vector<wire::Member> members(record.members().begin(), record.members().end());
  std::erase_if(members,
                [&](const auto& each) { return member_identity(record, each).machine() == lost; });
  apply_drains(record, members);
  record.mutable_members()->Assign(members.begin(), members.end());
}

TEST(ListedHosts, ADrainLeavesListedHostsThatNoOneFailureTakes) {
  const struct {
    const char* racks;
    const char* listed;
    bool may_drain_a;
  } cases[] = {{"a b c x", "abc", true},  {"a b x y", "ab", false}, {"a x y", "a", false},
               {"a b x y", "abc", false}, {"a bc x", "abc", false}, {"a bcx", "abc", false},
               {"abc x y", "abc", false}, {"ab c x", "abc", true},  {"a b c", "bc", true}};
  for (const auto& each : cases) {
    wire::LedgerRecord record = job_on(each.racks, each.listed);
    EXPECT_EQ(may_drain(record, "a"), each.may_drain_a) << each.racks << " / " << each.listed;
  }
}

TEST(ListedHosts, AHostIsAddedOnlyBesideListedOnesThatNoOneFailureTakes) {
  const struct {
    const char *racks, *listed, *rack_of_joiner;
    bool may_join;
  } cases[] = {{"a", "a", "0", false},   {"a", "a", "", false},     {"ab", "ab", "0", true},
               {"ab", "ab", "1", false}, {"abc", "abc", "", false}, {"a b", "ab", "2", true}};
  for (const auto& each : cases) {
    wire::LedgerRecord record = job_on(each.racks, each.listed);
    const Settings joiner{.machine = "x", .rack = each.rack_of_joiner};
    EXPECT_EQ(why_added_host_must_wait(record, joiner), "") << "pretend machines have no list";
    record.mutable_incarnation()->set_number(1);
    if (std::string_view(each.racks) == each.listed) record.set_ignored_rack("0");  // As judged.
    EXPECT_EQ(why_added_host_must_wait(record, joiner).empty(), each.may_join)
        << each.racks << " / " << each.rack_of_joiner;
  }
}

TEST(ListedHosts, AnAddedHostThatWouldBlockANewStoreIsLeftOut) {
  wire::LedgerRecord record = job_on("a x", "a");
  record.mutable_incarnation()->set_number(1);
  std::vector<wire::Member> members(record.members().begin(), record.members().end());
  for (wire::Member& member : members) member.set_has_commit(true);  // As any empty disk has.
  leave_out_added_hosts_that_block(record, members);
  ASSERT_EQ(members.size(), 1);
  EXPECT_EQ(member_identity(record, members[0]).machine(), "a");
}

TEST(ListedHosts, ButNotIfNobodyWouldStay) {
  wire::LedgerRecord record = job_on("x y", "ab");
  record.mutable_incarnation()->set_number(1);
  std::vector<wire::Member> members(record.members().begin(), record.members().end());
  leave_out_added_hosts_that_block(record, members);
  EXPECT_EQ(members.size(), 2);
}

TEST(ListedHosts, TheLatestDrainGivesWayToALoss) {
  wire::LedgerRecord record = job_on("a b c d x y", "abcd");
  ASSERT_TRUE(may_drain(record, "a") && may_drain(record, "b"));
  change_view(record, "c");
  EXPECT_EQ(find_drain(record, "a")->state(), wire::Drain::MOVING);
  EXPECT_THAT(find_drain(record, "b")->refusal(), testing::EndsWith("--hosts a,b,d,x,y"));
}

TEST(ListedHosts, AHostThatRejoinsCountsAgain) {
  wire::LedgerRecord record = job_on("a b c", "abc");
  ASSERT_TRUE(may_drain(record, "c"));
  change_view(record);
  note_copies_moved(record);
  EXPECT_THAT(listed_hosts(record), testing::ElementsAre("a", "b"));
  end_drain(record, "c");
  EXPECT_THAT(listed_hosts(record), testing::ElementsAre("a", "b", "c"));
}

}  // namespace
}  // namespace epocharray
