// Many writers in one block: claims, their loans and recalls, and parts that wait for each other at
// the holders.
#include "sim/directed/script.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kWorkers = 4;
constexpr uint64_t kSliceBytes = kBlockBytes / kWorkers;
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

Task<> interleave(Client& client) { return write_slices(client, client.standing().rank, kBlocks); }

TEST(Writes, InterleavedWritersNeedFewMessages) {
  with_many_seeds({1, 1, 1, 1}, [](const Scenario& scenario) {
    auto counts = Script(scenario, {create_and_fill, interleave, read_all}).finish();
    EXPECT_LT(counts["claim_round_trips"], kWorkers * kBlocks / 8);
    EXPECT_LT(counts["part_messages"], kWorkers * kBlocks);  // Each part goes to two holders.
    EXPECT_EQ(counts["loans_recalled"], 0);
    EXPECT_EQ(counts["merges_with_base"], 0);
    return counts;
  });
}

/// Worker 1 stops in the middle of its loan. Worker 0 then asks for both halves of that.
Task<> claim_within_a_loan(Client& client) {
  constexpr uint64_t kDrawn = 12;
  if (client.standing().rank > 1) co_return;
  if (client.standing().rank == 1) {
    co_await sleep(client.loop(), 100ms);
    co_return co_await write_slices(client, 1, kDrawn);
  }
  co_await write_slices(client, 0, 1);
  co_await sleep(client.loop(), 500ms);
  const bool got_unused = co_await client.put(kArray, slice(kDrawn, 1));
  const bool got_drawn = co_await client.put(kArray, slice(kDrawn - 1, 1));
  EXPECT_TRUE(got_unused);
  EXPECT_FALSE(got_drawn);
}

TEST(Writes, ALoanRefusesOnlyWhatWasDrawn) {
  with_many_seeds({1, 1, 1, 1}, [](const Scenario& scenario) {
    auto counts = Script(scenario, {create_and_fill, claim_within_a_loan, read_all}).finish();
    EXPECT_EQ(counts["loans_recalled"], 1);
    return counts;
  });
}

/// Short runs of slices at random, so that claims keep meeting loans, and cross their recalls.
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

TEST(Writes, ClaimsCrossTheRecallsOfLoans) {
  auto counts = with_many_seeds({2, 2, 1}, [](Scenario scenario) {
    scenario.fabric.connections_per_lane = 3;
    return Script(scenario, {create_and_fill, fight_in_strides, read_all}).finish();
  });
  EXPECT_GT(counts["loans_recalled"], 0);
  EXPECT_GT(counts["recalls_delayed"], 0);
  EXPECT_EQ(counts["aborts"], 0);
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

TEST(Writes, ClaimsRaceRecalls) {
  auto counts = with_many_seeds({2, 2, 1}, [](Scenario scenario) {
    scenario.fabric.connections_per_lane = 3;
    auto one = Script(scenario, {create_and_fill, fight_over_borders, read_all}).finish();
    EXPECT_EQ(one["overlaps"], 9 * 4);  // At each border one worker wins, and four lose.
    return one;
  });
  EXPECT_GT(counts["recalls_delayed"], 0);
  EXPECT_GT(counts["redelegations"], 0);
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
