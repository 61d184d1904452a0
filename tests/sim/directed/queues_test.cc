// A replica that takes no writes delays only the blocks that must reach it.
#include "sim/directed/script.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kMachines = 8;
constexpr uint64_t kBlocksPerExtent = 4;

/// Such extents need their committed bytes, and so can't go to other replicas.
Task<> change_every_extent(Client& client) {
  if (client.rank_info().rank != 0) co_return;
  co_await sleep(client.loop(), 100ms);
  for (uint64_t begin = 0; begin < whole_array(client).end; begin += kExtentBytes) {
    const Range blocks{begin, begin + kBlocksPerExtent * kBlockBytes};
    const bool granted = co_await client.put(kArray, blocks);
    EXPECT_TRUE(granted);
  }
}

TEST(Queues, BlocksPassThoseThatWaitForAStalledReplica) {
  with_many_seeds(std::vector(kMachines, 1), [](Scenario scenario) {
    scenario.cache_blocks = 256;
    Script script(scenario, {create_and_fill, change_every_extent, read_all});
    script.run_to_epoch(1);
    const Counters& counters = script.machine(0).nodes[0]->process->context.counters;
    const uint64_t flushed_before = counters[Counter::blocks_flushed];
    script.faults.hold_writes(script.machine(1), 3s);
    const Duration until = script.cluster.world.now() + 2s;
    script.run_until([&] { return script.cluster.world.now() > until; });
    // Machine 1 has the second extent, and at most seven more of the sixteen.
    EXPECT_GE(counters[Counter::blocks_flushed] - flushed_before, 8 * kBlocksPerExtent);
    auto counts = script.finish();
    EXPECT_GT(counts["blocks_held_back"], 0);
    EXPECT_EQ(counts["aborts"], 0);
    return counts;
  });
}

}  // namespace
}  // namespace epocharray::sim
