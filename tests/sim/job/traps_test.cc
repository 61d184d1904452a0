// One test for each place where this design is known to invite a bug. The oracle judges the bytes;
// the expectations here mostly prove that the test did walk into its trap.
#include <gmock/gmock.h>

#include "sim/job/script.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Range kFirstBlock{0, kBlockBytes};

Task<> read_rewrite_and_prefetch(Client& client) {
  co_await read_all(client);
  co_await rewrite(client);
  co_await client.prefetch(kArray, whole_array(client), Intent::read);
}

TEST(Trap, PrefetchesCrossASync) {
  auto counts = with_many_seeds({1, 1, 1}, [](Scenario scenario) {
    scenario.cache_blocks = 256;
    const Body rewrite_and_prefetch = [](Client& client) -> Task<> {
      co_await rewrite(client);
      co_await client.prefetch(kArray, whole_array(client), Intent::read);
    };
    return Script(scenario,
                  {create_and_fill, rewrite_and_prefetch, read_rewrite_and_prefetch, read_all})
        .finish();
  });
  EXPECT_GT(counts["prefetches"], 0);
  EXPECT_GT(counts["blocks_invalidated"], 0);
}

TEST(Trap, PrefetchesOfOwnWritesCrossAnAbort) {
  auto counts = with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    const Body body = [](Client& client) -> Task<> {
      co_await read_all(client);
      co_await rewrite(client);
      co_await read_rewrite_and_prefetch(client);
    };
    Script script(scenario, {create_and_fill, body, read_all});
    script.run_until([&] { return script.attempts.contains({"m0/0", 1}); });
    script.moments.at(Moment::drain, 0, [&](Machine& machine) {
      script.faults.abort_from_program(*machine.nodes[0]);
    });
    return script.finish();
  });
  EXPECT_GT(counts["own_writes_read_back"], 0);
  EXPECT_GT(counts["aborts"], 0);
}

constexpr uint64_t kGatheredBytes = 3000;

/// Three ranges of each block, which touch or overlap, and are far apart in the list.
Task<> rewrite_and_gather(Client& client) {
  co_await rewrite(client);
  std::vector<Range> ranges;
  for (const Range part : {Range{2000, kGatheredBytes}, Range{0, 900}, Range{900, 2100}}) {
    for (uint64_t start = 7; start < whole_array(client).end; start += kBlockBytes) {
      ranges.push_back({start + part.begin, start + part.end});
    }
  }
  co_await client.get_scattered(kArray, ranges);
}

TEST(Trap, PiecesThatTravelTogetherCrossAnAbort) {
  auto counts = with_many_seeds({1, 1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, rewrite_and_gather, rewrite_and_gather, do_nothing});
    script.moments.at(Moment::drain, 0, [&](Machine& machine) {
      script.faults.abort_from_program(*machine.nodes[0]);
    });
    return script.finish();
  });
  EXPECT_GT(counts["aborts"], 0);
  // Joined, and some of them compressed.
  EXPECT_GT(counts["part_bytes_fetched"], counts["part_fetches"] * kGatheredBytes / 2);
  EXPECT_LT(counts["part_bytes_fetched"], counts["part_fetches"] * kGatheredBytes);
}

TEST(Trap, ARelaysCopyCrossesASync) {
  auto counts = with_many_seeds(std::vector(8, 3), [](const Scenario& scenario) {
    // The writer is among the first to ask, and so is named as a relay for a block that it has
    // changed.
    const Body body = [](Client& client) -> Task<> {
      const bool is_writer =
          client.standing().rank == static_cast<int>(raw(client.standing().stamp.epoch)) + 9;
      if (!is_writer) co_await sleep(client.loop(), 50ms);
      co_await client.read(kArray, kFirstBlock);
      if (is_writer) co_await client.put(kArray, kFirstBlock);
    };
    return Script(scenario, {create_and_fill, body, body, body}).finish();
  });
  EXPECT_GT(counts["redirects"], 0);
  EXPECT_GT(counts["relay_misses"], 0);
}

constexpr uint64_t kHotBlocks = 6;

Task<> create_one_extent(Client& client) {
  co_await create(client, kExtentBytes);
  if (client.standing().rank == 0) co_await client.put(kArray, whole_array(client));
}

/// Each epoch has other blocks.
Task<> read_hot_blocks(Client& client) {
  const uint64_t first = raw(client.standing().stamp.epoch) * kHotBlocks;
  for (uint64_t block = first + kHotBlocks; block-- > first;) {
    co_await client.read(kArray, Range{block * kBlockBytes, (block + 1) * kBlockBytes});
  }
}

TEST(Trap, AStampedeIsNotToldBlockByBlock) {
  with_many_seeds(std::vector(8, 5), [](Scenario scenario) {
    scenario.cache_blocks = 256;
    Script script(scenario, {create_one_extent, read_hot_blocks, read_hot_blocks, read_hot_blocks});
    auto counts = script.finish();
    const uint64_t reads = 3 * kHotBlocks * scenario.workers();
    EXPECT_GT(counts["tree_fetches"], reads / 2);
    EXPECT_LT(counts["stampedes"] + counts["redirects"], reads / 4);
    return counts;
  });
}

// Some write to the blocks that they are to pass on, and some have gone into the sync already.
TEST(Trap, ATreesRelayWritesOrSyncsWhileItsChildrenAsk) {
  auto counts = with_many_seeds(std::vector(6, 4), [](const Scenario& scenario) {
    const Body body = [](Client& client) -> Task<> {
      const uint64_t rank = client.standing().rank;
      const uint64_t first = raw(client.standing().stamp.epoch) * kHotBlocks;
      const uint64_t byte = (first + rank % kHotBlocks) * kBlockBytes + rank;
      if (client.random().percent(25)) co_await client.put(kArray, Range{byte, byte + 1});
      if (client.random().percent(80)) co_await read_hot_blocks(client);
    };
    return Script(scenario, {create_one_extent, body, body, body, read_all}).finish();
  });
  EXPECT_GT(counts["loads_for_children"], 0);
  EXPECT_GT(counts["tree_misses"], 0);
  EXPECT_EQ(counts["aborts"], 0);
}

TEST(Trap, ARequestFromTheNextEpochIsHeld) {
  with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    // Reads alone may all be served by other holders. A claim has to go to the owner.
    const Body read_and_claim = [](Client& client) -> Task<> {
      co_await read_all(client);
      co_await rewrite(client);
    };
    Script script(scenario, {create_and_fill, rewrite, read_and_claim});
    uint64_t held_before = 0;
    const auto held = [&] {
      const auto& process = script.machine(2).nodes[0]->process;
      return process ? process->context.counters[Counter::requests_held] : 0;
    };
    script.moments.at(Moment::commit, 1, [&](Machine& root) {
      held_before = held();
      script.faults.cut_one_way({root.id}, {script.machine(2).id}, script.timeout() / 2);
    });
    script.run_to_epoch(2);
    script.run_until([&] { return held() > held_before; });
    auto counts = script.finish();
    EXPECT_THAT(script.errors, IsEmpty());
    return counts;
  });
}

// A hedge lets the reader and the commit go on while the slow disk is still reading the old slot.
TEST(Trap, ASlotIsReusedUnderARead) {
  auto counts = with_many_seeds({1, 1, 1}, [](Scenario scenario) {
    scenario.failure_timeout = 5s;
    const Body body = [](Client& client) -> Task<> {
      co_await rewrite(client);
      const Range block{client.random().below(6) * kExtentBytes, 0};
      co_await client.read(kArray, Range{block.begin, block.begin + 8 * kBlockBytes});
    };
    Script script(scenario, {create_and_fill, body, body, body, body, read_all});
    script.machine(1).nodes[0]->disk.faults.max_latency = 200ms;
    return script.finish();
  });
  EXPECT_GT(counts["hedges_won"], 0);
  EXPECT_EQ(counts["corrupt_blocks"], 0);
  EXPECT_EQ(counts["aborts"], 0);
}

TEST(Trap, ASlotIsReusedUnderAnAbandonedWrite) {
  auto counts = with_many_seeds({1, 1, 1}, [](Scenario scenario) {
    scenario.failure_timeout = 5s;
    scenario.cache_blocks = 400;
    Script script(scenario,
                  {create_and_fill, rewrite, rewrite, rewrite, computing_for(3s), read_all});
    script.run_to_epoch(
        3);  // By now there are spare slots, so a write need not wait for the file to grow.
    const SimDisk::Counts& done = script.machine(1).nodes[0]->disk.counts;
    script.run_until([&, enough = done.writes + 10] { return done.writes >= enough; });
    SimDisk::Faults& disk = script.machine(1).nodes[0]->disk.faults;
    script.faults.set<Duration>(disk.max_latency, 2s, disk.max_latency, 30ms);
    script.cluster.world.run_for(30ms);
    script.faults.abort_from_program(*script.machine(0).nodes[0]);
    return script.finish();
  });
  EXPECT_GT(counts["aborts"], 0);
}

Task<> fight_over_borders(Client& client) {
  for (uint64_t border = kExtentBytes; border < whole_array(client).end; border += kExtentBytes) {
    const Range contested{border - 10, border + 10};
    const uint64_t own = border + 10 + static_cast<uint64_t>(client.standing().rank);
    const Range touching{own, own + 1};
    co_await client.prefetch(kArray, contested, Intent::overwrite);
    co_await client.put(kArray, contested);
    const bool granted = co_await client.put(kArray, touching);
    EXPECT_TRUE(granted);
  }
}

TEST(Trap, ClaimsRaceRecalls) {
  auto counts = with_many_seeds({2, 2, 1}, [](Scenario scenario) {
    scenario.fabric.connections_per_lane = 3;
    auto one = Script(scenario, {create_and_fill, fight_over_borders, read_all}).finish();
    EXPECT_EQ(one["overlaps"], 9 * 4);  // At each border one worker wins, and four lose.
    return one;
  });
  EXPECT_GT(counts["recalls_delayed"], 0);
  EXPECT_GT(counts["redelegations"], 0);
}

TEST(Trap, ABrokenConnectionAbortsAndNothingIsSentAgain) {
  with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, fight_over_borders, read_all});
    std::set<std::string> claims;
    script.cluster.fabric.on_request = [&](const std::string& head, MachineId sender) {
      if (!wire::parse<wire::Request>(head).has_claim()) return;
      EXPECT_TRUE(claims.insert(head).second);
      if (claims.size() != 12) return;
      Process& process = *script.machine(static_cast<size_t>(sender)).nodes[0]->process;
      process.loop.post({}, [&] { process.network.reset(); });
    };
    auto counts = script.finish();
    EXPECT_TRUE(script.was_told(ErrorKind::epoch_aborted));
    return counts;
  });
}

TEST(Trap, TheCommitLandsButItsBroadcastIsLost) {
  with_many_seeds({1, 1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, rewrite, read_all});
    script.moments.at(Moment::commit, 1, [&](Machine& root) { script.faults.destroy(root); });
    auto counts = script.finish();
    EXPECT_EQ(counts["commits_learned_from_ledger"], 3);
    EXPECT_EQ(counts["sim.syncs_returned"], 4 + 3);
    EXPECT_EQ((script.attempts[{"m1/0", 1}]), 1);
    return counts;
  });
}

TEST(Trap, TheCommitLandsButTheLedgersReplyIsLost) {
  with_many_seeds({1, 1, 1}, [](Scenario scenario) {
    scenario.failure_timeout = 5s;
    Script script(scenario, {create_and_fill, rewrite, read_all});
    script.moments.at(Moment::commit, 1, [&](Machine& root) {
      script.faults.cut_one_way({kLedgerMachine}, {root.id}, 1ms);
    });
    auto counts = script.finish();
    EXPECT_THAT(script.errors, IsEmpty());
    return counts;
  });
}

TEST(Trap, TheOnlySourceIsLostDuringRepair) {
  with_many_seeds({1, 1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, computing_for(1s), read_all});
    script.run_to_epoch(1);
    script.faults.destroy(script.machine(3));
    script.moments.at(Moment::repair, 0, [&](Machine& rebuilder) {
      for (const MachineId id : script.faults.all_but(rebuilder)) {
        script.faults.cut_power(script.machine(static_cast<size_t>(id)), 60s);
      }
      script.faults.add_machine(1);
    });
    script.run_until([&] { return script.was_told(ErrorKind::data_unavailable); });
    const Error& error = script.errors.back();
    EXPECT_THAT(error.what(), HasSubstr("array 'bytes', records ["));
    EXPECT_THAT(error.what(), HasSubstr("m3"));
    return script.finish();
  });
}

TEST(Trap, ASecondMachineIsLostAfterRepairButBeforeTheCommit) {
  auto counts = with_many_seeds({1, 1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, computing_for(10s), read_all});
    script.run_to_epoch(1);
    script.faults.destroy(script.machine(3));
    script.cluster.world.run_for(5s);
    script.faults.destroy(script.machine(0));
    // The seals must be on the disks, not just in memory.
    script.faults.cut_power(script.machine(1), 1ms);
    script.faults.cut_power(script.machine(2), 1ms);
    auto one = script.finish();
    EXPECT_FALSE(script.was_told(ErrorKind::data_unavailable));
    return one;
  });
  EXPECT_GT(counts["seals_reused"], 0);
}

Task<> only_the_last_reads_and_late(Client& client) {
  if (client.standing().rank + 1 < client.standing().size) co_return;
  co_await sleep(client.loop(), 3s);
  co_await read_all(client);
}

TEST(Trap, AWorkerThatFinishesFirstGoesOnServing) {
  auto counts = with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    return Script(scenario, {create_and_fill, only_the_last_reads_and_late}).finish();
  });
  EXPECT_GT(counts["peer_fetches"], 0);
  EXPECT_EQ(counts["aborts"], 0);
}

TEST(Trap, TheRootDiesDuringTheLastBarrier) {
  for (const Moment moment : {Moment::drain, Moment::fetch, Moment::end}) {
    with_many_seeds({1, 1, 1}, [moment](const Scenario& scenario) {
      Script script(scenario, {create_and_fill, only_the_last_reads_and_late});
      script.run_to_epoch(1);
      script.moments.at(moment, 0, [&](Machine&) { script.faults.destroy(script.machine(0)); });
      auto counts = script.finish();
      EXPECT_TRUE(script.machine(0).is_gone);
      return counts;
    });
  }
}

TEST(Trap, StarvedCpusAreNotTakenForFailures) {
  auto counts = with_many_seeds({3, 3, 3}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, rewrite, rewrite, computing_for(30s), read_all});
    Random& random = script.cluster.world.random();
    std::vector<Node*> all;
    for (Node& node : script.cluster.nodes) all.push_back(&node);
    script.run_to_epoch(1);
    // Each worker gets a tenth of the time, and now and then all hosts stall together for long.
    for (int round = 0; round < 40; ++round) {
      if (random.percent(10)) {
        script.faults.pause(all, 10s);
        script.cluster.world.run_for(10s + 50ms);
      }
      for (Node*& node : all) script.faults.pause({&node, 1}, random.between(350ms, 450ms));
      script.cluster.world.run_for(500ms);
    }
    auto one = script.finish();
    EXPECT_THAT(script.errors, IsEmpty());
    return one;
  });
  EXPECT_GT(counts["lease_waits"], 0);
}

TEST(Trap, AFullDiskLeavesRoomToDropAnArray) {
  with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    bool gives_up = false;
    const Body grow_or_drop = [&](Client& client) -> Task<> {
      wire::Array array = client.arrays().at(kArray);
      if (gives_up) co_return co_await client.edit(wire::Edit::DROP, array);
      array.set_size(array.size() * 20);
      co_await client.edit(wire::Edit::GROW, array);
      co_await rewrite(client);
    };
    Script script(scenario, {create_and_fill, grow_or_drop, do_nothing});
    script.run_to_epoch(1);
    for (Node& node : script.cluster.nodes)
      node.disk.faults.capacity_bytes = node.disk.allocated_bytes();
    script.run_until([&] { return script.was_told(ErrorKind::out_of_disk); });
    gives_up = true;
    auto counts = script.finish();
    EXPECT_THAT(script.cluster.oracle.last_commit().arrays, IsEmpty());
    return counts;
  });
}

TEST(Trap, CheckoutsAreHeldAcrossAnAbort) {
  with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    // The second attempt turns the whole cache over while the first one's checkouts are still held.
    const Body body = [](Client& client) -> Task<> {
      co_await read_all(client);
      const std::vector<Range> own(1, Range{kFirstBlock.end * client.standing().rank,
                                            kFirstBlock.end * (client.standing().rank + 1)});
      if (client.standing().rank == 0) co_await client.read(kArray, own, 5s);
      if (client.standing().rank > 0) co_await client.write(kArray, own, Intent::write, 5s);
    };
    Script script(scenario, {create_and_fill, body, read_all});
    script.run_to_epoch(1);
    script.cluster.world.run_for(2s);
    script.faults.abort_from_program(*script.machine(0).nodes[0]);
    auto counts = script.finish();
    EXPECT_EQ(counts["sim.checkouts_held_across_aborts"], 3);
    return counts;
  });
}

}  // namespace
}  // namespace epocharray::sim
