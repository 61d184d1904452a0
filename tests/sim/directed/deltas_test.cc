// Blocks that are saved as deltas are scrubbed, healed and rebuilt as whole ones are.
#include "sim/directed/script.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;

/// Takes 2.5 s, and changes a few bytes of every block.
Task<> touch_every_block(Client& client) {
  co_await sleep(client.loop(), 2500ms);
  if (client.rank_info().rank != 0) co_return;
  std::vector<uint64_t> indices;
  for (uint64_t begin = 0; begin < whole_array(client).end; begin += kBlockBytes / 2) {
    indices.push_back(begin + client.loop().random() % (kBlockBytes / 2));
  }
  co_await client.scatter(kArray, std::move(indices));
}

std::vector<Body> sparse_epochs(size_t count) {
  std::vector<Body> bodies(1 + count, touch_every_block);
  bodies.front() = create_and_fill;
  bodies.insert(bodies.end(), 2, read_all);
  return bodies;
}

// A block that gets a delta in every epoch is not new, and so must not be put off for ever.
TEST(Deltas, DoNotKeepTheScrubberFromTheBlocksBeneathThem) {
  with_many_seeds({1, 1}, [](Scenario scenario) {
    scenario.scrub_bytes_per_s = 4 * kExtentBytes / 16;
    Script script(scenario, sparse_epochs(9));
    script.run_to_epoch(2);
    script.machine(0).has_rot = true;
    Node& node = *script.machine(0).nodes[0];
    const Store& store = node.process->worker()->durable_state().store();
    for (const ExtentId extent : store.held()) {
      node.disk.flip_bit("blocks", store.place_of(block_at(extent, 20)).offset, 0);
    }
    script.run_to_epoch(10);
    EXPECT_TRUE(std::ranges::all_of(
        store.held(), [&](ExtentId extent) { return store.has_corrupt_block(extent); }));
    auto counts = script.finish();
    EXPECT_EQ(counts["healed_blocks"], 4);
    return counts;
  });
}

TEST(Deltas, InPagesThatWereMisplacedAreMendedBeforeTheOtherCopyIsLost) {
  auto counts = with_many_seeds({1, 1, 1}, [](Scenario scenario) {
    scenario.scrub_bytes_per_s = Settings().scrub_bytes_per_s;
    std::vector<Body> bodies = sparse_epochs(6);
    bodies.insert(bodies.end() - 3, computing_for(30s));
    Script script(scenario, bodies);
    script.run_to_epoch(6);
    script.faults.misplace_pages(script.machine(0), 80);
    script.cluster.world.run_for(25s);
    script.faults.destroy(script.machine(1));
    script.faults.cut_power(script.machine(0), 100ms);
    auto job_counts = script.finish();
    EXPECT_FALSE(script.was_told(ErrorKind::data_unavailable));
    return job_counts;
  });
  EXPECT_GT(counts["healed_blocks"], 0);
  EXPECT_GT(counts["deltas_joined"], 0);
}

}  // namespace
}  // namespace epocharray::sim
