#include "cluster/ownership/layout.h"

#include <gtest/gtest.h>

#include "base/malformed.h"
#include "base/run_list.h"
#include "cluster/ownership/placer.h"
#include "sim/world.h"
#include "unit/ledger/record/records.h"

namespace epocharray {
namespace {

constexpr uint64_t kShare = 100;
constexpr uint64_t kWorkers = 8;

/// Four machines of two workers, each of which owns kShare extents.
class LayoutTest : public testing::Test {
 protected:
  LayoutTest() {
    for (uint64_t extent = 0; extent < kWorkers * kShare; ++extent) {
      const WorkerId owner = worker(int(extent / kShare) + 1);
      const std::vector<WorkerId> partners = Roster(record_).partners(owner);
      map_.set(ExtentId{extent}, {owner, partners[extent % partners.size()]});
    }
  }

  const Layout& amended_for(const std::vector<wire::Registration>& members) {
    reassemble(record_, members);
    layout_.emplace(map_, roster_.emplace(record_), 2).amend(block_report_);
    return *layout_;
  }

  wire::BlockReport::Holding& holding_of(int number) {
    wire::BlockReport::Holding& holding = *block_report_.add_holdings();
    holding.set_worker(number);
    return holding;
  }

  static std::string extents(uint64_t begin, uint64_t end) {
    RunWriter runs;
    runs.add({begin, end});
    return runs.finish();
  }

  /// Each extent is on two machines that are here, and one of them has it already.
  void expect_sound(const Layout& layout) const {
    EXPECT_EQ(layout.unavailable(), "");
    map_.for_each([&](ExtentId extent, Placement before) {
      const Placement now = layout.at(extent);
      ASSERT_TRUE(roster_->contains(now.owner) && roster_->contains(now.backup));
      EXPECT_FALSE(roster_->same_machine(now.owner, now.backup));
      EXPECT_TRUE(now.includes(before.owner) || now.includes(before.backup));
    });
  }

  Placer placer_of(int number, bool disk_is_filling = false) {
    return {world_.new_loop(),
            amended_for(registrations_of(4, 2)),
            worker(number),
            {[] { return kWorkers * kShare; }, [=] { return disk_is_filling; }}};
  }

  sim::World world_{1};
  wire::LedgerRecord record_ = running_record(registrations_of(4, 2));
  OwnershipMap map_;
  wire::BlockReport block_report_;
  std::optional<Roster> roster_;
  std::optional<Layout> layout_;
};

TEST_F(LayoutTest, NothingMovesWhileAllAreHere) {
  EXPECT_TRUE(amended_for(registrations_of(4, 2)).amendments().empty());
}

TEST_F(LayoutTest, ALostMachinesCopiesAreSpreadOverAllTheOthers) {
  const Layout& layout = amended_for(registrations_of(3, 2));
  expect_sound(layout);
  for (const Roster::Member& member : roster_->members()) {
    EXPECT_NEAR(layout.held(member.id), 2.0 * kWorkers * kShare / 6, 0.15 * kShare);
  }
  layout.amendments().for_each([&](ExtentId extent, Placement) {
    EXPECT_TRUE(map_.at(extent).includes(worker(7)) || map_.at(extent).includes(worker(8)));
  });
}

TEST_F(LayoutTest, AMachineThatHoldsLessDoesNotRebuildEverything) {
  for (uint64_t extent = 0; extent < 2 * kShare; ++extent) {
    map_.set(ExtentId{kWorkers * kShare + extent},
             {worker(3 + int(extent % 2)), worker(5 + int(extent % 2))});
  }
  const Layout& layout = amended_for(registrations_of(3, 2));
  expect_sound(layout);
  const auto rebuilt = [&](int number) {
    return layout.held(worker(number)) - map_.tally().held(worker(number));
  };
  EXPECT_GT(rebuilt(1), rebuilt(3) / 1.2);
  EXPECT_LT(rebuilt(1), 1.2 * rebuilt(3));
}

TEST_F(LayoutTest, AWorkerThatIsBackWithAnEmptyDiskRefillsIt) {
  holding_of(1).set_missing(extents(0, kWorkers * kShare));
  const Layout& layout = amended_for(registrations_of(4, 2));
  expect_sound(layout);
  EXPECT_TRUE(layout.amendments().empty());
}

TEST_F(LayoutTest, ExactlyTheExtentsWithBothReplicasGoneAreUnavailable) {
  const Layout& layout = amended_for(registrations_of(2, 2));
  ASSERT_NE(layout.unavailable(), "");
  RunReader unavailable(layout.unavailable());
  map_.for_each([&](ExtentId extent, Placement placement) {
    EXPECT_EQ(unavailable.contains(raw(extent)),
              !roster_->contains(placement.owner) && !roster_->contains(placement.backup));
  });
}

TEST_F(LayoutTest, SealedCopiesCountWhereverTheyAre) {
  holding_of(1).set_extra(extents(0, kRunLimit));
  EXPECT_EQ(amended_for(registrations_of(2, 2)).unavailable(), "");
}

TEST_F(LayoutTest, APairThatHasComeToShareAMachineIsParted) {
  auto members = registrations_of(4, 2);
  members[2].mutable_identity()->set_machine("m0");
  expect_sound(amended_for(members));
}

TEST_F(LayoutTest, NothingMovesForNewcomers) {
  EXPECT_TRUE(amended_for(registrations_of(5, 2)).amendments().empty());
}

TEST_F(LayoutTest, AStrangerInTheBlockReportIsMalformed) {
  holding_of(9);
  EXPECT_THROW(amended_for(registrations_of(4, 2)), Malformed);
}

TEST_F(LayoutTest, AWriterOwnsNewExtentsOnlyUpToAboutItsShare) {
  Placer placer = placer_of(1);
  uint64_t owned = kShare;
  for (uint64_t extent = 0; extent < kShare; ++extent) {
    const Placement placement = placer.choose();
    EXPECT_FALSE(roster_->same_machine(placement.owner, placement.backup));
    owned += placement.owner == worker(1) ? 1 : 0;
  }
  EXPECT_NEAR(owned, 1.25 * kShare, 5);
}

TEST_F(LayoutTest, AWorkerAtItsShareMayTakeOverAnotherButNoMore) {
  Placer placer = placer_of(1);
  std::vector<Placement> taken;
  while (placer.may_take_over()) taken.push_back(placer.take_over());
  EXPECT_NEAR(taken.size(), 1.25 * kShare, 5);
  for (size_t index = 0; index < taken.size(); ++index) {
    map_.set(ExtentId{kShare + index}, taken[index]);
  }
  EXPECT_FALSE(placer_of(1).may_take_over());
}

TEST_F(LayoutTest, AWorkerWhoseDiskIsFillingTakesNothing) {
  Placer placer = placer_of(1, true);
  EXPECT_FALSE(placer.may_take_over());
  EXPECT_NE(placer.choose().owner, worker(1));
}

TEST_F(LayoutTest, AWriterKeepsTheBackupOfAnExtentThatItPlacesOnAnotherMachine) {
  EXPECT_EQ(placer_of(1).choose(worker(5)), (Placement{worker(5), worker(1)}));
  for (const auto& [preferred, disk_is_filling] : {std::pair{2, false}, {5, true}}) {
    const Placement placement = placer_of(1, disk_is_filling).choose(worker(preferred));
    EXPECT_EQ(placement.owner, worker(preferred));
    EXPECT_FALSE(roster_->same_machine(placement.owner, placement.backup));
  }
}

TEST_F(LayoutTest, APreferredOwnerGetsOnlyAboutItsShare) {
  Placer placer = placer_of(1);
  uint64_t owned = kShare;
  for (uint64_t extent = 0; extent < kShare; ++extent) {
    owned += placer.choose(worker(5)).owner == worker(5) ? 1 : 0;
  }
  EXPECT_NEAR(owned, 1.25 * kShare, 5);
}

TEST_F(LayoutTest, ABackupGoesToTheReadersMachineUntilThatHasMoreThanItsShare) {
  Placer placer = placer_of(1);
  EXPECT_FALSE(roster_->same_machine(placer.choose(WorkerId::none, worker(2)).backup, worker(1)));
  std::vector<bool> is_near;
  for (uint64_t extent = 0; extent < kShare / 2; ++extent) {
    is_near.push_back(
        roster_->same_machine(placer.choose(WorkerId::none, worker(5)).backup, worker(5)));
  }
  EXPECT_EQ(std::count(is_near.begin(), is_near.begin() + 15, true), 15);
  EXPECT_LT(std::count(is_near.end() - 15, is_near.end(), true), 10);
}

TEST(Placer, ReadersAddOnlyAFewMachinesThatShareDataHoweverManyEpochsPass) {
  constexpr int kMachines = 200;
  const Roster roster(running_record(registrations_of(kMachines, 1)));
  OwnershipMap map;
  const Layout layout(map, roster, 2);
  sim::World world(1);
  std::vector<ExtentId> held;
  // One epoch, which names every machine from `first` on. Returns the workers that got a backup
  // although their machines are not partners of this one.
  const auto name_readers = [&](int first) {
    Placer placer(world.new_loop(), layout, worker(1),
                  {[] { return 1'000'000; }, [] { return false; }, [&] { return held; }});
    std::vector<Placement> chosen;
    for (int number = first; number <= kMachines; ++number) {
      chosen.push_back(placer.choose(WorkerId::none, worker(number)));
    }
    std::set<WorkerId> non_partners;
    for (const Placement placement : chosen) {
      map.set(held.emplace_back(ExtentId{held.size()}), placement);
      if (!roster.partner_machines(0)[roster.member(placement.backup).machine]) {
        non_partners.insert(placement.backup);
      }
    }
    return non_partners;
  };
  const std::set<WorkerId> first = name_readers(2);
  EXPECT_EQ(first.size(), Placer::kMaxExtraMachines);
  EXPECT_EQ(name_readers(2), first);
  EXPECT_TRUE(name_readers(100).empty());
  for (const ExtentId extent : std::exchange(held, {})) map.set(extent, {});
  EXPECT_EQ(name_readers(100).size(), Placer::kMaxExtraMachines);
}

TEST(Placer, PlacingMakesNoMorePairsOfMachinesShareData) {
  constexpr int kMachines = 200;
  const Roster roster(running_record(registrations_of(kMachines, 1)));
  OwnershipMap map;
  const Layout layout(map, roster, 2);
  sim::World world(1);
  Placer placer(world.new_loop(), layout, worker(1),
                {[] { return 1'000'000; }, [] { return false; }});
  const auto backs_up = [&](WorkerId owner, WorkerId backup) {
    return std::ranges::count(roster.partners(owner), backup) > 0;
  };
  int kept = 0;
  for (int number = 2; number <= kMachines; ++number) {
    const auto [owner, backup] = placer.choose(worker(number));
    EXPECT_EQ(owner, worker(number));
    EXPECT_TRUE(backs_up(owner, backup) || backs_up(backup, owner));
    kept += backup == worker(1) ? 1 : 0;
  }
  EXPECT_GT(kept, 0);
  EXPECT_LT(kept, kMachines / 2);
}

TEST(Placer, AWriterThatAsksKeepsTheBackupForEveryOtherMachine) {
  const Roster roster(running_record(registrations_of(200, 2)));
  OwnershipMap map;
  const Layout layout(map, roster, 2);
  sim::World world(1);
  Placer placer(world.new_loop(), layout, worker(1),
                {[] { return 1'000'000; }, [] { return false; }});
  for (const auto& member : roster.members()) {
    const auto [owner, backup] = placer.choose(member.id, worker(1));
    EXPECT_EQ(owner, member.id);
    EXPECT_FALSE(roster.same_machine(owner, backup));
    EXPECT_EQ(backup == worker(1), !roster.same_machine(owner, worker(1)));
  }
}

TEST(Placer, AWorkerThatPlacesExtentsEverywhereWritesToOneWorkerOfEachMachine) {
  constexpr int kMachines = 100, kWorkersEach = 10, kPlace = 3;
  const Roster roster(running_record(registrations_of(kMachines, kWorkersEach)));
  OwnershipMap map;
  const Layout layout(map, roster, 2);
  sim::World world(1);
  Placer placer(world.new_loop(), layout, roster.members_on(0)[kPlace].id,
                {[] { return 1'000'000; }, [] { return false; }});
  int third_machines = 0;
  for (int machine = 1; machine < kMachines; ++machine) {
    const WorkerId backup = placer.choose(roster.members_on(machine)[kPlace].id).backup;
    EXPECT_EQ(roster.place_on_machine(backup), kPlace);
    EXPECT_TRUE(roster.partner_machines(machine)[roster.member(backup).machine]);
    third_machines += roster.member(backup).machine != 0 ? 1 : 0;
  }
  EXPECT_GT(third_machines, 0);
}

TEST(Placer, InALargeStoreNeighboursShareABackupAndPartnersStillShareTheLoad) {
  constexpr uint64_t kExtents = 3600;  // Of each of 400 workers: 3 TB.
  sim::World world(1);
  const Roster roster(running_record(registrations_of(400, 1)));
  const OwnershipMap empty;
  const Layout layout(empty, roster, 2);
  Placer placer(world.new_loop(), layout, worker(1),
                {[] { return 400 * kExtents; }, [] { return false; }});
  OwnershipMap map;
  for (uint64_t step = 0; step < kExtents; ++step) {
    const ExtentId extent{step % 2 * kExtents + step / 2};  // Two threads take turns.
    map.set(extent, placer.choose({}, {}, extent));
  }
  EXPECT_LT(map.encode().size(), 2 * kExtents);
  const std::vector<WorkerId> partners = roster.partners(worker(1));
  for (const WorkerId partner : partners)
    EXPECT_NEAR(map.tally().held(partner), 1.0 * kExtents / partners.size(), 32);
}

}  // namespace
}  // namespace epocharray
