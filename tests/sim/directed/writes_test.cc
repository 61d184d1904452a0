// Many writers in one block: claims, their lock-aheads and recalls, and parts that wait for each
// other at the replicas.
#include "sim/directed/script.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kWorkers = 4;
const uint64_t kSliceBytes = kBlockBytes / kWorkers;
constexpr uint64_t kBlocks = 2 * kWorkers * kExtentBlocks;

Range slice(uint64_t block, uint64_t rank) {
  const uint64_t begin = block * kBlockBytes + rank * kSliceBytes;
  return {begin, begin + kSliceBytes};
}

Task<> write_slices(Client& client, uint64_t rank, uint64_t blocks) {
  for (uint64_t block = 0; block < blocks; ++block) {
    const bool granted = co_await client.put(kArray, slice(block, rank));
    EXPECT_TRUE(granted);
  }
}

Task<> interleave(Client& client) { return write_slices(client, client.rank_info().rank, kBlocks); }

TEST(Writes, InterleavedWritersNeedFewMessages) {
  with_many_seeds({1, 1, 1, 1}, [](const Scenario& scenario) {
    auto counts = Script(scenario, {create_and_fill, interleave, read_all}).finish();
    EXPECT_LT(counts["claim_round_trips"], kWorkers * kBlocks / 8);
    EXPECT_LT(counts["part_messages"], kWorkers * kBlocks);  // Each part goes to two replicas.
    EXPECT_EQ(counts["lock_aheads_recalled"], 0);
    EXPECT_EQ(counts["merges_with_base"], 0);
    return counts;
  });
}

/// Worker 1 stops in the middle of its lock-ahead. Worker 0 then asks for both halves of that.
Task<> claim_within_a_lock_ahead(Client& client) {
  constexpr uint64_t kUsed = 12;
  if (client.rank_info().rank > 1) co_return;
  if (client.rank_info().rank == 1) {
    co_await sleep(client.loop(), 100ms);
    co_return co_await write_slices(client, 1, kUsed);
  }
  co_await write_slices(client, 0, 1);
  co_await sleep(client.loop(), 500ms);
  const bool got_unused = co_await client.put(kArray, slice(kUsed, 1));
  const bool got_used = co_await client.put(kArray, slice(kUsed - 1, 1));
  EXPECT_TRUE(got_unused);
  EXPECT_FALSE(got_used);
}

TEST(Writes, ALockAheadRefusesOnlyWhatWasUsed) {
  with_many_seeds({1, 1, 1, 1}, [](const Scenario& scenario) {
    auto counts = Script(scenario, {create_and_fill, claim_within_a_lock_ahead, read_all}).finish();
    EXPECT_EQ(counts["lock_aheads_recalled"], 1);
    return counts;
  });
}

/// Short runs of slices at random, so that claims keep meeting lock-aheads, and cross their
/// recalls.
Task<> fight_in_strides(Client& client) {
  constexpr uint64_t kBytes = 16;
  for (int run = 0; run < 40; ++run) {
    uint64_t begin = client.random().below(2000) * kBytes;
    const uint64_t stride = client.random().between(1, 3) * kBytes;
    for (uint64_t left = client.random().between(3, 12); left > 0; --left, begin += stride) {
      const Range range{begin, begin + kBytes};
      co_await client.put(kArray, range);
    }
  }
}

TEST(Writes, ClaimsCrossTheRecallsOfLockAheads) {
  auto counts = with_many_seeds({2, 2, 1}, [](Scenario scenario) {
    scenario.fabric.connections_per_traffic_class = 3;
    return Script(scenario, {create_and_fill, fight_in_strides, read_all}).finish();
  });
  EXPECT_GT(counts["lock_aheads_recalled"], 0);
  EXPECT_GT(counts["recalls_delayed"], 0);
  EXPECT_EQ(counts["aborts"], 0);
}

/// Each writes extents for the next rank. All also ask for the last extent, and write a part of it.
Task<> write_for_others(Client& client) {
  const Worker::RankInfo& rank_info = client.rank_info();
  const auto rank = static_cast<uint64_t>(rank_info.rank);
  const uint64_t last = whole_array(client).end - kExtentBytes;
  const int next = (rank_info.rank + 1) % rank_info.size;
  const Home contested{{last, last + kExtentBytes}, next};
  co_await client.place(kArray, contested);
  for (uint64_t begin = rank * kExtentBytes; begin < last; begin += rank_info.size * kExtentBytes) {
    const Home home{{begin, begin + kExtentBytes}, next};
    co_await client.place(kArray, home);
    const bool granted = co_await client.put(kArray, home.range);
    EXPECT_TRUE(granted);
  }
  const Range part{last + 10 * rank, last + 10 * rank + 10};
  const bool granted = co_await client.put(kArray, part);
  EXPECT_TRUE(granted);
}

Task<> create_for_others(Client& client) {
  co_await create(client, (2 * client.rank_info().size + 1) * kExtentBytes);
}

TEST(Writes, ExtentsStayWhereTheirWriterPlacedThem) {
  auto counts = with_many_seeds({2, 1, 1, 1}, [](const Scenario& scenario) {
    return Script(scenario, {create_for_others, write_for_others, read_all}).finish();
  });
  EXPECT_EQ(counts["extents_moved"], 0);
  EXPECT_GT(counts["extents_placed"], 0);
}

TEST(Writes, PlacedExtentsOutliveEitherReplica) {
  for (const uint64_t epoch : {1, 2}) {
    auto counts = with_many_seeds({2, 1, 1, 1}, [&](const Scenario& scenario) {
      Script script(scenario, {create_for_others, write_for_others, read_all, rewrite, read_all});
      script.run_to_epoch(epoch);
      script.moments.at(Moment::drain, 0,
                        [&](Machine& machine) { script.faults.destroy(machine); });
      return script.finish();
    });
    EXPECT_GT(counts["aborts"], 0);
    EXPECT_GT(counts["extents_placed"], 0);
  }
}

/// Each writes extents whose backups are for the next rank, which may be on its own machine. All
/// also name another reader of the last extent, and write a part of it.
Task<> write_for_readers(Client& client) {
  const auto rank = static_cast<uint64_t>(client.rank_info().rank);
  const int size = client.rank_info().size, next = (client.rank_info().rank + 1) % size;
  const uint64_t last = whole_array(client).end - kExtentBytes;
  const Home contested{{last, last + kExtentBytes}, next};
  co_await client.place(kArray, contested, Copy::backup);
  for (uint64_t begin = rank * kExtentBytes; begin < last; begin += size * kExtentBytes) {
    const Home home{{begin, begin + kExtentBytes}, next};
    co_await client.place(kArray, home, Copy::backup);
    const bool granted = co_await client.put(kArray, home.range);
    EXPECT_TRUE(granted);
  }
  const Range part{last + 10 * rank, last + 10 * rank + 10};
  const bool granted = co_await client.put(kArray, part);
  EXPECT_TRUE(granted);
}

TEST(Writes, ExtentsWithBackupsAtTheirReadersOutliveEitherReplica) {
  for (const uint64_t epoch : {1, 2}) {
    auto counts = with_many_seeds({2, 1, 1, 1}, [&](const Scenario& scenario) {
      Script script(scenario, {create_for_others, write_for_readers, read_all, rewrite, read_all});
      script.run_to_epoch(epoch);
      script.moments.at(Moment::drain, 0,
                        [&](Machine& machine) { script.faults.destroy(machine); });
      return script.finish();
    });
    EXPECT_GT(counts["aborts"], 0);
    EXPECT_GT(counts["backups_placed"], 0);
    EXPECT_GT(counts["backup_hints_ignored"], 0);  // A reader on the writer's own machine.
  }
}

Task<> fight_over_borders(Client& client) {
  for (uint64_t border = kExtentBytes; border < whole_array(client).end; border += kExtentBytes) {
    const Range contested{border - 10, border + 10};
    const uint64_t own = border + 10 + static_cast<uint64_t>(client.rank_info().rank);
    const Range touching{own, own + 1};
    co_await client.prefetch(kArray, contested, Intent::overwrite);
    co_await client.put(kArray, contested);
    const bool granted = co_await client.put(kArray, touching);
    EXPECT_TRUE(granted);
  }
}

TEST(Writes, ClaimsRaceRecalls) {
  auto counts = with_many_seeds({2, 2, 1}, [](Scenario scenario) {
    scenario.fabric.connections_per_traffic_class = 3;
    auto one = Script(scenario, {create_and_fill, fight_over_borders, read_all}).finish();
    EXPECT_EQ(one["overlaps"], 9 * 4);  // At each border one worker wins, and four lose.
    return one;
  });
  EXPECT_GT(counts["recalls_delayed"], 0);
  EXPECT_GT(counts["redelegations"], 0);
}

/// The workers' records alternate, and each takes its own in no order that could be guessed.
TEST(Writes, AnnouncedWritesIntoSharedBlocksSeldomWait) {
  constexpr uint64_t kWrites = 160, kAhead = 16;
  for (const uint64_t span : {kExtentBytes, 8 * kExtentBytes}) {
    with_many_seeds({1, 1, 1, 1}, [&](Scenario scenario) {
      scenario.network_latency = 1ms;
      scenario.cache_blocks = 4 * kWrites;
      uint64_t waits = 0;
      const Body write_announced = [&](Client& client) -> Task<> {
        const auto record = [&](uint64_t step) {
          const uint64_t first = scramble(step) % (span / 4) * 4 + client.rank_info().rank;
          return Range{first, first + 1};
        };
        for (uint64_t step = 0; step < kWrites + kAhead; ++step) {
          if (step < kWrites) co_await client.prefetch(kArray, record(step), Intent::overwrite);
          co_await sleep(client.loop(), 5ms);
          if (step < kAhead) continue;
          const Time began = client.loop().now();
          const bool granted = co_await client.put(kArray, record(step - kAhead));
          EXPECT_TRUE(granted);
          waits += client.loop().now() - began >= 1ms ? 1 : 0;
        }
      };
      auto counts = Script(scenario, {create_and_fill, write_announced, read_all}).finish();
      EXPECT_LT(waits, 4 * kWrites / 10);
      return counts;
    });
  }
}

TEST(Writes, AnAnnouncedWriteThatNeverComesRefusesNobody) {
  auto counts = with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    const Body announce_anothers = [](Client& client) -> Task<> {
      const auto rank = static_cast<uint64_t>(client.rank_info().rank);
      const Range first{rank, rank + 1}, own{100 + rank, 101 + rank};
      const Range anothers{100 + (rank + 1) % 3, 101 + (rank + 1) % 3};
      co_await client.put(kArray, first);
      co_await sleep(client.loop(), 50ms);
      co_await client.prefetch(kArray, anothers, Intent::overwrite);
      co_await sleep(client.loop(), 50ms);
      const bool granted = co_await client.put(kArray, own);
      EXPECT_TRUE(granted);
    };
    return Script(scenario, {create_and_fill, announce_anothers, read_all}).finish();
  });
  EXPECT_GT(counts["lock_aheads_recalled"], 0);
}

/// Slices are assigned at random, so that blocks keep being completed but never in step.
TEST(Writes, AWriteAtRandomTakesAboutOneRoundTrip) {
  with_many_seeds({1, 1, 1, 1}, [](Scenario scenario) {
    scenario.network_latency = 1ms;
    scenario.cache_blocks = 96;
    Duration writing{};
    const Body write_at_random = [&](Client& client) -> Task<> {
      const Time began = client.loop().now();
      for (uint64_t step = 0; step < kBlocks; ++step) {
        const uint64_t rank = client.rank_info().rank;
        const uint64_t block = (step * (2 * rank + 37) + 11 * rank) % kBlocks;
        const uint64_t shuffled = (block ^ (block >> 3) ^ (block >> 5)) * 77 % kBlocks;
        const bool granted = co_await client.put(kArray, slice(shuffled, rank));
        EXPECT_TRUE(granted);
      }
      writing += client.loop().now() - began;
    };
    auto counts = Script(scenario, {create_and_fill, write_at_random, read_all}).finish();
    const double round_trip_ns =
        double(counts["claim_wait_ns"]) / double(counts["claim_round_trips"]);
    EXPECT_LT(double(writing.count()) / (kWorkers * kBlocks), 1.5 * round_trip_ns);
    return counts;
  });
}

/// This worker's byte in each of the first blocks of every extent.
std::vector<uint64_t> spread_over_all_extents(uint64_t offset) {
  std::vector<uint64_t> indices;
  for (uint64_t block = 0; block < kBlocks; block += 8)
    indices.push_back(block * kBlockBytes + offset);
  return indices;
}

/// Each worker has the delegations of some extents, and wants bytes in all the others' too.
Task<> scatter_among_delegates(Client& client) {
  const uint64_t rank = client.rank_info().rank;
  const Range two_extents{2 * rank * kExtentBytes + kExtentBytes - 1,
                          2 * rank * kExtentBytes + kExtentBytes + 1};
  co_await client.put(kArray, two_extents);
  const bool got_own = co_await client.scatter(kArray, spread_over_all_extents(10 + rank));
  EXPECT_TRUE(got_own);
  co_await client.scatter(kArray, spread_over_all_extents(100));
}

TEST(Writes, BatchesThatWaitForEachOtherGiveWayUntilOneWins) {
  auto counts = with_many_seeds({1, 1, 1, 1}, [](const Scenario& scenario) {
    auto one = Script(scenario, {create_and_fill, scatter_among_delegates, read_all}).finish();
    EXPECT_EQ(one["overlaps"], kWorkers - 1);
    EXPECT_EQ(one["aborts"], 0);
    return one;
  });
  EXPECT_GT(counts["batches_withdrawn"], counts["overlaps"]);
}

/// Worker 0 owns both extents. In some rounds its batch comes just after worker 1's ordinary claim
/// has got the first extent, and gets the second. Each then waits for the other.
Task<> cross_an_ordinary_claim(Client& client, const World& world) {
  const uint64_t rank = client.rank_info().rank;
  for (uint64_t round = 0; round < 20; ++round) {
    co_await sleep(client.loop(), 200ms - world.now() % 200ms);
    const uint64_t first = 10 * round + (round == 0 ? rank : 0);
    const std::vector<uint64_t> bytes = {first, kWorkers * kExtentBytes + first};
    if (rank == 0) {
      co_await sleep(client.loop(), round * 100us);
      co_await client.scatter(kArray, bytes);
    } else if (rank == 1 || round == 0) {
      std::vector<Range> ranges;
      for (const uint64_t byte : bytes) ranges.push_back({byte, byte + 1});
      const Client::WriteStyle style;
      co_await client.write(kArray, std::move(ranges), style);
    }
  }
}

TEST(Writes, ABatchThatIsWithdrawnDoesNotTakeItsBytesAgainBeforeAClaimThatWaited) {
  auto counts = with_many_seeds({1, 1, 1, 1}, [](const Scenario& scenario) {
    const World* world = nullptr;
    const Body cross = [&](Client& client) { return cross_an_ordinary_claim(client, *world); };
    Script script(scenario, {create_and_fill, cross, do_nothing});
    world = &script.cluster.world;
    auto one = script.finish();
    EXPECT_TRUE(script.errors.empty());
    return one;
  });
  EXPECT_GT(counts["tentative_waits"], 0);
}

/// Every worker's bytes are assigned round-robin, over so many blocks that the replicas' logs
/// spill.
Task<> scatter_densely(Client& client) {
  constexpr uint64_t kStep = 8 * kWorkers;
  for (uint64_t first = 0; first < 6 * kStep; first += kStep) {
    std::vector<uint64_t> indices;
    for (uint64_t index = first + client.rank_info().rank; index < kBlocks / 2 * kBlockBytes;
         index += 6 * kStep) {
      indices.push_back(index);
    }
    co_await client.scatter(kArray, std::move(indices));
  }
}

Task<> scatter_pin_all_and_read_back(Client& client) {
  co_await scatter_densely(client);
  co_await sleep(client.loop(), 200ms);
  std::vector<Range> unwritten;
  while (unwritten.size() < client.worker().memory().cache.frames()) {
    unwritten.push_back(slice(kBlocks / 2 + unwritten.size(), 0));
  }
  co_await client.read(kArray, std::move(unwritten));
  co_await read_all(client);
}

TEST(Writes, BorrowedFramesComeBackAndOwnBytesAreReadFromSpilledParts) {
  Script script({.machines = {1, 1, 1, 1}, .claim_bytes = 32 << 10},
                {create_and_fill, scatter_pin_all_and_read_back, read_all});
  auto counts = script.finish();
  EXPECT_TRUE(script.errors.empty());
  for (const char* path : {"log_pages_read", "claim_lists_asked", "frames_recalled"}) {
    EXPECT_GT(counts[path], 0) << path;
  }
}

TEST(Writes, ABrokenConnectionAbortsAndNothingIsSentAgain) {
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

}  // namespace
}  // namespace epocharray::sim
