#include "data/stealing/victims.h"

#include <gtest/gtest.h>

#include <set>

#include "unit/rpc/large_roster.h"

namespace epocharray {
namespace {

// A slow worker relies on that: it waits for those that it would ask itself.
TEST(Victims, EachWorkerIsAskedByTheFewThatItAsks) {
  for (const int machines : {3, 16, 400, 4000}) {
    const Roster roster = roster_of_machines(machines);
    std::vector<std::set<WorkerId>> thieves(machines);
    for (const Roster::Member& thief : roster.members()) {
      for (const WorkerId victim : counterparts_of(roster, thief.id))
        thieves[roster.rank_of(victim)].insert(thief.id);
    }
    for (const Roster::Member& victim : roster.members()) {
      const std::vector<WorkerId> asked = counterparts_of(roster, victim.id);
      ASSERT_EQ(thieves[roster.rank_of(victim.id)], std::set(asked.begin(), asked.end()));
      ASSERT_GE(std::ssize(asked), std::min(machines - 1, 15));
      ASSERT_LE(asked.size(), 24);
    }
  }
}

}  // namespace
}  // namespace epocharray
