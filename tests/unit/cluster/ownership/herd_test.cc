// Hundreds of workers place copies at once, all from the same stale figures. No rule may send them
// all to one machine.
#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "base/median.h"
#include "cluster/ownership/placer.h"
#include "sim/world.h"
#include "unit/rpc/large_roster.h"

namespace epocharray {
namespace {

constexpr int kExtentsPerPair = 12;
constexpr int kBucketExtents = 8;

/// The parameter is the number of machines. One in eleven is *odd*: it is emptier or slower.
class Herd : public testing::TestWithParam<int> {
 protected:
  static bool is_odd(WorkerId worker) { return raw(worker) % 11 == 0; }
  WorkerId at(int rank) const { return roster_.members()[(rank + GetParam()) % GetParam()].id; }

  void fill(int odd_extents_per_pair) {
    for (const Roster::Member& owner : roster_.members()) {
      for (const WorkerId partner : roster_.partners(owner.id)) {
        const bool is_light = is_odd(owner.id) || is_odd(partner);
        const uint64_t end = extents_ + (is_light ? odd_extents_per_pair : kExtentsPerPair);
        if (end > extents_) map_.set({ExtentId{extents_}, ExtentId{end}, {owner.id, partner}});
        extents_ = end;
      }
    }
  }

  const Placer::Limits& weigh_odd(Weights::Machine odd) {
    std::vector<Weights::Machine> machines;
    for (const Roster::Member& member : roster_.members())
      machines.push_back(is_odd(member.id) ? odd : Weights::Machine());
    weights_ = Weights(std::move(machines));
    limits_.weights = &weights_;
    return limits_;
  }

  /// Every worker writes some buckets. It has stolen a quarter of them, from the distances at which
  /// thieves ask. Returns what the odd machines get on average, over what the others get.
  double odd_share_of_pass() {
    const Layout layout(map_, roster_, 2);
    std::mt19937 random(1);
    Tally placed;
    for (int rank = 0; rank < GetParam(); ++rank) {
      Placer placer(loop_, layout, at(rank), limits_);
      for (int bucket = 0; bucket < buckets_; ++bucket) {
        const int distance = (1 << random() % 8) * (random() % 2 == 0 ? 1 : -1);
        const WorkerId home = bucket % 4 == 0 ? at(rank + distance) : WorkerId::none;
        for (int part = 0; part < kBucketExtents; ++part) {
          const Placement placement = placer.choose(home, WorkerId::none, ExtentId{extents_++});
          EXPECT_TRUE(layout.is_safe(placement));
          placed.move({}, placement);
        }
      }
    }
    return odd_share([&](WorkerId worker) { return placed.held(worker); });
  }

  /// Also checks that no one machine gets far more than an even share.
  double odd_share(const std::function<int64_t(WorkerId)>& copies_of) const {
    double odd = 0, all = 0, most = 0;
    for (const Roster::Member& member : roster_.members()) {
      const auto copies = static_cast<double>(copies_of(member.id));
      all += copies;
      odd += is_odd(member.id) ? copies : 0;
      most = std::max(most, copies);
    }
    EXPECT_LT(most, most_over_even_ * all / GetParam());
    const int odd_machines = GetParam() / 11;
    return (odd / odd_machines) / ((all - odd) / (GetParam() - odd_machines));
  }

  /// Of the copies that are rebuilt if a quarter of the extents have lost their backups.
  double odd_share_of_repairs() {
    OwnershipMap bereft;
    const WorkerId lost{static_cast<uint16_t>(GetParam() + 1)};
    map_.for_each([&](ExtentId extent, Placement placement) {
      bereft.set(extent, raw(extent) % 4 == 0 ? Placement{placement.owner, lost} : placement);
    });
    Layout layout(bereft, roster_, 2);
    layout.amend(report_);
    return odd_share([&](WorkerId id) { return layout.held(id) - bereft.tally().held(id); });
  }

  sim::World world_{1};
  Loop& loop_ = world_.new_loop();
  const Roster roster_ = roster_of_machines(GetParam());
  OwnershipMap map_;
  uint64_t extents_ = 0;
  Placer::Limits limits_{[] { return uint64_t{1} << 40; }, [] { return false; }};
  wire::BlockReport report_;
  Weights weights_{std::vector<Weights::Machine>()};
  int buckets_ = 8;
  double most_over_even_ = 2.5;  // A pass is only a few stripes for each machine.
};

TEST_P(Herd, MachinesThatHoldLittleGetAnEvenShareOfNewCopies) {
  fill(0);
  EXPECT_NEAR(odd_share_of_pass(), 1, 0.1);
}

TEST_P(Herd, WritersWithoutRoomDoNotAllChooseTheEmptiest) {
  fill(0);
  limits_.disk_is_filling = [] { return true; };
  EXPECT_NEAR(odd_share_of_pass(), 1, 0.1);
}

TEST_P(Herd, MachinesThatHoldLittleRebuildAnEvenShare) {
  fill(0);
  EXPECT_LT(odd_share_of_repairs(), 1.15);
}

TEST_P(Herd, SlowMachinesGetLittleButWhatTheyWriteThemselves) {
  fill(0);
  weigh_odd({.weight = 0.1});
  EXPECT_NEAR(odd_share_of_pass(), 0.45, 0.1);
}

TEST_P(Herd, SlowDisksGetAtMostTheirWeight) {
  fill(kExtentsPerPair);
  weigh_odd({.weight = 0.1, .has_slow_disk = true});
  const double share = odd_share_of_pass();
  EXPECT_GT(share, 0);  // Those few show when a disk is quick again.
  EXPECT_LT(share, 0.1);
}

TEST_P(Herd, MachinesOfMiddlingWeightGetFewerBackupsAndKeepTheirBuckets) {
  fill(kExtentsPerPair);
  weigh_odd({.weight = 0.5, .has_slow_disk = true});
  EXPECT_NEAR(odd_share_of_pass(), 0.75, 0.1);
}

TEST_P(Herd, SlowMachinesTakeTheCopiesOnceTheOtherDisksAreFilling) {
  fill(0);
  weigh_odd({.weight = 0.2, .has_slow_disk = true});
  limits_.is_filling = [](WorkerId worker) { return !is_odd(worker); };
  most_over_even_ = 2 * 11;
  buckets_ = 1;
  EXPECT_GT(odd_share_of_pass(), 100);
}

TEST_P(Herd, AMachineWhoseWeightComesBackDoesNotCatchUp) {
  fill(kExtentsPerPair);
  const Layout layout(map_, roster_, 2);
  Tally placed;
  for (int rank = 0; rank < GetParam(); rank += GetParam() / 400) {
    Placer placer(loop_, layout, at(rank), weigh_odd({.weight = kLeastWeight}));
    for (int extent = 0; extent < 240; ++extent) placer.choose({}, {}, ExtentId{extents_++ << 6});
    weigh_odd({});
    for (int extent = 0; extent < 24; ++extent)
      placed.move({}, {placer.choose({}, {}, ExtentId{extents_++ << 6}).backup});
  }
  most_over_even_ = GetParam() / 100.0;
  EXPECT_NEAR(odd_share([&](WorkerId worker) { return placed.held(worker); }), 1, 0.2);
}

TEST_P(Herd, TheBackupsOfDisksWithALeadDoNotGoToTheEmptiest) {
  fill(0);
  std::vector<Weights::Machine> machines(GetParam());
  for (const Roster::Member& member : roster_.members())
    machines[member.machine].disk_lead = raw(member.id) % 11 > 6 ? 0.1 : 0;
  weights_ = Weights(std::move(machines));
  limits_.weights = &weights_;
  const Layout layout(map_, roster_, 2);
  Tally placed;
  for (int rank = 0; rank < GetParam(); ++rank) {
    Placer placer(loop_, layout, at(rank), limits_);
    for (int extent = 0; extent < 48; ++extent)
      placed.move({}, {placer.choose({}, {}, ExtentId{extents_++ << 6}).backup});
  }
  std::array<double, 11> by_kind{};
  for (const Roster::Member& member : roster_.members())
    by_kind[raw(member.id) % 11] += static_cast<double>(placed.held(member.id));
  EXPECT_NEAR(by_kind[0] / by_kind[3], 1, 0.15);
  EXPECT_LT(by_kind[9] / by_kind[3], 0.1);
}

// Each machine writes at a speed of its own, and some of that for other homes, as a thief does.
// The leads are two rounds old.
TEST_P(Herd, NoDiskEndsATenthAboveTheMeanWhereSomeMachinesWriteMore) {
  const Layout layout(map_, roster_, 2);
  weigh_odd({.weight = 0.4});
  std::deque<Placer> placers;
  for (int rank = 0; rank < GetParam(); ++rank)
    placers.emplace_back(loop_, layout, at(rank), limits_);
  Tally placed;
  std::vector<float> held(GetParam());
  constexpr float kExtentsPerChoice = 8;
  for (int round = 0; round < 50; ++round) {
    std::vector<Weights::Machine> machines;
    const float usual = median(held);
    for (int rank = 0; rank < GetParam(); ++rank) {
      machines.push_back(
          {.weight = weights_[rank].weight, .disk_lead = Placer::lead_of(held[rank], usual)});
      held[rank] = kExtentsPerChoice * static_cast<float>(placed.held(at(rank)));
    }
    weights_ = Weights(std::move(machines));
    for (int rank = 0; rank < GetParam(); ++rank) {
      const int count = is_odd(at(rank)) ? 4 : 5 + static_cast<int>(scramble(rank) % 3);
      for (int choice = 0; choice < count; ++choice) {
        const WorkerId home = choice == 6 ? at(rank + 1 + round) : WorkerId::none;
        placed.move({}, placers[rank].choose(home, home == WorkerId::none ? home : at(rank),
                                             ExtentId{extents_++ << 6}));
      }
    }
  }
  most_over_even_ = 1.1;
  odd_share([&](WorkerId worker) { return placed.held(worker); });
}

TEST_P(Herd, TheReadersOfSlowOwnersSpreadOverTheBackups) {
  fill(kExtentsPerPair);
  for (const auto& [weight, share] : {std::pair{0.1F, 0.02}, {0.375F, 0.5}, {0.5F, 1.0}}) {
    weigh_odd({.weight = weight});
    const auto weight_of = [&](WorkerId id) { return weights_[roster_.member(id).machine].weight; };
    Tally asked;
    map_.for_each([&](ExtentId extent, Placement placement) {
      const auto [owner, backup] = placement;
      const uint64_t reader = scramble(raw(extent)) % GetParam();
      const bool avoids =
          should_read_elsewhere(weight_of(owner), weight_of(backup), scramble(reader) + raw(owner));
      asked.move({}, {avoids ? backup : owner});
    });
    EXPECT_NEAR(odd_share([&](WorkerId worker) { return asked.held(worker); }), share, 0.1);
  }
}

TEST_P(Herd, SlowMachinesRebuildByTheirWeights) {
  fill(kExtentsPerPair);
  for (const Roster::Member& member : roster_.members()) {
    wire::BlockReport::Disk& disk = *report_.add_disks();
    disk.set_worker(raw(member.id));
    disk.set_capacity_bytes(uint64_t{1} << 40);
    disk.set_lacking_weight_percent(is_odd(member.id) ? 90 : 0);
  }
  EXPECT_NEAR(odd_share_of_repairs(), 0.1, 0.05);
}

TEST_P(Herd, WritersThatFleeFromAReplicaSpreadByWeight) {
  fill(0);
  weigh_odd({.weight = 0.5});
  const Layout layout(map_, roster_, 2);
  Tally taken;
  for (int rank = 0; rank < GetParam(); ++rank) {
    Placer placer(loop_, layout, at(rank), limits_);
    for (int extent = 0; extent < 48; ++extent) {
      const Placement moved = placer.replace({at(0), at(rank + (rank == 0 ? 1 : 0))}, at(0),
                                             [](WorkerId) { return false; });
      ASSERT_TRUE(layout.is_safe(moved) && !moved.includes(at(0)));
      taken.move({}, {moved.backup});
    }
  }
  most_over_even_ = 1.6;
  EXPECT_NEAR(odd_share([&](WorkerId worker) { return taken.held(worker); }), 0.5, 0.1);
}

INSTANTIATE_TEST_SUITE_P(, Herd, testing::Values(400, 4000));

}  // namespace
}  // namespace epocharray
