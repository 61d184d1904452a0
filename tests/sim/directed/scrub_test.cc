// Damage that no program reads is found and mended in the background.
#include "sim/directed/script.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;

/// Two passes of the scrubber over a small store.
constexpr Duration kLongEnough = 25s;

/// Damages one machine's disk while the job computes. Much later a second machine is lost for good
/// and the first one restarts, so that it has only what its disk says. Then everything is read.
std::map<std::string, uint64_t> lose_the_other_copy_after(
    Scenario scenario, const std::function<void(Script&)>& damage) {
  scenario.scrub_bytes_per_s = Settings().scrub_bytes_per_s;
  Script script(scenario, {create_and_fill, computing_for(kLongEnough + 5s), read_all, read_all});
  script.run_to_epoch(1);
  script.cluster.world.run_for(1s);
  damage(script);
  script.cluster.world.run_for(kLongEnough);
  script.faults.destroy(script.machine(1));
  script.faults.cut_power(script.machine(0), 100ms);
  auto counts = script.finish();
  EXPECT_FALSE(script.was_told(ErrorKind::data_unavailable));
  return counts;
}

TEST(Scrubbing, MendsBlocksBeforeTheOtherCopyIsLost) {
  auto counts = with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    return lose_the_other_copy_after(
        scenario, [](Script& script) { script.faults.rot_blocks(script.machine(0), 50); });
  });
  EXPECT_GT(counts["healed_blocks"], 0);
}

TEST(Scrubbing, MendsAManifestBeforeTheOtherCopyIsLost) {
  auto counts = with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    return lose_the_other_copy_after(
        scenario, [](Script& script) { script.faults.rot_manifest(*script.machine(0).nodes[0]); });
  });
  EXPECT_GT(counts["corrupt_manifests"], 0);
}

// Each sync cancels the scrubber, which must go on from where it was.
TEST(Scrubbing, GetsThroughAPassInShortEpochs) {
  with_many_seeds({1, 1}, [](Scenario scenario) {
    scenario.scrub_bytes_per_s = 200 * kBlockBytes;
    std::vector<Body> bodies(120, computing_for(20ms));
    bodies.front() = create_and_fill;
    Script script(scenario, bodies);
    script.run_to_epoch(1);
    script.faults.rot_blocks(script.machine(0), 20);
    auto counts = script.finish();
    EXPECT_EQ(counts["scrub_passes"], 2);
    EXPECT_GE(counts["healed_blocks"], 12);  // Some of the 20 hit one block, or its padding.
    return counts;
  });
}

/// Each of two machines has all four extents, so a pass takes 16 s for the blocks at this rate, and
/// about 2 s for the manifest. It begins after 1 s.
const uint64_t kSlowRate = 4 * kExtentBytes / 16;

/// A job of 20 s, which writes its array and then runs `body` again and again.
std::vector<Body> again_and_again(const Body& body) {
  const Body wait_and_write = [body](Client& client) -> Task<> {
    co_await sleep(client.loop(), 2500ms);
    co_await body(client);
  };
  std::vector<Body> bodies(9, wait_and_write);
  bodies.front() = create_and_fill;
  bodies.push_back(do_nothing);
  return bodies;
}

/// Writes the first half of every extent.
Task<> rewrite_halves(Client& client) {
  if (client.rank_info().rank != 0) co_return;
  for (uint64_t begin = 0; begin < whole_array(client).end; begin += kExtentBytes) {
    const Range half{begin, begin + kExtentBytes / 2};
    co_await client.put(kArray, half);
  }
}

/// Damages the block at this position of every extent, on the first machine.
void rot(Script& script, uint32_t position) {
  script.machine(0).has_rot = true;
  Node& node = *script.machine(0).nodes[0];
  const Store& store = node.process->worker()->durable_state().store();
  for (const ExtentId extent : store.held()) {
    node.disk.flip_bit("blocks", store.place_of(block_at(extent, position)).offset, 0);
  }
}

TEST(Scrubbing, ReadsOnlyASampleOfBlocksThatAreRewrittenForEver) {
  with_many_seeds({1, 1}, [](Scenario scenario) {
    scenario.scrub_bytes_per_s = kSlowRate;
    Script script(scenario, again_and_again(rewrite));
    auto counts = script.finish();
    EXPECT_LT(counts["scrubbed_bytes"], 2 * 20 * kSlowRate / 4);
    return counts;
  });
}

TEST(Scrubbing, NoticesADiskThatSpoilsAllItsWritesThoughEachIsSoonReplaced) {
  with_many_seeds({1, 1}, [](Scenario scenario) {
    scenario.scrub_bytes_per_s = kSlowRate;
    Script script(scenario, again_and_again(rewrite));
    for (uint64_t epoch = 1; epoch < 8; ++epoch) {
      script.run_to_epoch(epoch);
      script.cluster.world.run_for(500ms);
      for (uint32_t position = 0; position < kExtentBlocks; ++position) rot(script, position);
    }
    auto counts = script.finish();
    EXPECT_GT(counts["healed_blocks"], 4 * kExtentBlocks);
    return counts;
  });
}

// The pass comes to some of them while they are new, and the next pass would be too late.
TEST(Scrubbing, ReadsWithinAPassTheBlocksThatAreNeverRewritten) {
  for (const Body& body : {Body(do_nothing), Body(rewrite_halves)}) {
    with_many_seeds({1, 1}, [&](Scenario scenario) {
      scenario.scrub_bytes_per_s = kSlowRate;
      Script script(scenario, again_and_again(body));
      script.run_to_epoch(1);
      script.cluster.world.run_for(500ms);
      rot(script, kExtentBlocks / 2);
      auto counts = script.finish();
      EXPECT_EQ(counts["healed_blocks"], 4);
      return counts;
    });
  }
}

// The blocks are new at first. So the job lasts until the reads that were postponed are made up
// for.
TEST(Scrubbing, KeepsToItsRateForEachMachine) {
  with_many_seeds({3, 3}, [](Scenario scenario) {
    scenario.scrub_bytes_per_s = 15 * kBlockBytes;
    Script script(scenario, {create_and_fill, computing_for(20s), do_nothing});
    auto counts = script.finish();
    const double bytes_in_that_time = 2 * 20.0 * double(scenario.scrub_bytes_per_s);
    EXPECT_GT(counts["scrubbed_bytes"], 0.9 * bytes_in_that_time);
    EXPECT_LT(counts["scrubbed_bytes"], 1.05 * bytes_in_that_time);
    EXPECT_EQ(counts["corrupt_blocks"] + counts["corrupt_manifests"], 0);
    return counts;
  });
}

}  // namespace
}  // namespace epocharray::sim
