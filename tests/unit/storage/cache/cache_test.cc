#include "storage/cache/cache.h"

#include <gtest/gtest.h>

#include <random>
#include <thread>

#include "unit/storage/cache/cache_user.h"

namespace epocharray {
namespace {

constexpr size_t kFrames = 64;

struct CacheTest : testing::Test, CacheUser {
  CacheTest() : CacheUser(kFrames) {}

  void churn() {
    for (uint64_t block = 1000; block < 1000 + 50 * kFrames; ++block) read(block);
  }
};

TEST_F(CacheTest, AnEntryIsHiddenFromTheHitPathUntilMadeVisible) {
  Buffer frame = cache.try_allocate();
  EXPECT_EQ(cache.lent_frames(), 1);
  Cache::Entry& entry = cache.insert(BlockId{0}, std::move(frame), Arrival::demand);
  EXPECT_EQ(cache.lent_frames(), 0);
  EXPECT_EQ(cache.find(BlockId{0}), &entry);
  EXPECT_FALSE(cache.try_pin(BlockId{0}));

  cache.make_visible(entry);
  EXPECT_EQ(cache.try_pin(BlockId{0}).data, entry.frame.data());
  EXPECT_TRUE(cache.is_pinned(entry));
  EXPECT_EQ(cache.counters().hits, 1);
}

TEST_F(CacheTest, PinnedAndDirtyEntriesAreNeverEvicted) {
  const Cache::Pin pin = hold(1);
  load(2)->dirty = true;
  churn();
  EXPECT_EQ(contents(pin), 1);
  EXPECT_TRUE(read(1));
  EXPECT_TRUE(read(2));
}

TEST_F(CacheTest, FramesFromTheEndAreTheLastThatNobodyNeeds) {
  for (uint64_t block = 0; block < kFrames - 4; ++block) load(block);
  const Buffer lent = cache.try_allocate();
  hold(kFrames - 5);
  load(kFrames - 6)->dirty = true;
  cache.erase(*load(kFrames - 7));
  prefetch(1000);
  cache.erase(*load(0));

  const std::vector<Buffer> frames = cache.try_allocate_from_end(5);
  std::vector<uint64_t> blocks_before;
  for (const Buffer& frame : frames) blocks_before.push_back(contents({frame.data()}));
  std::ranges::sort(blocks_before);
  EXPECT_EQ(blocks_before, (std::vector<uint64_t>{0, 0, 0, kFrames - 9, kFrames - 8}));
  EXPECT_EQ(cache.counters().evictions, 2);
  EXPECT_EQ(cache.lent_frames(), 6);
}

TEST_F(CacheTest, AllocationFindsTheOneEvictableFrameWhereverItIs) {
  std::vector<Cache::Pin> pins;
  for (uint64_t block = 0; block < kFrames; ++block) pins.push_back(hold(block));
  for (uint64_t block = 0; block < kFrames; ++block) {
    EXPECT_FALSE(cache.try_allocate());
    Cache::unpin(pins[block].count);
    ASSERT_TRUE(load(100 + block));
    hold(100 + block);
  }
  EXPECT_EQ(cache.counters().evictions, kFrames);
}

TEST_F(CacheTest, AnErasedEntryKeepsItsFrameUntilItIsUnpinned) {
  const Cache::Pin pin = hold(1);
  cache.erase_if([](const Cache::Entry& entry) { return entry.block == BlockId{1}; });
  EXPECT_FALSE(cache.find(BlockId{1}));
  EXPECT_FALSE(cache.is_visible(BlockId{1}));
  churn();
  EXPECT_EQ(contents(pin), 1);
  EXPECT_TRUE(cache.any_pinned());

  Cache::unpin(pin.count);
  EXPECT_FALSE(cache.any_pinned());
  EXPECT_EQ(cache.try_allocate().data(), pin.data);
}

TEST_F(CacheTest, AFrameThatAnOperationSharesIsLentAfterItsEviction) {
  const Buffer being_sent = load(1)->frame;
  std::vector<Buffer> taken;
  while (Buffer frame = cache.try_allocate()) taken.push_back(frame);
  EXPECT_EQ(taken.size(), kFrames - 1);
  EXPECT_EQ(cache.lent_frames(), kFrames);
}

TEST_F(CacheTest, APinOutlivesItsThreadAndAnotherMayReleaseIt) {
  load(1);
  Cache::Pin pin;
  std::jthread([&] { pin = cache.try_pin(BlockId{1}); }).join();
  EXPECT_TRUE(cache.any_pinned());
  Cache::unpin(pin.count);
  EXPECT_FALSE(cache.any_pinned());
}

TEST_F(CacheTest, BlocksOfOneSetCanFillTheWholeCache) {
  std::vector<uint64_t> blocks;
  for (uint64_t block = 0; blocks.size() < kFrames; ++block) {
    if (SetIndex::hash_of(BlockId{block}) >> 56 == 0) blocks.push_back(block);
  }
  for (uint64_t block : blocks) EXPECT_EQ(contents(hold(block)), block);
  const auto in_set = [&](uint64_t block) { return cache.is_visible(BlockId{block}); };
  EXPECT_EQ(std::ranges::count_if(blocks, in_set), SetIndex::kWays);

  for (uint64_t block : blocks) {
    EXPECT_TRUE(read(block));
    cache.erase(*cache.find(BlockId{block}));
    EXPECT_FALSE(cache.find(BlockId{block}));
  }
}

TEST_F(CacheTest, ReadersNeverSeeAFrameChangeUnderTheirPins) {
  constexpr uint64_t kBlocks = 2 * kFrames;
  std::atomic<uint64_t> wrong = 0;
  std::vector<std::jthread> readers;
  for (unsigned seed = 0; seed < 4; ++seed) {
    readers.emplace_back([&, seed](const std::stop_token& stop) {
      std::minstd_rand random(seed + 1);
      while (!stop.stop_requested()) {
        const uint64_t block = random() % kBlocks;
        const Cache::Pin pin = cache.try_pin(BlockId{block});
        if (!pin) continue;
        wrong += contents(pin) != block;
        Cache::unpin(pin.count);
      }
    });
  }
  std::minstd_rand random(99);
  while (loads < 300'000 || cache.counters().hits < 300'000) {
    Cache::Entry* entry = load(random() % kBlocks);
    if (random() % 4 == 0) cache.erase(*entry);
  }
  readers.clear();
  EXPECT_EQ(wrong, 0);
  EXPECT_FALSE(cache.any_pinned());
}

}  // namespace
}  // namespace epocharray
