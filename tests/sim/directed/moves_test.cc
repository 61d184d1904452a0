// Extents leave a stalled replica in the middle of an epoch. The audit checks at each commit that
// two machines have every block, and that no disk holds wrong bytes.
#include "sim/directed/script.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;
using Counts = std::map<std::string, uint64_t>;

constexpr uint64_t kExtents = 8;
constexpr int kWriter = 2;
constexpr int kSecondWriter = 3;
/// Machine 1 takes no writes in this stretch of epoch 1.
constexpr Duration kStallsAt = 500ms;
constexpr Duration kStallsUntil = 6s;

/// One step of a worker: at this time in the epoch, it writes these blocks of each extent.
struct Step {
  int rank = kWriter;
  Duration at{};
  Range blocks{0, kExtentBlocks};
  enum { put, put_a_byte, scatter, discard, read } action = put;
};

Task<> take_step(Client& client, Step step, uint64_t extent) {
  const uint64_t begin = extent * kExtentBytes + step.blocks.begin * kBlockBytes;
  const Range bytes{begin, extent * kExtentBytes + step.blocks.end * kBlockBytes};
  const Range byte{begin, begin + 1};
  if (step.action == Step::read) co_return co_await client.read(kArray, bytes);
  if (step.action == Step::scatter) {
    std::vector<uint64_t> indices(1, begin);
    const bool granted = co_await client.scatter(kArray, std::move(indices));
    EXPECT_TRUE(granted);
    co_return;
  }
  Task<bool> writing = step.action == Step::discard
                           ? client.discard(kArray, bytes)
                           : client.put(kArray, step.action == Step::put ? bytes : byte);
  const bool granted = co_await writing;
  EXPECT_TRUE(granted);
}

Task<> take_steps(Client& client, std::vector<Step> steps, uint64_t extents) {
  const Time began = client.loop().now();
  for (const Step& step : steps) {
    if (step.rank != client.rank_info().rank) continue;
    co_await sleep(client.loop(), std::max(Duration(), began + step.at - client.loop().now()));
    for (uint64_t extent = 0; extent < extents; ++extent) co_await take_step(client, step, extent);
  }
}

Task<> create_empty(Client& client) { return create(client, kExtents * kExtentBytes); }

Body body_of(const std::vector<Step>& steps, uint64_t extents = kExtents) {
  return [=](Client& client) { return take_steps(client, steps, extents); };
}

enum class Commit { is_early, waits };

/// `first` makes an array of kExtents.
Counts play(const Body& first, const std::vector<Step>& steps, Commit commit) {
  return with_many_seeds({1, 1, 1, 1}, [&](Scenario scenario) {
    scenario.cache_blocks = scenario.seed % 2 == 0 ? 400 : 64;
    scenario.claim_bytes = scenario.seed % 3 == 0 ? 0 : scenario.claim_bytes;
    scenario.keeps_sick_machines = true;
    Script script(scenario, {first, body_of(steps), read_all, do_nothing});
    script.run_to_epoch(1);
    const Duration began = script.cluster.world.now();
    script.cluster.world.schedule(
        kStallsAt, [&] { script.faults.hold_writes(script.machine(1), kStallsUntil - kStallsAt); });
    script.run_to_epoch(2);
    if (commit == Commit::is_early) {
      EXPECT_LT(script.cluster.world.now() - began, kStallsUntil);
    }
    Counts counts = script.finish();
    EXPECT_EQ(counts["aborts"], 0);
    return counts;
  });
}

TEST(Moves, NewExtentsLeaveAStalledReplica) {
  EXPECT_GT(play(create_empty, {{.at = 1s}}, Commit::is_early)["replicas_abandoned"], 0);
}

TEST(Moves, ASyncThatWaitsLeavesAStalledReplicaSooner) {
  Scenario scenario{.machines = {1, 1, 1, 1}};
  scenario.failure_timeout = 5s;
  scenario.keeps_sick_machines = true;
  // So few blocks that the program does not wait for them before the sync.
  const Body write = body_of({{.at = 1s, .blocks = {0, 1}}});
  Script script(scenario, {create_empty, write, read_all, do_nothing});
  script.run_to_epoch(1);
  const Duration began = script.cluster.world.now();
  script.faults.hold_writes(script.machine(1), 4s);
  script.run_to_epoch(2);
  EXPECT_LT(script.cluster.world.now() - began, 1s + 1800ms);
  EXPECT_GT(script.finish()["replicas_abandoned"], 0);
}

TEST(Moves, RewrittenExtentsLeaveAStalledReplica) {
  EXPECT_GT(play(create_and_fill, {{.at = 1s}}, Commit::waits)["replicas_abandoned"], 0);
}

TEST(Moves, TheTakerGetsTheBlocksThatWereDeliveredBefore) {
  Counts counts =
      play(create_empty, {{.blocks = {0, 16}}, {.at = 1s, .blocks = {16, 32}}}, Commit::is_early);
  EXPECT_GT(counts["blocks_copied_for_moves"], 0);
}

TEST(Moves, CopiesOvertakeNoLaterWriteOrDiscard) {
  const std::vector<Step> steps = {{.blocks = {0, 16}},
                                   {.at = 600ms, .blocks = {0, 2}, .action = Step::discard},
                                   {.at = 600ms, .blocks = {24, 32}},
                                   {.at = 1030ms, .blocks = {1, 12}},
                                   {.blocks = {12, 13}, .action = Step::discard},
                                   {.blocks = {13, 14}, .action = Step::put_a_byte},
                                   {.blocks = {0, 16}, .action = Step::read}};
  EXPECT_GT(play(create_empty, steps, Commit::waits)["blocks_copied_for_moves"], 0);
}

TEST(Moves, AnExtentThatNeedsItsCommittedBytesStays) {
  Counts counts = play(create_and_fill, {{.at = 1s, .blocks = {8, 32}}}, Commit::waits);
  EXPECT_EQ(counts["replicas_abandoned"], 0);
}

TEST(Moves, AnExtentWithPartsOnTheirWayStays) {
  const std::vector<Step> steps = {
      {.blocks = {8, 16}}, {.action = Step::scatter}, {.at = 1s, .blocks = {16, 32}}};
  EXPECT_EQ(play(create_empty, steps, Commit::waits)["replicas_abandoned"], 0);
}

TEST(Moves, AnExtentWithTwoWritersStays) {
  Counts counts =
      play(create_empty,
           {{.blocks = {0, 8}}, {kSecondWriter, 200ms, {8, 16}}, {.at = 1s, .blocks = {16, 32}}},
           Commit::waits);
  EXPECT_EQ(counts["replicas_abandoned"], 0);
}

TEST(Moves, ALaterWriterLearnsOfTheMove) {
  Counts counts = play(create_empty, {{.at = 1s, .blocks = {16, 32}}, {kSecondWriter, 3s, {0, 16}}},
                       Commit::is_early);
  EXPECT_GT(counts["moves_recalled"], 0);
}

/// The abandoned replica's disk is slow, so it is still preparing when the held writes arrive.
TEST(Moves, AReplicaThatIsPreparingRefusesALateWrite) {
  Counts counts = with_many_seeds({1, 1, 1, 1}, [](const Scenario& scenario) {
    const std::vector<Step> steps = {{.at = 100ms}, {0, 2950ms, {0, 1}, Step::read}};
    Script script(scenario, {create_empty, body_of(steps), read_all});
    script.run_to_epoch(1);
    script.faults.hold_writes(script.machine(1), 3s);
    script.cluster.world.schedule(
        2900ms, [&] { script.machine(1).nodes[0]->disk.faults.max_latency = 200ms; });
    return script.finish();
  });
  EXPECT_GT(counts["late_writes_refused"], 0);
  EXPECT_EQ(counts["aborts"], 0);
}

TEST(Moves, AnExtentMovesAtMostTwice) {
  with_many_seeds(std::vector(8, 1), [](const Scenario& scenario) {
    Script script(scenario, {create_empty, body_of({{.at = 100ms}}, 1), read_all});
    script.run_to_epoch(1);
    for (const Machine& machine : script.cluster.machines) script.faults.hold_writes(machine, 5s);
    Counts counts = script.finish();
    EXPECT_EQ(counts["replicas_abandoned"], 2);
    EXPECT_EQ(counts["aborts"], 0);
    return counts;
  });
}

/// The writer has two partners, and the second stalls long after the first was shunned.
TEST(Moves, AnExtentNeverReturnsToAnAbandonedReplica) {
  with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_empty, body_of({{.at = 100ms}}, 1), read_all});
    script.run_to_epoch(1);
    for (const Machine& machine : script.cluster.machines) script.faults.hold_writes(machine, 5s);
    Counts counts = script.finish();
    EXPECT_EQ(counts["replicas_abandoned"], 1);
    return counts;
  });
}

}  // namespace
}  // namespace epocharray::sim
