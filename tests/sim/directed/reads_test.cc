// Caches, prefetches and relays, where a sync or an abort could leave a stale copy behind.
#include "sim/directed/script.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;

const Range kFirstBlock{0, kBlockBytes};

Task<> read_rewrite_and_prefetch(Client& client) {
  co_await read_all(client);
  co_await rewrite(client);
  co_await client.prefetch(kArray, whole_array(client), Intent::read);
}

TEST(Reads, PrefetchesCrossASync) {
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

TEST(Reads, PrefetchesOfOwnWritesCrossAnAbort) {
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

TEST(Reads, PiecesThatTravelTogetherCrossAnAbort) {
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

TEST(Reads, ARelaysCopyCrossesASync) {
  auto counts = with_many_seeds(std::vector(8, 3), [](Scenario scenario) {
    scenario.machine_sharing = false;  // Or too few would ask for the block.
    // The writer is among the first to ask, and so is named as a relay for a block that it has
    // changed.
    const Body body = [](Client& client) -> Task<> {
      const bool is_writer =
          client.rank_info().rank == static_cast<int>(raw(client.rank_info().stamp.epoch)) + 9;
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
  if (client.rank_info().rank == 0) co_await client.put(kArray, whole_array(client));
}

/// Each epoch has other blocks.
Task<> read_hot_blocks(Client& client) {
  const uint64_t first = raw(client.rank_info().stamp.epoch) * kHotBlocks;
  for (uint64_t block = first + kHotBlocks; block-- > first;) {
    co_await client.read(kArray, Range{block * kBlockBytes, (block + 1) * kBlockBytes});
  }
}

TEST(Reads, AStampedeIsNotToldBlockByBlock) {
  with_many_seeds(std::vector(8, 5), [](Scenario scenario) {
    scenario.machine_sharing = false;  // Or too few would ask for the block.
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
TEST(Reads, ATreesRelayWritesOrSyncsWhileItsChildrenAsk) {
  auto counts = with_many_seeds(std::vector(6, 4), [](Scenario scenario) {
    scenario.machine_sharing = false;  // Or too few would ask for the block.
    const Body body = [](Client& client) -> Task<> {
      const uint64_t rank = client.rank_info().rank;
      const uint64_t first = raw(client.rank_info().stamp.epoch) * kHotBlocks;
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

TEST(Reads, CheckoutsAreHeldAcrossAnAbort) {
  with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    // The second attempt turns the whole cache over while the first one's checkouts are still held.
    const Body body = [](Client& client) -> Task<> {
      co_await read_all(client);
      const std::vector<Range> own(1, Range{kFirstBlock.end * client.rank_info().rank,
                                            kFirstBlock.end * (client.rank_info().rank + 1)});
      if (client.rank_info().rank == 0) co_await client.read(kArray, own, 5s);
      const Client::WriteStyle held{.hold = 5s};
      if (client.rank_info().rank > 0) co_await client.write(kArray, own, held);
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
