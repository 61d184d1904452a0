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
  const Roster roster(running_record(registrations_of(100, 10)));
  for (const int rank : {0, 9, 437, 999}) {
    expect_a_shallow_tree(roster, roster.members()[rank].id, 6);
  }
}

TEST(RelayTree, CopesWithMachinesOfDifferentSizes) {
  auto registrations = registrations_of(7, 5);
  for (const int gone : {33, 32, 31, 30, 12, 11, 0})
    registrations.erase(registrations.begin() + gone);
  const Roster roster(running_record(registrations));
  for (const Roster::Member& owner : roster.members()) expect_a_shallow_tree(roster, owner.id, 4);
}

constexpr WorkerId kOwner{3};
constexpr BlockId kHot{5};
constexpr BlockId kBesideIt{6};
constexpr BlockId kElsewhere{5000};

TEST(Stampedes, OneHotBlockDoesNotSendAllOfItsOwnersBlocksDownTheTree) {
  Stampedes stampedes;
  for (int epoch = 0; epoch < 5; ++epoch) stampedes.note_demand(kOwner, kHot);
  EXPECT_TRUE(stampedes.is_likely(kOwner, kBesideIt));
  EXPECT_FALSE(stampedes.is_likely(kOwner, kElsewhere));
  stampedes.note_demand(kOwner, kBesideIt);
  stampedes.note_demand(kOwner, BlockId{7});
  EXPECT_FALSE(stampedes.is_likely(kOwner, kElsewhere));
  stampedes.note_demand(kOwner, BlockId{8});
  EXPECT_TRUE(stampedes.is_likely(kOwner, kElsewhere));
  EXPECT_FALSE(stampedes.is_likely(WorkerId{4}, kElsewhere));
}

TEST(Stampedes, AChildsGuessIsFollowedButConfirmsNothing) {
  Stampedes stampedes;
  stampedes.note_demand(kOwner, kHot);
  stampedes.note_guess(kOwner, kElsewhere);
  EXPECT_TRUE(stampedes.is_likely(kOwner, kElsewhere));
  EXPECT_FALSE(stampedes.was_in_demand(kOwner, kElsewhere));
  EXPECT_FALSE(stampedes.is_likely(kOwner, BlockId{9000}));
}

TEST(Stampedes, ALongRunOfRightGuessesExcusesOnlyAFewWrongOnes) {
  Stampedes stampedes;
  for (uint64_t block = 0; block < 1000; ++block) stampedes.note_demand(kOwner, BlockId{block});
  int wrong_guesses = 0;
  for (; stampedes.is_likely(kOwner, kElsewhere); ++wrong_guesses)
    stampedes.note_lone_request(kOwner);
  EXPECT_EQ(wrong_guesses, 3);
}

}  // namespace
}  // namespace epocharray
