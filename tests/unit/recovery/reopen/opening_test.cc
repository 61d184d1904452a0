#include "recovery/reopen/opening.h"

#include <gmock/gmock.h>

#include "epocharray/errors.hpp"

namespace epocharray {
namespace {

using testing::ElementsAre;

/// Hosts with one disk each, whose names are letters.
class Opening : public testing::Test {
 protected:
  /// These hosts have recorded that epoch, which `machines` have made.
  void record(std::string_view hosts, uint64_t epoch, std::string_view machines) {
    for (const char host : hosts) {
      offers_[host].clear_disks();
      offers_[host].set_number(1);
      DiskSummary& disk = *offers_[host].add_disks();
      disk.set_name({host});
      disk.set_store(7);
      disk.set_block_bytes(4096);
      disk.mutable_committed()->mutable_commit()->set_epoch(epoch);
      wire::LedgerCopy& ledger = *disk.mutable_ledger();
      ledger.mutable_incarnation()->set_number(1);
      ledger.set_copies(2);
      ledger.set_own_machine({host});
      for (const char machine : machines) {
        ledger.add_machines()->set_name({machine});
        ledger.add_identities()->set_machine({machine});
      }
    }
  }

  OpeningPlan plan(std::string_view answering, std::string_view listed) {
    std::vector<wire::Offer> offers;
    for (const char host : answering) offers.emplace_back(offers_[host]).set_host({host});
    terms_.listed.clear();
    for (const char host : listed) terms_.listed.push_back({host});
    return plan_opening(offers, terms_,
                        {.random = 99, .block_bytes = 4096, .lease = std::chrono::seconds(1)});
  }

  std::map<char, wire::Offer> offers_;
  OpeningTerms terms_;
};

TEST_F(Opening, ANewStoreNeedsEveryHostOrTheOperatorsWordAndMostHosts) {
  EXPECT_TRUE(plan("abc", "abc").record);
  EXPECT_FALSE(plan("ab", "abc").record);
  terms_.silent_are_empty = true;
  EXPECT_TRUE(plan("ab", "abc").record);
  EXPECT_FALSE(plan("ab", "abcd").record);
}

TEST_F(Opening, OnlyAnAbsentHostMakesTheFirstCommitWaitForLeases) {
  record("abcd", 5, "abcd");
  const wire::LedgerRecord of_all = plan("abcd", "abcd").record.value();
  EXPECT_EQ(of_all.commit_epoch(), 5);
  EXPECT_EQ(of_all.incarnation().number(), 2);
  EXPECT_EQ(of_all.old_lease_ms(), 0);
  EXPECT_EQ(plan("abc", "abc").record.value().old_lease_ms(), 1000);
  EXPECT_EQ(plan("abcd", "abcde").record.value().old_lease_ms(), 1000);
}

TEST_F(Opening, TwoAbsentMachinesAreNamedUnlessTheOperatorGivesThemUp) {
  record("abc", 5, "abcde");
  const OpeningPlan refused = plan("abcd", "abcd");
  EXPECT_FALSE(refused.record);
  EXPECT_THAT(refused.silent, ElementsAre("e"));
  EXPECT_THAT(refused.empty, ElementsAre("d"));
  terms_.unlisted_are_gone = true;
  EXPECT_EQ(plan("abcd", "abcd").record.value().commit_machines_size(), 3);
  EXPECT_FALSE(plan("abc", "abcd").record);
}

TEST_F(Opening, TheWitnessesOfAPromisedOpeningMustBeHeardToo) {
  record("abcd", 5, "abcd");
  wire::Promise& promise = *offers_['a'].add_promises();
  promise.set_number(2);
  for (const char host : std::string("abcxy")) promise.add_witnesses()->set_name({host});
  EXPECT_THAT(plan("abcd", "abcd").silent, ElementsAre("x", "y"));
  EXPECT_FALSE(plan("abcd", "abcd").record);
  record("x", 2, "abx");
  EXPECT_TRUE(plan("abcdx", "abcd").record);
}

TEST_F(Opening, SoMustTheMachinesOfAPreparedCommit) {
  record("abcd", 5, "abcd");
  DiskSummary& disk = *offers_['d'].mutable_disks(0);
  disk.mutable_under_way()->set_epoch(6);
  for (const char host : {'x', 'y'}) disk.mutable_ledger()->add_machines()->set_name({host});
  EXPECT_FALSE(plan("abcd", "abcd").record);
}

TEST_F(Opening, TwoDisksMayBeLostOnlyIfACommitLiesBetweenThem) {
  record("c", 5, "bc");
  offers_['c'].set_is_marked(true);
  EXPECT_FALSE(plan("abc", "abc").record);
  terms_.empty_since["a"] = {1, 5};
  EXPECT_FALSE(plan("abc", "abc").record);
  terms_.empty_since["a"] = {1, 4};
  EXPECT_TRUE(plan("abc", "abc").record);
}

TEST_F(Opening, AnEmptyHostIsExcusedOnlyByTheBasesOwnLedger) {
  record("c", 5, "bc");
  offers_['c'].set_is_marked(true);
  offers_['c'].mutable_disks(0)->mutable_ledger()->mutable_incarnation()->set_number(2);
  terms_.empty_since["a"] = {1, 4};
  EXPECT_FALSE(plan("abc", "abc").record);
}

// Host a alone had heard that c rejoins. After the opening, those two may have gone on without b.
TEST_F(Opening, ADrainedHostIsHeardIfAnOpeningMayHaveTakenItBack) {
  record("b", 5, "ab");
  offers_['b'].mutable_disks(0)->mutable_ledger()->add_drained("c");
  EXPECT_FALSE(plan("ab", "abc").record) << "b may have been put back";
  offers_['b'].set_is_marked(true);
  EXPECT_TRUE(plan("ab", "abc").record);
  offers_['b'].set_is_marked(false);
  const wire::Offer before_the_opening = offers_['b'];
  wire::Promise& promise = *offers_['b'].add_promises();
  promise.set_number(2);
  for (const char host : {'a', 'b'}) promise.add_witnesses()->set_name({host});
  EXPECT_FALSE(plan("ab", "abc").record) << "a is wiped";
  EXPECT_THAT(plan("ab", "abc").silent, ElementsAre("c"));

  offers_['a'] = before_the_opening;
  offers_['a'].mutable_disks(0)->set_name("a");
  offers_['a'].mutable_disks(0)->mutable_ledger()->set_own_machine("a");
  EXPECT_FALSE(plan("ab", "abc").record) << "a is put back";
  *offers_['a'].add_promises() = promise;
  EXPECT_TRUE(plan("ab", "abc").record) << "the opening was only interrupted";
}

TEST_F(Opening, ARunningJobKeepsItsVerdictOnTheSchedulersRacks) {
  // A drain has made the racks uneven, or even.
  for (const std::string_view racks : {"1112", "1122"}) {
    const bool did_count = racks == "1112";
    record("abcd", 5, "abcd");
    for (auto& [host, offer] : offers_) {
      offer.set_launch(9);
      offer.set_rack({racks[host - 'a']});
      offer.set_is_rack_a_hint(true);
      wire::LedgerCopy& ledger = *offer.mutable_disks(0)->mutable_ledger();
      ledger.mutable_purpose();
      ledger.add_launches(9);
      ledger.add_drained("e");
      for (wire::Machine& machine : *ledger.mutable_machines()) {
        machine.set_is_rack_a_hint(true);
        if (did_count) machine.set_rack({racks[machine.name()[0] - 'a']});
      }
    }
    EXPECT_EQ(plan("abcd", "abcde").record.value().counts_rack_hints(), did_count);
    for (auto& [host, offer] : offers_) offer.set_launch(10);
    EXPECT_EQ(plan("abcd", "abcde").record.value().counts_rack_hints(), !did_count) << "a new job";
  }
}

TEST_F(Opening, RenamedHostsStandForTheirDisks) {
  record("abc", 5, "abc");
  offers_ = {{'x', offers_['a']}, {'y', offers_['b']}, {'z', offers_['c']}};
  EXPECT_EQ(plan("xyz", "xyz").record.value().old_lease_ms(), 0);
}

TEST_F(Opening, AHostDoesNotStandForTheSilentMachineWhoseNameItHasGot) {
  record("abc", 5, "abcdef");
  offers_ = {{'a', offers_['a']}, {'e', offers_['b']}, {'f', offers_['c']}};
  EXPECT_FALSE(plan("aef", "abcdef").record);
  EXPECT_THAT(plan("aef", "abcdef").silent, ElementsAre("b", "c", "d"));

  offers_.clear();
  record("ab", 5, "abc");
  offers_ = {{'a', offers_['a']}, {'c', offers_['b']}};
  EXPECT_FALSE(plan("ac", "ac").record) << "the former c is in no list now";
}

TEST_F(Opening, AnEmptyHostInARingOfSwappedNamesIsTheMissingMachine) {
  record("ab", 5, "abc");
  offers_ = {{'b', offers_['a']}, {'c', offers_['b']}};
  EXPECT_FALSE(plan("bc", "abc").record);
  EXPECT_TRUE(plan("abc", "abc").record);
  EXPECT_FALSE(plan("bcx", "bcx").record);
}

TEST_F(Opening, AHostKeepsTheNameOfAnOpeningThatItsDisksHaveMissed) {
  record("ab", 5, "ab");
  record("c", 5, "abc");
  offers_['c'].mutable_disks(0)->mutable_ledger()->mutable_incarnation()->set_id(3);
  offers_['c'].mutable_disks(0)->mutable_ledger()->mutable_incarnation()->set_number(2);
  offers_['c']
      .mutable_disks(0)
      ->mutable_ledger()
      ->mutable_incarnation()
      ->add_ancestors()
      ->set_last_epoch(5);
  offers_['a'].mutable_disks(0)->mutable_ledger()->set_own_machine("x");
  offers_['b'].mutable_disks(0)->mutable_ledger()->set_own_machine("y");
  EXPECT_TRUE(plan("abc", "abc").record);
}

TEST_F(Opening, ADrainEndsWhenAnotherMachinesDisksAnswerUnderItsName) {
  record("abef", 5, "abef");
  for (auto& [host, offer] : offers_) {
    for (const char* name : {"c", "d", "g"})
      offer.mutable_disks(0)->mutable_ledger()->add_drained(name);
  }
  offers_['c'] = offers_['e'];
  offers_['d'] = offers_['f'];
  const wire::LedgerRecord opened = plan("abcd", "abcd").record.value();
  EXPECT_EQ(opened.commit_machines_size(), 4);
  ASSERT_EQ(opened.drains_size(), 1);
  EXPECT_EQ(opened.drains(0).machine(), "g");
}

TEST_F(Opening, AHostThatHasCalledCountsAsListed) {
  terms_.callers = {"x"};
  EXPECT_FALSE(plan("ab", "ab").record) << "a new store";
  record("a", 5, "ab");
  EXPECT_FALSE(plan("ab", "ab").record);
  EXPECT_THAT(plan("ab", "ab").silent, ElementsAre("x"));
  terms_.unlisted_are_gone = true;
  EXPECT_TRUE(plan("ab", "ab").record);
}

TEST_F(Opening, APromiseNamesItsWitnessesByTheirFolders) {
  record("abcd", 5, "abcd");
  wire::Promise& promise = *offers_['a'].add_promises();
  promise.set_number(2);
  for (const char host : std::string("abcd")) {
    promise.add_witnesses()->set_name(host + std::string(".cluster"));
    promise.add_folder_ids(host);
    offers_[host].set_folder_id(host);
  }
  EXPECT_TRUE(plan("abcd", "abcd").record);
  EXPECT_TRUE(plan("abc", "abcd").record);
  offers_['c'].set_folder_id(1);
  EXPECT_FALSE(plan("abc", "abcd").record);
}

TEST_F(Opening, AStoreMustOutnumberTheSilentHostsThatNeverHadIt) {
  record("abc", 5, "abc");
  EXPECT_TRUE(plan("abc", "abcxy").record);
  EXPECT_FALSE(plan("abc", "abcxyz").record);
  EXPECT_FALSE(plan("abce", "abcexyz").record) << "an empty host may answer both halves";
  terms_.silent_are_empty = true;
  EXPECT_TRUE(plan("abc", "abcxyz").record);

  terms_.silent_are_empty = false;
  offers_['b'].add_once_listed("x");
  EXPECT_TRUE(plan("abc", "abcxyz").record);
  offers_['b'].clear_once_listed();
  offers_['a'].set_launch(9);
  offers_['a'].mutable_disks(0)->mutable_ledger()->add_launches(9);
  EXPECT_TRUE(plan("abc", "abcxyz").record) << "a running job has only lost its ledger";
}

TEST_F(Opening, ALoneWitnessNeedsItsMarkOrTheOperatorsWord) {
  record("a", 5, "ab");
  EXPECT_FALSE(plan("ab", "ab").record);
  EXPECT_THAT(plan("ab", "ab").empty, ElementsAre("b"));
  terms_.unlisted_are_gone = true;
  EXPECT_TRUE(plan("ab", "ab").record);
  terms_.unlisted_are_gone = false;
  offers_['a'].set_is_marked(true);
  EXPECT_TRUE(plan("ab", "ab").record);
}

TEST_F(Opening, ALoneWitnessWaitsForAHostThatWasStruckOffWithoutADrain) {
  record("a", 5, "ab");
  offers_['a'].add_once_listed("c");
  for (const bool is_marked : {false, true}) {
    offers_['a'].set_is_marked(is_marked);
    EXPECT_FALSE(plan("ab", "ab").record);
    EXPECT_THAT(plan("ab", "ab").silent, ElementsAre("c"));
  }
  offers_['a'].mutable_disks(0)->mutable_ledger()->add_drained("c");
  EXPECT_TRUE(plan("ab", "ab").record);
}

TEST_F(Opening, SoDoTwoWitnessesUnlessBothAreMarked) {
  record("ab", 5, "ab");
  offers_['a'].add_once_listed("c");
  offers_['a'].set_is_marked(true);
  EXPECT_FALSE(plan("ab", "ab").record) << "b may have gone on with c, and been put back";
  EXPECT_THAT(plan("ab", "ab").silent, ElementsAre("c"));
  offers_['b'].set_is_marked(true);
  EXPECT_TRUE(plan("ab", "ab").record);
  offers_.clear();
  record("abd", 5, "abd");
  offers_['a'].add_once_listed("c");
  EXPECT_TRUE(plan("abd", "abd").record);
}

TEST_F(Opening, AHostThatOnlyTheLedgerListedIsAwaitedToo) {
  record("a", 5, "ab");
  offers_['a'].set_is_marked(true);
  offers_['a'].mutable_disks(0)->mutable_ledger()->add_listed_hosts("c");
  EXPECT_FALSE(plan("ab", "ab").record);
  EXPECT_THAT(plan("ab", "ab").silent, ElementsAre("c"));
}

TEST_F(Opening, AHostsOwnFormerNameIsNotAwaited) {
  record("ab", 5, "ab");
  for (const char host : {'a', 'b'}) {
    offers_[host].set_folder_id(host);
    wire::Promise& promise = *offers_[host].add_promises();
    promise.set_number(2);
    for (const char witness : {'a', 'b'}) {
      offers_[host].add_once_listed(witness + std::string(".mistyped"));
      promise.add_witnesses()->set_name(witness + std::string(".mistyped"));
      promise.add_folder_ids(witness);
    }
  }
  EXPECT_TRUE(plan("ab", "ab").record);
}

TEST_F(Opening, NoMarkCountsOnADiskThatLacksACommitWhichItHasPrepared) {
  record("ab", 5, "abc");
  for (auto& [host, offer] : offers_) offer.set_is_marked(true);
  EXPECT_TRUE(plan("ab", "abc").record);
  record("a", 2, "abc");
  EXPECT_FALSE(plan("ab", "abc").record) << "a may have gone on with c";
}

TEST_F(Opening, OneDiskMayBeOldButNotTwo) {
  record("abcd", 5, "abcd");
  record("a", 2, "abcd");
  EXPECT_EQ(plan("abcd", "abcd").record.value().commit_epoch(), 5);
  record("b", 2, "abcd");
  EXPECT_THROW(plan("abcd", "abcd"), DataUnavailable);
}

TEST_F(Opening, AStoreWithoutListsOfMachinesNeedsEveryHost) {
  record("abcd", 5, "");
  for (auto& [host, offer] : offers_) {
    for (const char* machine : {"a", "b", "c", "d"}) offer.mutable_disks(0)->add_machines(machine);
  }
  EXPECT_FALSE(plan("abc", "abc").record);
  offers_.erase('d');
  EXPECT_TRUE(plan("abcd", "abcd").record);
}

}  // namespace
}  // namespace epocharray
