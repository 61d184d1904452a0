// What a recovery keeps, and how long it takes in simulated time.
#include <gmock/gmock.h>

#include "sim/directed/script.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kRoomForAll = 600;  // Blocks of cache.

uint64_t count_at(const Node& node, Counter counter) {
  return node.process->context.counters[counter];
}

Task<> read_all_and_linger(Client& client) {
  co_await read_all(client);
  co_await sleep(client.loop(), 2s);
}

TEST(Recovery, CachesAndIdleConnectionsSurviveAnAbortAndAJoin) {
  for (const bool is_join : {false, true}) {
    with_many_seeds({1, 1, 1, 1}, [&](Scenario scenario) {
      scenario.cache_blocks = kRoomForAll;
      Script script(scenario,
                    {create_and_fill, read_all_and_linger, read_all_and_linger, read_all});
      script.run_to_epoch(1);
      script.cluster.world.run_for(1s);
      Node& node = *script.machine(1).nodes[0];
      const uint64_t loads = count_at(node, Counter::loads);
      const uint64_t connections = script.cluster.fabric.connections_made;
      is_join ? script.faults.add_machine(1) : script.faults.abort_from_program(node);
      script.run_to_epoch(3);
      EXPECT_EQ(count_at(node, Counter::generations_joined), 2);
      EXPECT_EQ(count_at(node, Counter::loads), loads);
      // At most the sync tree's three links are made again, in both directions.
      EXPECT_TRUE(is_join || script.cluster.fabric.connections_made <= connections + 6);
      return script.finish();
    });
  }
}

// The oracle checks every read in the tests that follow.

TEST(Recovery, WritesOfAnAbortedAttemptAreNotKept) {
  with_many_seeds({1, 1, 1}, [](Scenario scenario) {
    scenario.cache_blocks = kRoomForAll;
    const Body body = [](Client& client) -> Task<> {
      co_await read_all(client);
      co_await rewrite(client);
      co_await sleep(client.loop(), 2s);
    };
    Script script(scenario, {create_and_fill, body, read_all});
    script.run_to_epoch(1);
    script.cluster.world.run_for(1s);
    script.faults.abort_from_program(*script.machine(0).nodes[0]);
    return script.finish();
  });
}

TEST(Recovery, ACommitThatIsLearnedFromTheLedgerPurgesTheCache) {
  auto counts = with_many_seeds({1, 1, 1}, [](Scenario scenario) {
    scenario.cache_blocks = kRoomForAll;
    const Body body = [](Client& client) -> Task<> {
      co_await read_all_and_linger(client);
      co_await rewrite(client);
    };
    Script script(scenario, {create_and_fill, body, read_all});
    script.run_to_epoch(1);
    script.faults.add_machine(1);
    return script.finish();
  });
  EXPECT_GT(counts["commits_learned_from_ledger"], 0);
}

TEST(Recovery, AWorkerThatHasMissedACommitEmptiesItsCache) {
  with_many_seeds({1, 1, 1}, [](Scenario scenario) {
    scenario.cache_blocks = kRoomForAll;
    Script script(scenario, {create_and_fill, read_all_and_linger, rewrite, computing_for(5s),
                             read_all, read_all});
    script.run_to_epoch(1);
    script.cluster.world.run_for(1s);
    script.faults.pause(script.machine(2).nodes, 7s);
    script.run_to_epoch(5);
    EXPECT_EQ(script.cluster.oracle.ledger().members_size(), 3);
    return script.finish();
  });
}

TEST(Recovery, ACheckoutThatIsHeldAcrossAnAbortKeepsItsBytes) {
  auto counts = with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    bool was_aborted = false;
    const Body body = [&](Client& client) -> Task<> {
      if (client.rank_info().rank != 0) co_return;
      const std::vector<Range> part(1, Range{0, 100});
      if (was_aborted) {
        co_await client.put(kArray, part[0]);
      } else {
        co_await client.read(kArray, part, 2s);
        co_await read_all(client);  // This throws, so no sync releases the checkout.
      }
    };
    Script script(scenario, {create_and_fill, body, read_all});
    script.run_to_epoch(1);
    script.cluster.world.run_for(1s);
    was_aborted = true;
    script.faults.abort_from_program(*script.machine(1).nodes[0]);
    return script.finish();
  });
  EXPECT_GT(counts["sim.checkouts_held_across_aborts"], 0);
}

// The first machine has the root, and the workers that try first to finish a view change.
TEST(Recovery, TheJobCommitsAgainWithinTwoTimeoutsOfALoss) {
  with_many_seeds({8, 3, 3, 3}, [](const Scenario& scenario) {
    std::vector<Body> bodies(30, computing_for(100ms));
    bodies.front() = create_and_fill;
    Script script(scenario, bodies);
    script.run_to_epoch(2);
    const wire::LedgerRecord& ledger = script.cluster.oracle.ledger();
    script.faults.destroy(script.machine(scenario.seed % 4));
    script.cluster.world.run_for(script.timeout() * 14 / 10);
    EXPECT_TRUE(is_running(ledger, Generation{2}));
    script.cluster.world.run_for(script.timeout() * 6 / 10);
    EXPECT_EQ(ledger.commit_generation(), 2);
    return script.finish();
  });
}

TEST(Recovery, AWorkerThatIsRestartedIsWaitedForAndKeepsItsDisk) {
  auto counts = with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, computing_for(1s), read_all});
    script.run_to_epoch(1);
    script.faults.crash(*script.machine(2).nodes[0], script.timeout() / 2);
    return script.finish();
  });
  EXPECT_EQ(counts["extents_repaired"], 0);
}

}  // namespace
}  // namespace epocharray::sim
