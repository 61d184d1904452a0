// A machine's workers reading each other's caches and files, while those change, stop or die.
#include <gmock/gmock.h>

#include "sim/directed/script.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

/// Only machine 0 reads, and its workers all read the same blocks at the same time.
Task<> read_all_on_machine_0(Client& client) {
  return client.rank_info().machine == 0 ? read_all(client) : do_nothing(client);
}

Task<> read_and_rewrite(Client& client) {
  co_await read_all(client);
  co_await rewrite(client);
  co_await read_all(client);
}

/// Each worker changes a few bytes of every block, in the frame that its neighbours are copying.
Task<> read_and_write_in_place(Client& client) {
  for (uint64_t begin = 0; begin < kExtentBytes; begin += kBlockBytes) {
    const Range block{begin, begin + kBlockBytes};
    const Range own{begin + 8 * client.rank_info().rank, begin + 8 * client.rank_info().rank + 8};
    co_await client.read(kArray, block);
    co_await client.put(kArray, own);
    co_await client.read(kArray, block);
  }
}

TEST(Sharing, WhatAMachineHoldsTakesNoMessage) {
  for (const bool is_on : {true, false}) {
    auto counts = with_many_seeds({2, 2}, [&](Scenario scenario) {
      scenario.machine_sharing = is_on;
      const Body wait_and_read = [](Client& client) -> Task<> {
        co_await sleep(client.loop(), 50ms);  // Until the neighbour has begun the epoch too.
        co_await read_all(client);
      };
      return Script(scenario, {create_and_fill, rewrite, rewrite, wait_and_read}).finish();
    });
    EXPECT_EQ(counts["neighbour_file_reads"] > 0, is_on);
    EXPECT_EQ(counts["neighbour_copies"] > 0, is_on);
    // A copy or a read may be in vain, and then only the sockets are left.
    EXPECT_EQ(counts["peer_fetches"] <= counts["neighbour_reads_in_vain"], is_on);
  }
}

TEST(Sharing, ARemoteBlockEntersAMachineOnce) {
  with_many_seeds({4, 1, 1, 1}, [](Scenario scenario) {
    scenario.cache_blocks = 600;
    Script script(scenario, {create_and_fill, read_all_on_machine_0});
    auto counts = script.finish();
    // At most the extents of the three other workers are on other machines alone.
    EXPECT_LE(counts["peer_fetches"], 3 * 2 * kExtentBlocks * 11 / 10);
    return counts;
  });
}

TEST(Sharing, FramesAndSlotsChangeUnderThoseWhoReadThem) {
  auto counts = with_many_seeds({3, 3}, [](Scenario scenario) {
    scenario.cache_blocks = kMinCacheBlocks;
    Script script(scenario, {create_and_fill, read_and_write_in_place, read_and_rewrite, read_all});
    script.cluster.shared_tables.longest_copy = 20ms;
    return script.finish();
  });
  EXPECT_GT(counts["neighbour_reads_in_vain"], 0);
}

TEST(Sharing, APausedWorkersFetchesDoNotHoldUpItsNeighbours) {
  auto counts = with_many_seeds({3, 1, 1, 1, 1, 1, 1}, [](Scenario scenario) {
    scenario.failure_timeout = 20s;
    int readers_done = 0;
    const Body read = [&](Client& client) -> Task<> {
      // Machine 0's second and third workers come later, and so find the first one's fetches.
      if (client.rank_info().rank > 0) co_await sleep(client.loop(), 100ms);
      if (client.rank_info().machine != 0) co_return;
      co_await client.prefetch(kArray, whole_array(client), Intent::read);
      co_await read_all(client);
      ++readers_done;
    };
    Script script(scenario, {create_and_fill, read});
    script.run_to_epoch(1);
    script.moments.at(Moment::fetch, 0, [&](Machine& machine) {
      script.faults.pause(std::span(machine.nodes).first(1), 15s);
    });
    script.cluster.world.run_for(10s);
    EXPECT_EQ(readers_done, 2);
    auto one = script.finish();
    EXPECT_THAT(script.errors, IsEmpty());
    return one;
  });
  EXPECT_GT(counts["neighbour_fetches_awaited"], 0);
}

TEST(Sharing, AWorkerDiesWhileItsNeighboursCopyFromIt) {
  auto counts = with_many_seeds({3, 2, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, read_and_rewrite, read_all});
    script.run_to_epoch(1);
    script.cluster.world.run_for(scenario.seed * 3ms);
    script.faults.crash(*script.machine(0).nodes[scenario.seed % 3], 1ms);
    return script.finish();
  });
  EXPECT_GT(counts["neighbour_reads_in_vain"], 0);
}

/// Each item takes its worker `pace(client)`.
Body loop_at(std::function<Duration(const Client&)> pace) {
  return [pace = std::move(pace)](Client& client) -> Task<> {
    co_await client.open_loop(120, nullptr);
    for (;;) {
      const std::optional<uint64_t> item = co_await client.take_item();
      if (!item) co_return;
      co_await sleep(client.loop(), pace(client));
    }
  };
}

TEST(Sharing, WorkStaysOnItsMachineUnlessThatIsSlow) {
  for (const bool is_machine_slow : {false, true}) {
    with_many_seeds({4, 4, 4}, [&](const Scenario& scenario) {
      // Each machine's workers are uneven, but only machine 0 can be slow as a whole.
      const auto pace = [&](const Client& client) -> Duration {
        const Duration own =
            client.rank_info().rank % 4 == client.rank_info().machine ? 300ms : 100ms;
        return is_machine_slow && client.rank_info().machine == 0 ? 3 * own : own;
      };
      auto counts = Script(scenario, {loop_at(pace), do_nothing}).finish();
      EXPECT_GT(counts["steals"], 0);
      EXPECT_EQ(counts["items_from_other_machines"] >= 15, is_machine_slow);
      EXPECT_EQ(counts["items_from_other_machines"] <= 2, !is_machine_slow);
      return counts;
    });
  }
}

/// Each machine has one core, which its items share. That of machine 0 is half as fast.
struct SharedCores {
  Task<> run_loop(Client& client) {
    co_await client.open_loop(96, nullptr);
    const int machine = client.rank_info().machine;
    for (;;) {
      for (bool has_core = !is_cpu_bound; !has_core;) has_core = co_await client.wait_for_core();
      const std::optional<uint64_t> item = co_await client.take_item();
      if (!item) co_return;
      ++running[machine];
      for (int slice = 0; slice < 10; ++slice) {
        co_await sleep(client.loop(), running[machine] * (machine == 0 ? 100ms : 50ms));
      }
      --running[machine];
      ended[machine] = world->now();
    }
  }

  bool is_cpu_bound;
  const World* world = nullptr;  // Each machine has a clock of its own.
  std::array<int, 3> running{};
  std::array<Duration, 3> ended{};
};

TEST(Sharing, CrowdedMachinesOfUnequalSpeedEndTogether) {
  for (const bool is_cpu_bound : {false, true}) {
    with_many_seeds({8, 8, 8}, [&](const Scenario& scenario) {
      SharedCores cores{is_cpu_bound};
      const Body loop = [&](Client& client) { return cores.run_loop(client); };
      Script script(scenario, {loop, do_nothing});
      cores.world = &script.cluster.world;
      auto counts = script.finish();
      const auto [first, last] = std::ranges::minmax(cores.ended);
      EXPECT_EQ(last - first < 5s, is_cpu_bound);
      EXPECT_EQ(counts["waits_for_core"] > 0, is_cpu_bound);
      return counts;
    });
  }
}

// A worker may be waiting for the very neighbour that asks it for the block, as its parent in the
// tree.
TEST(Sharing, AStampedeAmongManyMachinesWaitsForNoTimeout) {
  auto counts = with_many_seeds(std::vector(30, 2), [](Scenario scenario) {
    scenario.failure_timeout = 20s;
    const Body create_small = [](Client& client) -> Task<> {
      co_await create(client, 4 * kBlockBytes);
      if (client.rank_info().rank == 0) co_await client.put(kArray, whole_array(client));
    };
    Script script(scenario, {create_small, read_all, do_nothing});
    script.run_to_epoch(1);
    const Duration began = script.cluster.world.now();
    script.run_to_epoch(2);
    EXPECT_LT(script.cluster.world.now() - began, 500ms);
    return script.finish();
  });
  EXPECT_GT(counts["tree_fetches"], 0);
}

}  // namespace
}  // namespace epocharray::sim
