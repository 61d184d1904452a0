#include "data/write/dirty_blocks.h"

#include <gtest/gtest.h>

#include "unit/io/manual_loop.h"

namespace epocharray {
namespace {

constexpr uint32_t kBlockBytes = 64;
constexpr Interval kWhole{0, kBlockBytes};
constexpr size_t kFrames = 16;
constexpr size_t kBurstBlocks = 2;
constexpr size_t kBacklogBlocks = 12;

class DirtyBlocksTest : public testing::Test {
 protected:
  void write(uint64_t block, Interval bytes) {
    Cache::Entry* entry = cache.find(BlockId{block});
    if (entry == nullptr) {
      entry = &cache.insert(BlockId{block}, cache.try_allocate(), Arrival::overwrite);
    }
    dirty_blocks.add(*entry, bytes);
  }

  /// Flushes all that is due, and returns those blocks.
  std::vector<uint64_t> flush() {
    std::vector<uint64_t> blocks;
    while (DirtyBlocks::DirtyBlock* dirty = dirty_blocks.next_due()) {
      blocks.push_back(raw(dirty->block));
      dirty_blocks.begin_flight(*dirty);
      dirty_blocks.end_flight(*dirty);
    }
    return blocks;
  }

  /// As a miss does that finds no frame to spare.
  Task<> wait_for_finished_blocks() {
    while (dirty_blocks.is_behind()) co_await cache.changed().wait();
  }

  ManualLoop loop;
  Cache cache{loop, kFrames, kBlockBytes};
  bool are_finished = true;
  DirtyBlocks dirty_blocks{loop,
                           cache,
                           {.block_bytes = kBlockBytes,
                            .burst_blocks = kBurstBlocks,
                            .max_backlog_blocks = kBacklogBlocks,
                            .max_heap_bytes = 1 << 10,
                            .is_finished = [this](BlockId) { return are_finished; }}};
  Scope misses;
};

using Blocks = std::vector<uint64_t>;

TEST_F(DirtyBlocksTest, FinishedBlocksGoInBurstsThatEndWithTheirExtent) {
  write(0, kWhole);
  EXPECT_EQ(flush(), Blocks());
  write(1, kWhole);
  EXPECT_EQ(flush(), (Blocks{0, 1}));
  write(kExtentBlocks - 1, kWhole);
  EXPECT_EQ(flush(), (Blocks{kExtentBlocks - 1}));
  EXPECT_TRUE(dirty_blocks.empty());
}

TEST_F(DirtyBlocksTest, HeldBackBlocksLetOthersPassAndKeepTheirOrder) {
  constexpr WorkerId kReplica{7};
  for (uint64_t block = 0; block < 4; ++block) write(block, kWhole);
  for (int held = 0; held < 2; ++held) dirty_blocks.hold_back(*dirty_blocks.next_due(), kReplica);
  EXPECT_EQ(flush(), (Blocks{2, 3}));
  EXPECT_TRUE(dirty_blocks.is_behind());
  dirty_blocks.note_stalled(kReplica);
  EXPECT_FALSE(dirty_blocks.is_behind());

  dirty_blocks.reopen(kReplica);
  dirty_blocks.hold_back(*dirty_blocks.next_due(), kReplica);
  EXPECT_TRUE(dirty_blocks.is_closed(kReplica));
  dirty_blocks.reopen(kReplica);
  EXPECT_EQ(flush(), (Blocks{0, 1}));
  EXPECT_TRUE(dirty_blocks.empty());
}

TEST_F(DirtyBlocksTest, TheBacklogsLimitCountsNoDeferredBlock) {
  dirty_blocks.limit_backlog(2);
  for (uint64_t block = 0; block < 4; ++block) write(block, {0, 1});
  for (uint64_t block = 4; block < 7; ++block) {
    EXPECT_FALSE(dirty_blocks.is_overfull());
    write(block, kWhole);
  }
  EXPECT_TRUE(dirty_blocks.is_overfull());
}

TEST_F(DirtyBlocksTest, TheProgramWaitsForFinishedBlocksBeforeTheyFillTheCache) {
  for (uint64_t block = 0; block <= kBacklogBlocks; ++block) {
    EXPECT_FALSE(dirty_blocks.is_overfull());
    write(block, kWhole);
  }
  EXPECT_TRUE(dirty_blocks.is_overfull());
  flush();
  EXPECT_FALSE(dirty_blocks.is_overfull());
}

TEST_F(DirtyBlocksTest, PartsAreDeferredUntilTheirFramesAreNeeded) {
  for (const uint64_t block : {0U, kExtentBlocks, 1U, 2U}) write(block, {0, kBlockBytes / 2});
  EXPECT_EQ(flush(), Blocks());
  EXPECT_TRUE(dirty_blocks.relieve());
  EXPECT_EQ(flush(), (Blocks{0, kExtentBlocks, 1, 2}));
  EXPECT_FALSE(dirty_blocks.relieve());
}

TEST_F(DirtyBlocksTest, ABlockHasOneFlushAtATime) {
  dirty_blocks.drain();
  write(0, {0, 8});
  DirtyBlocks::DirtyBlock& dirty = *dirty_blocks.next_due();
  dirty_blocks.begin_flight(dirty);
  write(0, {4, 12});
  EXPECT_EQ(dirty_blocks.next_due(), nullptr);
  dirty_blocks.end_flight(dirty);
  ASSERT_EQ(dirty_blocks.next_due(), &dirty);
  EXPECT_EQ(dirty_blocks.begin_flight(dirty), IntervalSet({4, 12}));
}

TEST_F(DirtyBlocksTest, AMissIsWokenWhenTheProgramTakesTheFinishedBlocksBack) {
  write(0, kWhole);
  write(1, kWhole);
  misses.spawn(wait_for_finished_blocks());
  dirty_blocks.forget(BlockId{0});
  loop.advance({});
  ASSERT_FALSE(misses.empty());
  dirty_blocks.forget(BlockId{1});
  loop.advance({});
  EXPECT_TRUE(misses.empty());
}

// A seed found this: no flush was coming any more, so the miss waited for ever.
TEST_F(DirtyBlocksTest, AMissIsWokenWhenTheProgramWritesTheFinishedBlocksAgain) {
  write(0, kWhole);
  write(1, kWhole);
  misses.spawn(wait_for_finished_blocks());
  are_finished = false;
  write(0, {0, 8});
  loop.advance({});
  ASSERT_FALSE(misses.empty());
  write(1, {0, 8});
  loop.advance({});
  ASSERT_EQ(flush(), Blocks());
  EXPECT_TRUE(misses.empty());
}

TEST_F(DirtyBlocksTest, AMissIsWokenWhenTheFinishedBlocksAreHeldBackAfterAll) {
  write(0, kWhole);
  write(1, kWhole);
  misses.spawn(wait_for_finished_blocks());
  are_finished = false;
  dirty_blocks.reconsider(ExtentId{0});
  loop.advance({});
  EXPECT_TRUE(misses.empty());
}

}  // namespace
}  // namespace epocharray
