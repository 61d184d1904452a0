#include "data/memory.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace epocharray
