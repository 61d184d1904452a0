#include "rpc/roster.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "base/malformed.h"
#include "unit/ledger/record/records.h"

namespace epocharray {
namespace {

/// Machines, and workers on each.
class RosterShape : public testing::TestWithParam<std::pair<int, int>> {
 protected:
  const Roster roster_{running_record(registrations_of(GetParam().first, GetParam().second))};
};

TEST_P(RosterShape, TheTreeIsShallowAndNarrowAndCrossesEachMachinesEdgeOnce) {
  int links_between_machines = 0;
  for (const Roster::Member& member : roster_.members()) {
    const std::optional<WorkerId> parent = roster_.parent(member.id);
    ASSERT_EQ(parent.has_value(), roster_.rank_of(member.id) > 0);
    EXPECT_LE(roster_.children(member.id).size() + (parent ? 1 : 0), 32U);
    if (parent && !roster_.same_machine(*parent, member.id)) ++links_between_machines;
    int depth = 0;
    for (auto above = parent; above; above = roster_.parent(*above)) ASSERT_LE(++depth, 4);
  }
  EXPECT_EQ(links_between_machines, roster_.machines() - 1);
}

TEST_P(RosterShape, PartnersAreFewAndElsewhereAndEvenlyChosen) {
  std::map<WorkerId, size_t> chosen;
  const size_t elsewhere = roster_.size() - GetParam().second;
  for (const Roster::Member& member : roster_.members()) {
    const std::vector<WorkerId> partners = roster_.partners(member.id);
    EXPECT_EQ(std::set(partners.begin(), partners.end()).size(), partners.size());
    EXPECT_GE(partners.size(), std::min<size_t>(16, elsewhere));
    EXPECT_LE(partners.size(), 32U);
    for (const WorkerId partner : partners) {
      EXPECT_FALSE(roster_.same_machine(partner, member.id));
      ++chosen[partner];
    }
  }
  for (const auto& [partner, times] : chosen) EXPECT_LE(times, 32U);
}

TEST(Roster, TheTreeOf400MachinesHasTwoLevelsUnlessTheyHaveManyWorkers) {
  for (const int workers : {1, 10, 16}) {
    const Roster roster(running_record(registrations_of(400, workers)));
    const WorkerId above_last = roster.parent(roster.members_on(399).front().id).value();
    EXPECT_EQ(roster.parent(above_last) == roster.members().front().id, workers <= 10);
    EXPECT_LT(roster.children(above_last).size(), 32U);
  }
}

INSTANTIATE_TEST_SUITE_P(, RosterShape,
                         testing::Values(std::pair(1, 1), std::pair(1, 40), std::pair(2, 1),
                                         std::pair(4, 4), std::pair(2, 500), std::pair(40, 25),
                                         std::pair(100, 10), std::pair(400, 1)));

/// Machines of two workers, with a letter for the rack of each.
Roster in_racks(const std::string& racks) {
  std::vector<wire::Registration> all = registrations_of(int(racks.size()), 2);
  for (size_t index = 0; index < all.size(); ++index) {
    all[index].mutable_identity()->set_rack({racks[index / 2]});
  }
  return Roster(running_record(all));
}

TEST(Roster, BackupsGoToOtherRacksAsEvenlyAsTheirSizesAllow) {
  const std::pair<std::string, double> fullest_disks[] = {
      {"abcabcabcabc", 1},
      {"aaaaaabbbbcc", 1},
      {"aaaaabbbbccc", 1.11},
      {"aaaaaaaabbcc", 1.5},
      {std::string(40, 'a') + std::string(40, 'b') + std::string(40, 'c'), 1}};
  for (const auto& [racks, fullest] : fullest_disks) {
    const Roster roster = in_racks(racks);
    std::map<WorkerId, double> backups;
    for (const Roster::Member& owner : roster.members()) {
      const std::vector<WorkerId> partners = roster.partners(owner.id);
      for (const WorkerId partner : partners) {
        EXPECT_NE(racks[owner.machine], racks[roster.member(partner).machine]);
        backups[partner] += 1.0 / double(partners.size());
      }
    }
    for (const auto& [worker, share] : backups) EXPECT_LE((1 + share) / 2, fullest + 0.01) << racks;
  }
}

TEST(Roster, AMachineAsksTwoOtherRacksFirst) {
  const Roster roster = in_racks("aaabbc");
  EXPECT_EQ(roster.machines_to_ask(0), (std::vector{3, 5, 4, 1, 2}));
  EXPECT_EQ(roster.machines_to_ask(1), (std::vector{4, 5, 3, 2, 0}));
  EXPECT_EQ(in_racks("aaaa").machines_to_ask(2), (std::vector{3, 0, 1}));
}

}  // namespace
}  // namespace epocharray
