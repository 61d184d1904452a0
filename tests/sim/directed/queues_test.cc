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

TEST(Queues, AWriterKnowsWhetherALinkOrADiskHoldsItUp) {
  for (const Holdup::Part part : {Holdup::Part::link, Holdup::Part::disk}) {
    with_many_seeds({1, 1}, [&](Scenario scenario) {
      scenario.failure_timeout = 5s;
      Script script(scenario, {create_and_fill, change_every_extent, read_all});
      script.run_to_epoch(1);
      bool& is_frozen = script.machine(1).nodes[0]->disk.faults.is_frozen;
      if (part == Holdup::Part::link) script.faults.hold_writes(script.machine(1), 3s);
      if (part == Holdup::Part::disk) {
        script.cluster.world.schedule(50ms, [&] { script.faults.set(is_frozen, true, false, 3s); });
      }
      const Duration until = script.cluster.world.now() + 2500ms;
      script.run_until([&] { return script.cluster.world.now() > until; });
      const GenerationState& writer =
          *script.machine(0).nodes[0]->process->worker()->generation_state();
      const Holdup holdup = writer.longest_holdup().value();
      EXPECT_EQ(writer.roster().machine_name(holdup.peer), "m1");
      EXPECT_EQ(holdup.part, part);
      EXPECT_GT(holdup.time, 2s);
      return script.finish();
    });
  }
}

}  // namespace
}  // namespace epocharray::sim
