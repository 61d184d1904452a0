#include "cluster/health/scales.h"

#include <gtest/gtest.h>

#include <random>

#include "unit/rpc/large_roster.h"

namespace epocharray::health {
namespace {

using namespace std::chrono_literals;

/// The parameter is the number of machines. In each period each writes to a few others, and the
/// times of equal calls spread by a factor of 1.5.
class ScalesTest : public testing::TestWithParam<int> {
 protected:
  static constexpr int kTargets = 5;

  /// A slow link delays the calls from its machine too.
  void play(int periods) {
    for (int period = 0; period < periods; ++period) {
      Part all, delays;
      for (int from = 0; from < GetParam(); ++from) {
        add_delays(delays, calls_from(from), weights_[from], random_());
        Vitals& vitals = *all.add_vitals();
        vitals.set_machine(from);
        vitals.set_network_bytes_per_s(from == popular_ ? 2e6F : 1e6F / float(links_[from]));
        vitals.set_disk_share(disks_[from] > 1 ? 1 : 0.2);
      }
      merge_delays(all, delays);
      list_ = scales_->weigh(all);
      weights_ = by_machine(list_, roster_);
    }
  }

  std::vector<CallTimes::Reading> calls_from(int from) {
    std::vector<CallTimes::Reading> readings;
    for (int target = 0; target < kTargets; ++target) {
      const int to = (from + 1 + int(random_() % (GetParam() - 1))) % GetParam();
      if (!is_called_(from, to)) continue;
      const double slowdown =
          std::max({links_[from], links_[to], disks_[to], to == popular_ ? 8.0 : 1}) *
          luck_(random_);
      readings.push_back({to, CallTimes::Kind::write, 32, Duration(int64_t(slowdown * 1e8))});
    }
    return readings;
  }

  int count_below(float weight) const {
    return int(std::ranges::count_if(weights_, [=](auto one) { return one.weight < weight; }));
  }

  const Roster roster_ = roster_of_machines(GetParam());
  std::optional<Scales> scales_{std::in_place, roster_, WeightList()};
  WeightList list_;
  std::vector<Weights::Machine> weights_ = by_machine(list_, roster_);
  std::vector<double> links_ = std::vector<double>(GetParam(), 1);
  std::vector<double> disks_ = links_;
  std::function<bool(int, int)> is_called_ = [](int, int) { return true; };
  int popular_ = -1;
  std::mt19937_64 random_{1};
  std::lognormal_distribution<double> luck_{0, 0.4};
};

TEST_P(ScalesTest, EqualMachinesKeepTheirWeights) {
  for (int period = 0; period < 10; ++period) {
    play(1);
    EXPECT_EQ(count_below(2 * kSlowWeight), 0);
    EXPECT_LE(list_.size(), GetParam() / 100);
  }
}

TEST_P(ScalesTest, AllSlowMachinesAreFoundAtOnceAndThoseThatTheyWriteToAreNotBlamed) {
  play(2);
  int slow = 0;
  for (int machine = 3; machine < GetParam(); machine += 11, ++slow)
    (machine % 2 == 0 ? disks_ : links_)[machine] = 8;
  play(5);
  EXPECT_EQ(count_below(2 * kSlowWeight), slow);
  for (int machine = 3; machine < GetParam(); machine += 11) {
    EXPECT_LT(weights_[machine].weight, kSlowWeight);
    EXPECT_EQ(weights_[machine].has_slow_disk, machine % 2 == 0);
  }
}

TEST_P(ScalesTest, AWeightOutlastsAViewChangeAndComesBackWithTheSpeed) {
  links_[3] = 8;
  play(5);
  scales_.emplace(roster_, list_);
  is_called_ = [](int, int) { return false; };
  play(1);
  EXPECT_LT(weights_[3].weight, kSlowWeight);
  links_[3] = 1;
  is_called_ = [](int, int) { return true; };
  play(8);
  EXPECT_EQ(weights_[3].weight, 1);
}

TEST_P(ScalesTest, AMachineThatGetsNoCallsIsTriedAgain) {
  links_[3] = 8;
  play(5);
  is_called_ = [](int, int) { return false; };
  play(20);
  EXPECT_LT(weights_[3].weight, kSlowWeight);  // The job was idle.
  is_called_ = [](int, int to) { return to != 3; };
  play(25);
  EXPECT_GT(weights_[3].weight, kSlowWeight);
}

TEST_P(ScalesTest, TheOnlyMachineThatIsStillAwaitedIsComparedWithEarlierPeriods) {
  play(2);
  disks_[3] = 8;
  is_called_ = [](int, int to) { return to == 3; };
  play(5);
  EXPECT_LT(weights_[3].weight, 2 * kSlowWeight);
  EXPECT_GT(weights_[3].weight, kSlowWeight);
}

TEST_P(ScalesTest, AMachineThatIsLateBecauseItCarriesMostIsNotSlow) {
  popular_ = 3;
  play(5);
  EXPECT_EQ(weights_[3].weight, 1);
}

TEST_P(ScalesTest, IfAllAreSlowNoneIs) {
  play(2);
  std::ranges::fill(links_, 8);
  play(3);
  EXPECT_EQ(count_below(2 * kSlowWeight), 0);
}

INSTANTIATE_TEST_SUITE_P(, ScalesTest, testing::Values(16, 400, 4000));

}  // namespace
}  // namespace epocharray::health
