// Connections that stall or crawl are replaced, and their calls take effect once.
#include "sim/directed/script.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;

/// Slows what a machine sends on its present connections of one class, in either role.
void slow_down(Machine& machine, TrafficClass traffic_class, uint64_t bytes_per_s, Duration pause) {
  machine.nodes[0]->process->network.slow_down(
      [&](const SimSocket& socket) { return socket.traffic_class() == traffic_class; }, bytes_per_s,
      pause);
}

/// Without new connections, a block would take 4 s, and a round 100 s.
TEST(Resends, NoKindOfCallWaitsForACrawlingConnection) {
  for (const TrafficClass traffic_class :
       {TrafficClass::control, TrafficClass::read, TrafficClass::write}) {
    with_many_seeds({1, 1, 1, 1}, [&](const Scenario& scenario) {
      Script script(scenario, {create_and_fill, read_all, rewrite, read_all, do_nothing});
      script.run_to_epoch(2);
      // If only one machine's replies crawled, hedged reads would avoid them.
      const uint64_t bytes_per_s = traffic_class == TrafficClass::control ? 1 : 1000;
      for (Machine& machine : script.cluster.machines) {
        slow_down(machine, traffic_class, bytes_per_s, {});
      }
      const Duration began = script.cluster.world.now();
      script.run_to_epoch(4);
      EXPECT_LT(script.cluster.world.now() - began, 3s);
      auto counts = script.finish();
      EXPECT_GT(counts["calls_resent"], 0);
      EXPECT_EQ(counts["aborts"], 0);
      return counts;
    });
  }
}

/// Worker 1 writes its extents twice, while the others keep the epoch open.
Task<> write_twice(Client& client) {
  co_await sleep(client.loop(), client.rank_info().rank == 1 ? 100ms : 4s);
  if (client.rank_info().rank != 1) co_return;
  co_await rewrite(client);
  co_await sleep(client.loop(), 1s);
  co_await rewrite(client);
}

TEST(Resends, ADelayedWriteNeverLandsOnANewerOne) {
  auto counts = with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, write_twice, read_all});
    script.run_to_epoch(1);
    slow_down(script.machine(1), TrafficClass::write, 1'000'000, 3s);
    return script.finish();
  });
  EXPECT_GT(counts["repeats_dropped"], 0);
  EXPECT_EQ(counts["aborts"], 0);
}

Task<> add_to_every_extent(Client& client) {
  co_await sleep(client.loop(), 100ms);
  const bool has_begun = co_await client.accumulate(kArray, Reduce::sum);
  EXPECT_TRUE(has_begun);
  std::vector<uint64_t> indices;
  for (uint64_t index = 0; index < whole_array(client).end; index += kExtentBytes) {
    indices.push_back(index);
  }
  co_await client.add(kArray, Reduce::sum, indices);
}

/// The updates arrive at machine 1, but its replies stall.
TEST(Resends, NoAccumulationCountsTwice) {
  auto counts = with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, add_to_every_extent, read_all});
    script.run_to_epoch(1);
    slow_down(script.machine(1), TrafficClass::write, 1'000'000, 3s);
    return script.finish();
  });
  EXPECT_GT(counts["repeats_dropped"], 0);
  EXPECT_EQ(counts["aborts"], 0);
}

TEST(Resends, SoundConnectionsStay) {
  auto counts = with_many_seeds({2, 1, 1, 1}, [](const Scenario& scenario) {
    return Script(scenario, {create_and_fill, computing_for(3s), rewrite, read_all}).finish();
  });
  EXPECT_EQ(counts["connections_replaced"], 0);
}

}  // namespace
}  // namespace epocharray::sim
