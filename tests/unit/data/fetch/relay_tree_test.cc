#include "data/fetch/relay_tree.h"

#include <gtest/gtest.h>

#include <map>

#include "unit/ledger/record/records.h"

namespace epocharray {
namespace {

void expect_a_shallow_tree(const Roster& roster, WorkerId owner, int max_depth) {
  std::map<WorkerId, int> children;
  std::map<int, int> entries;
  for (const Roster::Member& member : roster.members()) {
    if (member.id == owner) continue;
    const auto [parent, depth] = Uplink::of(roster, owner, member.id);
    EXPECT_LE(depth, max_depth);
    EXPECT_EQ(depth, parent == owner ? 1 : Uplink::of(roster, owner, parent).depth + 1);
    EXPECT_LE(++children[parent], 2 * Uplink::kFanOut);
    if (!roster.same_machine(parent, member.id)) ++entries[member.machine];
  }
  for (int machine = 0; machine < roster.machines(); ++machine) {
    EXPECT_EQ(entries[machine], machine == roster.member(owner).machine ? 0 : 1);
  }
}

TEST(RelayTree, EntersEachMachineOnceAndLeadsEveryoneToTheOwner) {
  const Roster roster(running_record(notices_of(100, 10)));
  for (const int rank : {0, 9, 437, 999}) {
    expect_a_shallow_tree(roster, roster.members()[rank].id, 6);
  }
}

TEST(RelayTree, CopesWithMachinesOfDifferentSizes) {
  auto notices = notices_of(7, 5);
  for (const int gone : {33, 32, 31, 30, 12, 11, 0}) notices.erase(notices.begin() + gone);
  const Roster roster(running_record(notices));
  for (const Roster::Member& owner : roster.members()) expect_a_shallow_tree(roster, owner.id, 4);
}

constexpr WorkerId kOwner{3};
constexpr BlockId kHot{5};
constexpr BlockId kBesideIt{6};
constexpr BlockId kElsewhere{5000};

TEST(Stampedes, OneHotBlockDoesNotSendAllOfItsOwnersBlocksDownTheTree) {
  Stampedes stampedes;
  for (int epoch = 0; epoch < 5; ++epoch) stampedes.note_company(kOwner, kHot);
  EXPECT_TRUE(stampedes.is_likely(kOwner, kBesideIt));
  EXPECT_FALSE(stampedes.is_likely(kOwner, kElsewhere));
  stampedes.note_company(kOwner, kBesideIt);
  stampedes.note_company(kOwner, BlockId{7});
  EXPECT_FALSE(stampedes.is_likely(kOwner, kElsewhere));
  stampedes.note_company(kOwner, BlockId{8});
  EXPECT_TRUE(stampedes.is_likely(kOwner, kElsewhere));
  EXPECT_FALSE(stampedes.is_likely(WorkerId{4}, kElsewhere));
}

TEST(Stampedes, AChildsGuessIsFollowedButConfirmsNothing) {
  Stampedes stampedes;
  stampedes.note_company(kOwner, kHot);
  stampedes.note_guess(kOwner, kElsewhere);
  EXPECT_TRUE(stampedes.is_likely(kOwner, kElsewhere));
  EXPECT_FALSE(stampedes.had_company(kOwner, kElsewhere));
  EXPECT_FALSE(stampedes.is_likely(kOwner, BlockId{9000}));
}

TEST(Stampedes, ALongRunOfRightGuessesExcusesOnlyAFewWrongOnes) {
  Stampedes stampedes;
  for (uint64_t block = 0; block < 1000; ++block) stampedes.note_company(kOwner, BlockId{block});
  int wrong_guesses = 0;
  for (; stampedes.is_likely(kOwner, kElsewhere); ++wrong_guesses) stampedes.note_solitude(kOwner);
  EXPECT_EQ(wrong_guesses, 3);
}

}  // namespace
}  // namespace epocharray
