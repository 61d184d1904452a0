#include "data/memory.h"

#include <gtest/gtest.h>

#include "io/tls_budget.h"
#include "sim/sim_shared_memory.h"
#include "sim/world.h"

namespace epocharray {
namespace {

TEST(Memory, TheCachePaysForLargeMetadataAndGetsItsFramesBack) {
  sim::World world(1);
  Context context{world.new_loop(), {.cache_bytes = 256 << 20}};
  sim::SharedTables tables;
  const sim::SimDisk disk(1);
  sim::SimSharedMemory shared(tables, context.loop, disk);
  Memory memory(context, kDefaultBlockBytes, shared, 1);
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

TEST(Memory, ALargeCachePaysToKeepAnEncryptedConnectionToEveryPeer) {
  Settings settings{.cache_bytes = uint64_t{4} << 30};
  settings.expected_workers = 400;
  const auto frames = [&](bool tls) {
    settings.tls = tls;
    sim::World world(1);
    Context context{world.new_loop(), settings};
    sim::SharedTables tables;
    const sim::SimDisk disk(1);
    sim::SimSharedMemory shared(tables, context.loop, disk);
    return Memory(context, kDefaultBlockBytes, shared, 1).cache.frames();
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
