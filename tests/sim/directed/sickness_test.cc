// Machines that answer, but are far slower than the others.
#include <gmock/gmock.h>

#include "ledger/record/sick_leave.h"
#include "sim/directed/script.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

constexpr uint64_t kNarrowBytesPerS = 50'000;

/// A job that rewrites its array again and again. A phase computes for two
/// seconds, and longer on a slow processor.
class Sickness : public testing::TestWithParam<uint64_t> {
 protected:
  void start(std::vector<int> machines, size_t phases) {
    std::vector<Body> bodies(phases, [this](Client& client) { return step(client); });
    bodies.front() = create_and_fill;
    bodies.back() = read_all;
    script_.emplace(Scenario{.seed = GetParam(),
                             .machines = std::move(machines),
                             .failure_timeout = 5s,
                             .needs_quorums = true},
                    std::move(bodies));
    script_->run_to_epoch(2);
  }

  Task<> step(Client& client) {
    if (client.rank_info().machines < machines_for_room_) {
      full_in_.insert(client.rank_info().stamp.generation);
      throw OutOfDisk("too few machines");
    }
    const auto node = std::ranges::find(script_->cluster.nodes, client.name(), &Node::name);
    const bool takes_long = &node->machine == overworked_ || starved_.contains(&node->machine);
    co_await sleep(client.loop(), takes_long ? 20s : 2s);
    co_await rewrite(client);
  }

  void starve(Machine& machine) {
    starved_.insert(&machine);
    script_->faults.starve(machine, 100ms, 0.1, [&] { return starved_.contains(&machine); });
  }

  /// It is the root's in some runs.
  Machine& victim() { return script_->machine(GetParam() % 3); }
  static std::string name_of(const Machine& machine) {
    return "m" + std::to_string(static_cast<int>(machine.id));
  }
  const wire::LedgerRecord& record() { return script_->cluster.oracle.ledger(); }
  bool is_member(const Machine& machine) {
    return find_member(record(), machine.nodes.front()->name) != nullptr;
  }

  void expect_taken_out(wire::Sickness::Part part, Duration limit = 20s) {
    script_->cluster.world.run_until([&] { return !is_member(victim()); }, limit);
    EXPECT_FALSE(is_member(victim()));
    const wire::SickLeave* leave = find_sick_leave(record(), name_of(victim()));
    ASSERT_NE(leave, nullptr);
    EXPECT_EQ(leave->sickness().part(), part);
  }

  void expect_return_only_after(const std::function<void()>& cure) {
    const uint64_t epoch = record().commit_epoch();
    script_->cluster.world.run_until([&] { return is_member(victim()); }, 55s);
    EXPECT_FALSE(is_member(victim()));
    EXPECT_GE(record().commit_epoch() - epoch, 22) << "the job lacks its pace";
    cure();
    script_->cluster.world.run_until([&] { return is_member(victim()); }, 15s);
    EXPECT_TRUE(is_member(victim()));
    auto counts = script_->finish();
    EXPECT_EQ(record().sick_leaves(0).times(), 1);
    EXPECT_EQ(counts["generations_blocked"], 0);
  }

  std::optional<Script> script_;
  const Machine* overworked_ = nullptr;
  std::set<const Machine*> starved_;
  int machines_for_room_ = 0;
  std::set<Generation> full_in_;
};

constexpr size_t kPhasesToReturn = 45;

TEST_P(Sickness, AMachineThatLosesPacketsIsOutUntilThatEnds) {
  start({1, 1, 2, 1, 1}, kPhasesToReturn);
  script_->faults.lose_packets(victim(), 20, kForEver);
  expect_taken_out(wire::Sickness::LINK);
  expect_return_only_after([&] { script_->faults.lose_packets(victim(), 0, kForEver); });
}

TEST_P(Sickness, OneOfThreeMachinesWithANarrowLinkIsOutThoughNothingCommits) {
  start({1, 1, 1}, kPhasesToReturn);
  script_->faults.narrow_link(victim(), kNarrowBytesPerS, kForEver);
  expect_taken_out(wire::Sickness::LINK);
  EXPECT_EQ(record().commit_epoch(), 2);
  expect_return_only_after([&] { script_->faults.narrow_link(victim(), 0, kForEver); });
}

TEST_P(Sickness, ALinkThatIsStillNarrowGetsNoTrial) {
  start({1, 1, 1}, kPhasesToReturn);
  script_->faults.narrow_link(victim(), kNarrowBytesPerS, kForEver);
  expect_taken_out(wire::Sickness::LINK);
  script_->faults.narrow_link(victim(), 4'000'000, kForEver);
  expect_return_only_after([&] { script_->faults.narrow_link(victim(), 0, kForEver); });
}

TEST_P(Sickness, AMachineThatFailsItsTrialStaysOutForTwiceAsLong) {
  start({1, 1, 1}, 2 * kPhasesToReturn);
  starve(victim());
  expect_taken_out(wire::Sickness::PROCESSOR);
  script_->run_until([&] { return is_member(victim()); });
  expect_taken_out(wire::Sickness::PROCESSOR);
  script_->cluster.world.run_until([&] { return is_member(victim()); }, 115s);
  EXPECT_FALSE(is_member(victim()));
  script_->finish();
}

TEST_P(Sickness, AMachineWithASlowDiskIsOutUntilThatEnds) {
  start({1, 1, 2, 1, 1}, kPhasesToReturn);
  victim().nodes.back()->disk.faults.max_latency = 300ms;
  expect_taken_out(wire::Sickness::DISK);
  expect_return_only_after([&] { victim().nodes.back()->disk.faults = {}; });
}

TEST_P(Sickness, AMachineWithASlowProcessorIsOutUntilThatEnds) {
  start({1, 1, 2, 1, 1}, kPhasesToReturn);
  starve(victim());
  expect_taken_out(wire::Sickness::PROCESSOR);
  expect_return_only_after([&] { starved_.clear(); });
}

TEST_P(Sickness, AMachineWithMoreWorkAndHalfTheSpeedStays) {
  start({1, 1, 2, 1, 1}, 10);
  overworked_ = &victim();
  script_->faults.starve(victim(), 10ms, 0.5, [] { return true; });
  auto counts = script_->finish();
  EXPECT_EQ(counts["machines_found_slow"], 0);
  EXPECT_THAT(script_->errors, IsEmpty());
}

TEST_P(Sickness, IfAllAreSlowNoneIs) {
  start({1, 1, 2, 1, 1}, 10);
  for (Machine& machine : script_->cluster.machines) {
    script_->faults.narrow_link(machine, 10 * kNarrowBytesPerS, kForEver);
    for (Node* node : machine.nodes) node->disk.faults.max_latency = 100ms;
  }
  EXPECT_EQ(script_->finish()["machines_found_slow"], 0);
  EXPECT_THAT(script_->errors, IsEmpty());
}

TEST_P(Sickness, OfTwoAmongFiveOnlyOneIsOutAtATime) {
  start({1, 1, 1, 1, 1}, 12);
  starve(victim());
  expect_taken_out(wire::Sickness::PROCESSOR);
  starve(script_->machine(3));
  script_->run_until([&] { return record().members_size() < 4; });
  EXPECT_EQ(record().state(), wire::LedgerRecord::ENDED);
  for (const wire::SickLeave& leave : record().sick_leaves())
    EXPECT_THAT(leave.sickness().machine(), testing::AnyOf(name_of(victim()), "m3"));
  EXPECT_GE(script_->finish()["machines_found_slow"], 2);  // Each root counts.
}

TEST_P(Sickness, AMachineStaysWhileOthersAreRebuiltFromItsCopies) {
  start({1, 1, 1, 3, 1}, 6);
  script_->faults.narrow_link(victim(), kNarrowBytesPerS / 2, 60s);
  script_->faults.destroy(script_->machine(3));
  auto counts = script_->finish();
  EXPECT_GT(counts["machines_found_slow"], 0);
  EXPECT_EQ(counts["generations_blocked"], 0);
}

TEST_P(Sickness, AMachineStaysIfAnotherIsLostAsItGoes) {
  start({1, 1, 1, 3, 1}, 6);
  script_->faults.narrow_link(victim(), kNarrowBytesPerS, 15s);
  script_->moments.at(Moment::view_change_start, 0,
                      [&](Machine&) { script_->faults.destroy(script_->machine(3)); });
  auto counts = script_->finish();
  EXPECT_GT(counts["slow_machines_removed"], 0);
  EXPECT_EQ(counts["generations_blocked"], 0);
}

TEST_P(Sickness, AMachineThatIsOutIsTakenBackIfOnlyOneOtherIsLeft) {
  start({1, 1, 1}, 12);
  starve(victim());
  expect_taken_out(wire::Sickness::PROCESSOR);
  script_->run_to_epoch(record().commit_epoch() + 1);
  script_->faults.destroy(script_->machine((GetParam() + 1) % 3));
  script_->run_until([&] { return is_member(victim()); });
  script_->finish();
}

TEST_P(Sickness, TheAttemptAfterAFullDiskHasTheMachineThatWasOut) {
  start({1, 1, 1, 1}, 14);
  starve(victim());
  expect_taken_out(wire::Sickness::PROCESSOR);
  script_->run_to_epoch(record().commit_epoch() + 1);
  machines_for_room_ = 4;
  script_->finish();
  EXPECT_TRUE(record().sick_leaves(0).is_needed());
  EXPECT_EQ(full_in_.size(), 1);
}

// In the end the copies fill two thirds of three disks, and would overflow two.
TEST(SicknessAndGrowth, AMachineIsTakenBackWhileTheOthersStillHaveRoom) {
  constexpr uint64_t kPhases = 30;
  const uint64_t growth_bytes = 2 * kExtentBytes;
  const Body append = [&](Client& client) -> Task<> {
    const uint64_t phase = client.phases_passed();
    if (phase == 0) co_await create(client, kPhases * growth_bytes);
    co_await sleep(client.loop(), client.name() == "m2/0" && phase >= 2 ? 20s : 2s);
    const Range range{phase * growth_bytes, (phase + 1) * growth_bytes};
    if (std::cmp_equal(client.rank_info().rank, phase % client.rank_info().size))
      co_await client.put(kArray, range);
  };
  Script script(Scenario{.machines = {1, 1, 1},
                         .disk_bytes = kPhases * growth_bytes,
                         .failure_timeout = 5s,
                         .needs_quorums = true},
                std::vector<Body>(kPhases, append));
  script.run_to_epoch(2);
  script.faults.starve(script.machine(2), 100ms, 0.1, [] { return true; });
  script.run_to_epoch(kPhases / 2);
  EXPECT_NE(find_sick_leave(script.cluster.oracle.ledger(), "m2"), nullptr);
  script.run_until(
      [&] { return script.cluster.is_finished() || script.was_told(ErrorKind::out_of_disk); });
  ASSERT_FALSE(script.was_told(ErrorKind::out_of_disk));
  script.finish();
}

TEST_P(Sickness, TheLogSaysForWhomASyncHasWaitedLong) {
  const Body one_is_late = [](Client& client) -> Task<> {
    co_await sleep(client.loop(), client.name() == "m1/0" ? 40s : 0s);
  };
  testing::internal::CaptureStdout();
  Script(Scenario{.seed = GetParam(), .machines = {1, 2, 1}, .verbose = true},
         {create_and_fill, one_is_late, read_all})
      .finish();
  EXPECT_THAT(testing::internal::GetCapturedStdout(),
              testing::HasSubstr("a sync has waited 32 s or more for the program on m1\n"));
}

INSTANTIATE_TEST_SUITE_P(, Sickness, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace epocharray::sim
