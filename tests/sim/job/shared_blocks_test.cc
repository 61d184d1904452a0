// Many writers in one block: loans of claims, and parts that wait for each other at the holders.
// The oracle judges every byte and every refusal.
#include "sim/job/script.h"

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

TEST(SharedBlocks, InterleavedWritersNeedFewMessages) {
  with_many_seeds({1, 1, 1, 1}, [](const Scenario& scenario) {
    auto counts = Script(scenario, {create_and_fill, interleave, read_all}).finish();
    EXPECT_LT(counts["claim_round_trips"], kWorkers * kBlocks / 8);
    EXPECT_GT(counts["parts_batched"], kWorkers * kBlocks / 2);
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

TEST(SharedBlocks, ALoanRefusesOnlyWhatWasDrawn) {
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

TEST(SharedBlocks, ClaimsCrossTheRecallsOfLoans) {
  auto counts = with_many_seeds({2, 2, 1}, [](Scenario scenario) {
    scenario.fabric.connections_per_lane = 3;
    return Script(scenario, {create_and_fill, fight_in_strides, read_all}).finish();
  });
  EXPECT_GT(counts["loans_recalled"], 0);
  EXPECT_GT(counts["recalls_delayed"], 0);
  EXPECT_EQ(counts["aborts"], 0);
}

}  // namespace
}  // namespace epocharray::sim
