#include "cluster/health/awaited.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "unit/rpc/large_roster.h"

namespace epocharray::health {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

/// Unless a test says otherwise, all of 400 machines wait in a sync's round.
class AwaitedTest : public testing::Test {
 protected:
  AwaitedTest() {
    for (int machine = 0; machine < roster_.machines(); ++machine) {
      Vitals& vitals = *all_.add_vitals();
      vitals.set_machine(machine);
      vitals.set_workers(1);
      vitals.set_sync_share(1);
      vitals.set_round_share(1);
    }
  }

  Vitals& late(int machine) {
    all_.mutable_vitals(machine)->set_round_share(0);
    return *all_.mutable_vitals(machine);
  }

  void call(int from, int to, Awaited::Part part) {
    OldCall& call = *late(from).mutable_oldest_call();
    call.set_machine(to);
    call.set_part(part);
    call.set_workers(1);
    call.set_seconds(7);
  }

  void weigh_down(int machine, wire::Sickness::Part part) {
    Weight& weight = *decision_.add_weights();
    weight.set_worker(machine + 1);
    weight.set_part(part);
  }

  std::vector<std::string> awaited() {
    list_ = find_awaited(list_, Comparison(all_), roster_, 1s, decision_);
    std::vector<std::string> texts;
    for (const Awaited& each : list_) {
      texts.push_back(fmt::format("{} {}: {:.0f} for {} s", name_of(each.part()), each.worker() - 1,
                                  each.workers(), each.seconds()));
    }
    return texts;
  }

  const Roster roster_ = roster_of_machines(400);
  Part all_;
  Decision decision_;
  AwaitedList list_;
};

TEST_F(AwaitedTest, OneConnectionHoldsUpAll) {
  call(162, 0, Awaited::LINK);
  EXPECT_THAT(awaited(), ElementsAre("link 0: 400 for 7 s"));
  EXPECT_THAT(awaited(), ElementsAre("link 0: 400 for 8 s"));
}

TEST_F(AwaitedTest, ACallerWithASlowLinkIsItselfToBlame) {
  call(162, 0, Awaited::LINK);
  weigh_down(162, wire::Sickness::LINK);
  EXPECT_THAT(awaited(), ElementsAre("link 162: 400 for 7 s"));
}

TEST_F(AwaitedTest, AStarvedProcessorDoesNotPassForADisk) {
  call(162, 7, Awaited::DISK);
  all_.mutable_vitals(7)->set_disk_share(1);
  EXPECT_THAT(awaited(), ElementsAre("disk 7: 400 for 7 s"));
  all_.mutable_vitals(7)->set_lag_s(0.04);
  EXPECT_THAT(awaited(), ElementsAre("processor 7: 400 for 7 s"));
}

TEST_F(AwaitedTest, AWaitIsFollowedToItsEnd) {
  call(162, 7, Awaited::WORKER);
  call(7, 9, Awaited::LINK);
  EXPECT_THAT(awaited(), ElementsAre("link 9: 400 for 7 s"));
}

TEST_F(AwaitedTest, AMachineIsLateForItsOwnDiskItsRepairsOrItsProgram) {
  late(3).set_disk_share(1);
  late(4).set_lacks_copies(true);
  late(5).set_sync_share(0);
  EXPECT_THAT(awaited(), ElementsAre("disk 3: 132 for 1 s", "copies 4: 132 for 1 s",
                                     "program 5: 132 for 1 s"));
}

TEST_F(AwaitedTest, NothingIsAwaitedWhileMostAreAtWork) {
  for (int machine = 0; machine < 300; ++machine) late(machine).set_sync_share(0);
  EXPECT_THAT(awaited(), IsEmpty());
}

TEST_F(AwaitedTest, IfNobodyIsLateItIsTheLedgerOrASlowMachine) {
  weigh_down(9, wire::Sickness::LINK);
  all_.mutable_vitals(9)->set_call_share(1);
  EXPECT_THAT(awaited(), ElementsAre("link 9: 400 for 1 s"));
  all_.mutable_vitals(0)->set_deciding_share(1);
  EXPECT_THAT(awaited(), ElementsAre("ledger 0: 400 for 1 s"));
}

}  // namespace
}  // namespace epocharray::health
