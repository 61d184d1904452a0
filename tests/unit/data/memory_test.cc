#include "data/memory.h"

#include <gtest/gtest.h>

#include "io/tls_budget.h"
#include "sim/sim_shared_memory.h"
#include "sim/world.h"

namespace epocharray {
namespace {

struct SimulatedWorker {
  explicit SimulatedWorker(const Settings& settings) : context{world.new_loop(), settings} {}

  sim::World world{1};
  Context context;
  sim::SharedTables tables;
  const sim::SimDisk disk{1};
  sim::SimSharedMemory shared{tables, context.loop, disk};
  Memory memory{context, kDefaultBlockBytes, shared, 1};
};

TEST(Memory, TheCachePaysForLargeMetadataAndGetsItsFramesBack) {
  SimulatedWorker worker({.cache_bytes = 256 << 20});
  Memory& memory = worker.memory;
  const auto bytes_paid_for = [&](uint64_t bytes) {
    memory.pay_for_metadata(bytes, kDefaultBlockBytes);
    EXPECT_EQ(memory.scratch_frames, memory.cache.lent_frames());
    return memory.cache.lent_frames() * kDefaultBlockBytes;
  };
  EXPECT_EQ(bytes_paid_for(1 << 20), 0);
  EXPECT_EQ(bytes_paid_for(10 << 20), 8 << 20);
  EXPECT_EQ(bytes_paid_for(1 << 30), memory.cache.frames() / 16 * kDefaultBlockBytes);
  EXPECT_EQ(bytes_paid_for(3 << 20), 1 << 20);
  EXPECT_EQ(bytes_paid_for(0), 0);
}

TEST(Memory, ClaimsTakeLessOfTheHeapBesideATinyCache) {
  const auto claim_bytes = [](uint64_t cache_bytes) {
    return SimulatedWorker({.cache_bytes = cache_bytes}).memory.claim_bytes;
  };
  EXPECT_LT(claim_bytes(4 << 20), 2 << 20);
  EXPECT_EQ(claim_bytes(16 << 20), Settings().claim_bytes);
}

TEST(Memory, ALargeCachePaysToKeepAnEncryptedConnectionToEveryPeer) {
  Settings settings{.cache_bytes = uint64_t{4} << 30};
  settings.expected_workers = 400;
  const auto frames = [&](bool tls) {
    settings.tls = tls;
    return SimulatedWorker(settings).memory.cache.frames();
  };
  const size_t frames_in_the_clear = frames(false), frames_with_tls = frames(true);
  EXPECT_GE(TlsBudget(settings).connections, 3 * 399);
  EXPECT_NEAR(frames_in_the_clear - frames_with_tls,
              TlsBudget(settings).cache_bytes() / kDefaultBlockBytes, 1);

  settings.cache_bytes = 32 << 20;
  EXPECT_LE(TlsBudget(settings).cache_bytes(), 1 << 20);
  settings.expected_workers = 100;
  EXPECT_EQ(TlsBudget(settings).cache_bytes(), 0);
}

}  // namespace
}  // namespace epocharray
