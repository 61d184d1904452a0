// Placement and health together, as in the run at 3 TB: a round trip of 2 ms, tight quotas, three
// sick machines, brief pauses of others, and a machine lost in each of three steps.
#include "ledger/record/sick_leave.h"
#include "sim/directed/script.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kSteps = 16;
/// Each step adds two copies for each machine. The manifest's room comes on top.
const uint64_t kQuotaBytes = 2 * kSteps * kExtentBytes * 135 / 100;
constexpr uint64_t kManifestBytes = 512 << 10;

Task<> write_step(uint64_t extents, Client& client) {
  const uint64_t step = client.phases_passed();
  const Worker::RankInfo rank_info = client.rank_info();
  if (step == 0) co_await create(client, kSteps * extents * kExtentBytes);
  for (uint64_t index = rank_info.rank; index < extents; index += rank_info.size) {
    const uint64_t begin = (step * extents + index) * kExtentBytes;
    const Range range{begin, begin + kExtentBytes};
    co_await client.put(kArray, range);
  }
}

void play(size_t machines) {
  const Body step = [&](Client& client) -> Task<> {
    co_await sleep(client.loop(), client.name() == "m7/0" && client.phases_passed() > 0 ? 20s : 2s);
    co_await write_step(machines, client);
  };
  std::vector<Body> bodies(kSteps, step);
  bodies.emplace_back(do_nothing);
  Script script(Scenario{.machines = std::vector<int>(machines, 1),
                         .disk_bytes = kQuotaBytes + kManifestBytes,
                         .failure_timeout = 5s,
                         .network_latency = 1ms,
                         .needs_quorums = true},
                std::move(bodies));
  script.run_to_epoch(1);
  script.faults.narrow_link(script.machine(0), 10'000, kForEver);
  script.faults.starve(script.machine(7), 100ms, 0.1, [] { return true; });
  script.machine(13).nodes.front()->disk.faults.max_latency = 300ms;
  Random random(1);
  for (uint64_t epoch = 2; epoch < kSteps && !testing::Test::HasFailure(); ++epoch) {
    script.run_to_epoch(epoch);
    script.faults.pause(script.machine(20 + random.below(machines - 20)).nodes, 500ms);
    if (epoch % 4 == 0) script.faults.destroy(script.machine(epoch));
  }
  // The slow processor is tried again now and then.
  const wire::LedgerRecord& record = script.cluster.oracle.ledger();
  EXPECT_NE(find_sick_leave(record, "m0"), nullptr);
  EXPECT_TRUE(std::ranges::any_of(record.sick_leaves(), [](const wire::SickLeave& leave) {
    return leave.sickness().machine() == "m7";
  }));
  EXPECT_GT(script.finish()["extents_repaired"], 0);
  EXPECT_FALSE(script.was_told(ErrorKind::out_of_disk));
}

// All own equally many extents, but those of the first machine are eight times as large. At the
// end it rewrites a quarter of them, which no placement can turn away.
TEST(LargeCluster, ADiskThatFillsAheadOfEqualOnesKeepsRoom) {
  constexpr uint64_t kMachines = 8, kPhases = 40;
  const auto extent_of = [](uint64_t phase, Client& client, uint64_t bytes) {
    const uint64_t begin = (phase * kMachines + client.rank_info().rank) * kExtentBytes;
    return Range{begin, begin + bytes};
  };
  std::vector<Body> bodies(kPhases, [&](Client& client) -> Task<> {
    if (client.phases_passed() == 0) co_await create(client, kPhases * kMachines * kExtentBytes);
    co_await sleep(client.loop(), 400ms);
    const uint64_t bytes = kExtentBytes / (client.rank_info().rank == 0 ? 1 : 8);
    const Range range = extent_of(client.phases_passed(), client, bytes);
    co_await client.put(kArray, range);
  });
  bodies.emplace_back([&](Client& client) -> Task<> {
    for (uint64_t phase = 0; phase < kPhases / 4 && client.rank_info().rank == 0; ++phase) {
      const Range range = extent_of(phase, client, kExtentBytes);
      co_await client.put(kArray, range);
    }
  });
  bodies.emplace_back(do_nothing);
  Script script({.machines = std::vector<int>(kMachines, 1), .disk_bytes = kPhases * kExtentBytes},
                std::move(bodies));
  script.run_until([&] { return script.cluster.is_finished() || !script.errors.empty(); });
  ASSERT_FALSE(script.was_told(ErrorKind::out_of_disk));
  script.finish();
}

constexpr uint64_t kOwn = 24;

/// Of eight machines, only the first writes, so it owns all extents while it has room. Each phase
/// writes a range of them, all but their last bytes, so that none moves to another owner.
Script with_one_writer(uint64_t quota_extents, std::vector<Range> writes) {
  std::vector<Body> bodies{[](Client& client) { return create(client, 1000 * kExtentBytes); }};
  for (const Range extents : writes) {
    bodies.emplace_back([=](Client& client) -> Task<> {
      for (uint64_t extent = extents.begin; extent < extents.end; ++extent) {
        const Range range{extent * kExtentBytes, (extent + 1) * kExtentBytes - 1};
        if (client.rank_info().rank == 0) co_await client.put(kArray, range);
      }
    });
  }
  bodies.emplace_back(do_nothing);
  return {{.machines = std::vector<int>(8, 1), .disk_bytes = quota_extents * kExtentBytes},
          std::move(bodies)};
}

bool runs_out_of_disk(Script& script) {
  script.run_until(
      [&] { return script.cluster.is_finished() || script.was_told(ErrorKind::out_of_disk); });
  return script.was_told(ErrorKind::out_of_disk);
}

TEST(LargeCluster, ADiskThatFillsWithRewritesGivesUpCopies) {
  Script script = with_one_writer(kOwn * 3 / 2, {{0, kOwn}, {0, kOwn}});
  ASSERT_FALSE(runs_out_of_disk(script));
  EXPECT_GT(script.finish()["extents_repaired"], 0);
}

TEST(LargeCluster, AJobThatFitsNowhereGetsOutOfDiskAfterAFewAttempts) {
  Script script = with_one_writer(kOwn, {{0, 8 * kOwn}});
  EXPECT_TRUE(runs_out_of_disk(script));
  EXPECT_LE(script.cluster.oracle.ledger().generation(), 10);
}

TEST(LargeCluster, Of48MachinesFinishes) { play(48); }

// Too long for the suite. Run it with --gtest_also_run_disabled_tests.
TEST(LargeCluster, DISABLED_Of400MachinesFinishes) { play(400); }

}  // namespace
}  // namespace epocharray::sim
