#include "data/write/drafts.h"

#include <gtest/gtest.h>

#include "unit/io/manual_loop.h"

namespace epocharray {
namespace {

constexpr uint32_t kBlockBytes = 64;
constexpr Interval kWhole{0, kBlockBytes};
constexpr size_t kFrames = 16;
constexpr size_t kBurstBlocks = 2;
constexpr size_t kBacklogBlocks = 12;

class DraftsTest : public testing::Test {
 protected:
  void write(uint64_t block, Interval bytes) {
    Cache::Entry* entry = cache.find(BlockId{block});
    if (entry == nullptr) {
      entry = &cache.insert(BlockId{block}, cache.try_allocate(), Arrival::overwrite);
    }
    drafts.add(*entry, bytes);
  }

  /// Flushes all that is due, and returns those blocks.
  std::vector<uint64_t> flush() {
    std::vector<uint64_t> blocks;
    while (Drafts::Draft* draft = drafts.next_due()) {
      blocks.push_back(raw(draft->block));
      drafts.begin_flight(*draft);
      drafts.end_flight(*draft);
    }
    return blocks;
  }

  /// As a miss does that finds no frame to spare.
  Task<> wait_for_finished_blocks() {
    while (drafts.is_behind()) co_await cache.changed().wait();
  }

  ManualLoop loop;
  Cache cache{loop, kFrames, kBlockBytes};
  bool are_finished = true;
  Drafts drafts{loop,
                cache,
                {.block_bytes = kBlockBytes,
                 .burst_blocks = kBurstBlocks,
                 .max_backlog_blocks = kBacklogBlocks,
                 .max_heap_bytes = 1 << 10,
                 .is_finished = [this](BlockId) { return are_finished; }}};
  Scope misses;
};

using Blocks = std::vector<uint64_t>;

TEST_F(DraftsTest, FinishedBlocksGoInBurstsThatEndWithTheirExtent) {
  write(0, kWhole);
  EXPECT_EQ(flush(), Blocks());
  write(1, kWhole);
  EXPECT_EQ(flush(), (Blocks{0, 1}));
  write(kExtentBlocks - 1, kWhole);
  EXPECT_EQ(flush(), (Blocks{kExtentBlocks - 1}));
  EXPECT_TRUE(drafts.empty());
}

TEST_F(DraftsTest, TheProgramWaitsForFinishedBlocksBeforeTheyFillTheCache) {
  for (uint64_t block = 0; block <= kBacklogBlocks; ++block) {
    EXPECT_FALSE(drafts.is_overfull());
    write(block, kWhole);
  }
  EXPECT_TRUE(drafts.is_overfull());
  flush();
  EXPECT_FALSE(drafts.is_overfull());
}

TEST_F(DraftsTest, PartsLingerUntilTheirFramesAreNeeded) {
  for (const uint64_t block : {0U, kExtentBlocks, 1U, 2U}) write(block, {0, kBlockBytes / 2});
  EXPECT_EQ(flush(), Blocks());
  EXPECT_TRUE(drafts.relieve());
  EXPECT_EQ(flush(), (Blocks{0, kExtentBlocks, 1, 2}));
  EXPECT_FALSE(drafts.relieve());
}

TEST_F(DraftsTest, ABlockHasOneFlushAtATime) {
  drafts.drain();
  write(0, {0, 8});
  Drafts::Draft& draft = *drafts.next_due();
  drafts.begin_flight(draft);
  write(0, {4, 12});
  EXPECT_EQ(drafts.next_due(), nullptr);
  drafts.end_flight(draft);
  ASSERT_EQ(drafts.next_due(), &draft);
  EXPECT_EQ(drafts.begin_flight(draft), IntervalSet({4, 12}));
}

TEST_F(DraftsTest, AMissIsWokenWhenTheProgramTakesTheFinishedBlocksBack) {
  write(0, kWhole);
  write(1, kWhole);
  misses.spawn(wait_for_finished_blocks());
  drafts.forget(BlockId{0});
  loop.advance({});
  ASSERT_FALSE(misses.empty());
  drafts.forget(BlockId{1});
  loop.advance({});
  EXPECT_TRUE(misses.empty());
}

// A seed found this: no flush was coming any more, so the miss waited for ever.
TEST_F(DraftsTest, AMissIsWokenWhenTheProgramWritesTheFinishedBlocksAgain) {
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

TEST_F(DraftsTest, AMissIsWokenWhenTheFinishedBlocksAreHeldBackAfterAll) {
  write(0, kWhole);
  write(1, kWhole);
  misses.spawn(wait_for_finished_blocks());
  are_finished = false;
  drafts.reconsider(ExtentId{0});
  loop.advance({});
  EXPECT_TRUE(misses.empty());
}

}  // namespace
}  // namespace epocharray
