// What the cache keeps, counted in hits.
#include <gtest/gtest.h>

#include "unit/storage/cache/cache_user.h"

namespace epocharray {
namespace {

constexpr uint64_t kFrames = 256;
constexpr uint64_t kPrefetchDepth = 16;

struct ReplacementTest : testing::Test, CacheUser {
  ReplacementTest() : CacheUser(kFrames) {}

  /// The share of hits in one pass over the blocks from `first`.
  double read_all(uint64_t first, uint64_t count) {
    double hits = 0;
    for (uint64_t block = first; block < first + count; ++block) hits += read(block);
    return hits / static_cast<double>(count);
  }

  /// Goes on through a ring of other blocks, prefetching, and touching each several times.
  void scan(uint64_t count, uint64_t ring_blocks) {
    const auto block = [&](uint64_t step) { return 1'000'000 + step % ring_blocks; };
    for (const uint64_t end = scanned + count; scanned < end; ++scanned) {
      read(block(scanned));
      prefetch(block(scanned + kPrefetchDepth));
      read(block(scanned));
    }
  }

  uint64_t scanned = 0;
};

/// By the length of the scanned ring, in caches: the shorter ones come back within the history.
struct PressureTest : ReplacementTest, testing::WithParamInterface<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Rings, PressureTest, testing::Values(4, 6, 1000));

TEST_P(PressureTest, AReusedQuarterSurvivesLongScansWithHalfTheCachePinned) {
  for (uint64_t block = 0; block < kFrames / 2; ++block) hold(5000 + block);
  constexpr int kRounds = 100;
  double hit_rate = 0;
  for (int round = 0; round < kRounds; ++round) {
    hit_rate += read_all(0, kFrames / 4) / kRounds;
    scan(2 * kFrames, GetParam() * kFrames);
  }
  EXPECT_GE(hit_rate, 0.95);
  EXPECT_EQ(cache.counters().prefetches_evicted_unused, 0);
}

TEST_F(ReplacementTest, ALoopOfTwiceTheCacheKeepsMostOfWhatFits) {
  for (int pass = 0; pass < 10; ++pass) read_all(0, 2 * kFrames);
  EXPECT_GE(read_all(0, 2 * kFrames), 0.4);
}

TEST_F(ReplacementTest, ANewWorkingSetSoonReplacesAnOldOne) {
  constexpr uint64_t kBlocks = kFrames * 3 / 4;
  for (int pass = 0; pass < 100; ++pass) read_all(0, kBlocks);
  for (int pass = 0; pass < 4; ++pass) read_all(5000, kBlocks);
  EXPECT_GE(read_all(5000, kBlocks), 0.9);
}

TEST_F(ReplacementTest, AProgramThatReusesWhatItUsedLastFindsIt) {
  double hits = 0;
  for (uint64_t block = kFrames; block < 101 * kFrames; ++block) {
    read(block);
    hits += read(block - 1 - scramble(block) % (kFrames / 2));
  }
  EXPECT_GE(hits / (100 * kFrames), 0.9);
}

// As a sweep that reads its halo again, beside results that it writes and never looks at.
TEST_F(ReplacementTest, WhatIsNeverUsedAgainMakesRoomForWhatIs) {
  constexpr uint64_t kSteps = 100 * kFrames;
  constexpr uint64_t kLag = kFrames * 2 / 3;  // Beyond the reach of LRU.
  double hits = 0;
  for (uint64_t block = kLag; block < kLag + kSteps; ++block) {
    read(block);
    load(1'000'000 + block, Arrival::overwrite);
    hits += read(block - kLag);
  }
  EXPECT_GE(hits / kSteps, 0.9);
}

TEST_F(ReplacementTest, SpentBlocksGoFirstUnlessTheyAreUsedAgain) {
  read_all(0, kFrames / 2);
  cache.evict_first(BlockId{7});
  read(7);
  for (uint64_t block = 5000; block < 5000 + 20 * kFrames; ++block) {
    prefetch(block);
    read(block);
    cache.evict_first(BlockId{block});
  }
  EXPECT_EQ(read_all(0, kFrames / 2), 1);
  EXPECT_EQ(cache.counters().prefetches_evicted_unused, 0);
}

TEST_F(ReplacementTest, BlocksOfOtherMachinesOutlastThoseThatAreUsedAsOften) {
  double remote_hits = 0;
  for (int pass = 0; pass < 20; ++pass) {
    remote_hits = 0;
    for (uint64_t block = 0; block < 3 * kFrames; ++block) {
      const bool is_hit = read(block);
      if (block % 6 != 0) continue;
      remote_hits += is_hit;
      cache.note_remote(*cache.find(BlockId{block}));
    }
  }
  EXPECT_GE(remote_hits / (kFrames / 2), 0.9);
}

TEST_F(ReplacementTest, BlocksThatANeighbourHasGoFirstUnlessItHasLetGo) {
  uint64_t first_duplicate = kFrames / 2;
  cache.know_duplicates(
      [&](BlockId block) { return raw(block) >= first_duplicate && raw(block) < kFrames; });
  read_all(0, kFrames);
  const auto cached = [&](uint64_t first, uint64_t end) {
    uint64_t count = 0;
    for (uint64_t block = first; block < end; ++block) count += cache.is_visible(BlockId{block});
    return count;
  };
  read_all(1000, kFrames / 4);
  EXPECT_EQ(cached(0, kFrames / 2), kFrames / 2);

  // The oldest duplicates have gone. The rest are the only copies from now on, and the youngest.
  const uint64_t left = cached(kFrames / 2, kFrames);
  first_duplicate = kFrames;
  read_all(2000, kFrames / 8);
  EXPECT_EQ(cached(kFrames / 2, kFrames), left);
}

TEST_F(ReplacementTest, APrefetchOfACachedBlockKeepsIt) {
  read(1);
  for (uint64_t block = 5000; block < 5000 + 20 * kFrames; ++block) {
    read(block);
    ASSERT_TRUE(cache.keep(BlockId{1}));
  }
}

/// How many frames a choice looks at, on average, if only the first few have no obstacle.
uint64_t looks_per_choice(FrameIndex evictable, Replacement::Obstacle obstacle) {
  constexpr FrameIndex kMany = 10'000;
  constexpr uint64_t kMisses = 10'000;
  Replacement replacement(kMany);
  for (FrameIndex frame = 0; frame < kMany; ++frame) {
    replacement.admit(frame, BlockId{frame}, Arrival::demand);
  }
  uint64_t looks = 0;
  for (uint64_t block = kMany; block < kMany + kMisses; ++block) {
    const FrameIndex victim = replacement.choose_victim([&](FrameIndex frame) {
      ++looks;
      return frame < evictable ? Replacement::Obstacle::none : obstacle;
    });
    EXPECT_TRUE(evictable == 0 ? victim == kNoFrame : victim < evictable);
    if (victim == kNoFrame) continue;
    replacement.remove(victim, BlockId{block - 1});
    replacement.admit(victim, BlockId{block}, Arrival::demand);
  }
  return looks / kMisses;
}

TEST(Replacement, WithNearlyAllPinnedAChoiceLooksAtFewFrames) {
  EXPECT_LT(looks_per_choice(50, Replacement::Obstacle::pinned), 50);
}

TEST(Replacement, ADirtyFrameIsLookedAtOnce) {
  EXPECT_LT(looks_per_choice(1, Replacement::Obstacle::dirty), 3);
  EXPECT_LT(looks_per_choice(0, Replacement::Obstacle::dirty), 3);
}

TEST_F(ReplacementTest, APrefetchIsKeptForItsUseButNotForEver) {
  prefetch(1);
  prefetch(2);
  read_all(5000, kFrames * 3 / 2);
  EXPECT_TRUE(read(1));
  cache.recount_unused_prefetches();
  EXPECT_EQ(cache.unused_prefetches(), 1);

  read_all(6000, 2 * kFrames);
  EXPECT_EQ(cache.unused_prefetches(), 0);
  EXPECT_EQ(cache.counters().prefetches_evicted_unused, 1);
}

}  // namespace
}  // namespace epocharray
