#include "recovery/reopen/job_racks.h"

#include <gmock/gmock.h>

#include "ledger/record/quorum.h"

namespace epocharray {
namespace {

using testing::HasSubstr;

/// The hosts are named 0, 1 and so on. Each letter is one's rack, and a capital is a silent host.
class JobRacks : public testing::Test {
 protected:
  /// An earlier job has run on these hosts.
  void ran_in(std::string_view racks) {
    for (size_t host = 0; host < racks.size(); ++host) {
      wire::Identity& identity = *store_.add_identities();
      identity.set_machine(std::to_string(host));
      identity.set_rack({racks[host]});
      identity.set_is_rack_a_hint(are_hints_);
    }
  }

  OpeningPlan open(std::string_view racks, size_t listed = SIZE_MAX) const {
    OpeningPlan plan{.record = store_};
    OpeningTerms terms;
    std::vector<wire::Offer> offers;
    for (size_t host = 0; host < racks.size(); ++host) {
      if (host < listed) terms.listed.push_back(std::to_string(host));
      if (std::isupper(racks[host]) != 0) {
        plan.silent.insert(std::to_string(host));
        continue;
      }
      wire::Offer& offer = offers.emplace_back();
      offer.set_host(std::to_string(host));
      offer.set_rack({racks[host]});
      offer.set_is_rack_a_hint(are_hints_);
      offer.set_launch(kLaunch);
    }
    judge_racks(offers, terms, plan);
    return plan;
  }

  /// The ledger of a job on `racks`, once only its first `members` hosts are left.
  wire::LedgerRecord job_in(std::string_view racks, int members) {
    store_.Clear();
    ran_in(racks);
    wire::LedgerRecord record = open(racks).record.value();
    record.mutable_incarnation()->set_number(1);
    for (size_t host = 0; host < racks.size(); ++host)
      record.add_listed_hosts(std::to_string(host));
    for (int host = 0; host < members; ++host) record.add_members()->set_worker(host + 1);
    return record;
  }

  size_t racks_that_count(std::string_view racks) {
    return group_by_rack(machines_of_members(job_in(racks, int(racks.size())))).size();
  }

  static constexpr uint64_t kLaunch = 7;
  wire::LedgerRecord store_;
  bool are_hints_ = false;
};

TEST_F(JobRacks, TheSchedulersCountOnlyIfTheyAreEvenEnough) {
  EXPECT_EQ(racks_that_count("aaaaabb"), 2);
  are_hints_ = true;
  EXPECT_EQ(racks_that_count("aaaaabb"), 7);
  EXPECT_EQ(racks_that_count("aaaaab"), 6);
  EXPECT_EQ(racks_that_count("aaabbc"), 3);
}

TEST_F(JobRacks, NorIfAStoreWouldThenNotOpenWithoutOneMachine) {
  are_hints_ = true;
  EXPECT_EQ(racks_that_count("aabc"), 4);
  EXPECT_EQ(racks_that_count("aaabc"), 5);
  EXPECT_EQ(racks_that_count("aabbc"), 3);
  EXPECT_EQ(racks_that_count("aabb"), 2);
}

TEST_F(JobRacks, NoLossChangesTheVerdictOnThem) {
  are_hints_ = true;
  EXPECT_EQ(group_by_rack(machines_of_members(job_in("aaabbb", 4))).size(), 2);
  EXPECT_THAT(why_no_quorum(job_in("aaabbb", 3)), HasSubstr("only hosts of rack a"));
  EXPECT_TRUE(open("aaabBB").record.value().counts_rack_hints());
  EXPECT_EQ(group_by_rack(machines_of_members(job_in("bbaaaa", 4))).size(), 4);
  EXPECT_FALSE(open("bbaaAA").record.value().counts_rack_hints());
}

TEST_F(JobRacks, NotEvenTheFirstCommitLiesInOneOfTwo) {
  EXPECT_EQ(why_no_quorum(job_in("aaabb", 4)), "");
  EXPECT_THAT(why_no_quorum(job_in("aaabb", 3)), HasSubstr("only hosts of rack a"));
}

TEST_F(JobRacks, OneThatAllListedHostsShareIsNone) {
  EXPECT_EQ(racks_that_count("aaaa"), 4);
  EXPECT_EQ(why_no_quorum(job_in("aaaa", 3)), "");
  EXPECT_EQ(open("aaaA").record.value().ignored_rack(), "a");
}

TEST_F(JobRacks, NoStoreOpensInOneOfTwo) {
  EXPECT_EQ(open("aaaBB").lone_rack, "a");  // Nobody knows where those are.
  ran_in("aaabb");
  EXPECT_TRUE(open("aaabB").record);
  for (const OpeningPlan& plan : {open("aaaBB"), open("aaaB", 3)}) {
    EXPECT_FALSE(plan.record);
    EXPECT_EQ(plan.lone_rack, "a");
  }
  EXPECT_EQ(open("aaa").record.value().ignored_rack(), "a");  // As with --rebuild-ledger.
}

TEST_F(JobRacks, AStartIsRefusedIfOneHostsLossWouldLeaveOne) {
  for (const char* racks : {"ab", "aabb", "aaabc"}) EXPECT_TRUE(open(racks).record) << racks;
  EXPECT_FALSE(open("aaba").record);
  EXPECT_THAT(open("aaba").refusal, HasSubstr("2 is the only host outside rack a"));
  store_.add_launches(kLaunch);  // An opening in the middle of a job is no start.
  EXPECT_TRUE(open("aaba").record);
}

TEST_F(JobRacks, ButNotIfADrainHasMadeItSo) {
  wire::Drain& drain = *store_.add_drains();
  drain.set_machine("3");
  drain.set_state(wire::Drain::DONE);
  drain.set_is_for_good(true);
  EXPECT_TRUE(open("aabb").record);
  EXPECT_EQ(open("aaBb").lone_rack, "a");
}

}  // namespace
}  // namespace epocharray
