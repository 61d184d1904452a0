#include "data/fetch/line_cache.h"

#include <gtest/gtest.h>

#include "base/hash.h"
#include "sim/random.h"
#include "sim/world.h"

namespace epocharray {
namespace {

constexpr uint32_t kBlockBytes = 16 << 10;
constexpr size_t kFrames = 64;

class Lines : public testing::Test {
 protected:
  void TearDown() override { scope.clear(); }

  static std::vector<std::byte> committed(BlockId block, Interval bytes) {
    std::vector<std::byte> contents;
    for (uint32_t offset = bytes.begin; offset < bytes.end; ++offset) {
      contents.push_back(static_cast<std::byte>(scramble(raw(block) * kBlockBytes + offset)));
    }
    return contents;
  }

  /// Reads as a worker does. Returns whether it was a hit.
  bool read(BlockId block, Interval bytes) {
    std::vector<std::byte> found(bytes.size());
    const bool is_expected = lines.contains(block, bytes);
    EXPECT_EQ(lines.read(block, bytes, found.data()), is_expected);
    if (is_expected) {
      EXPECT_TRUE(found == committed(block, bytes));
    } else {
      lines.insert(block, lines.widened(bytes), committed(block, lines.widened(bytes)).data());
    }
    return is_expected;
  }

  /// Each of the first `records` lies in a block of its own, and most lie across lines.
  int hits_in(int reads, uint64_t records) {
    int hits = 0;
    for (; reads > 0; --reads) {
      const uint64_t record = random.below(records);
      const auto begin = static_cast<uint32_t>(scramble(record) % (kBlockBytes - 200));
      hits += read(BlockId{record}, {begin, begin + 200}) ? 1 : 0;
    }
    return hits;
  }

  sim::World world{1};
  sim::Random random{1};
  Context context{world.new_loop()};
  Cache cache{context.loop, kFrames, kBlockBytes};
  Scope scope;
  LineCache lines{context, cache, kBlockBytes, scope};
};

TEST_F(Lines, GrowToHoldTheBusyRecords) {
  hits_in(20'000, 300);
  EXPECT_GT(hits_in(1000, 300), 950);
  EXPECT_LE(cache.lent_frames(), kFrames / 3);
}

TEST_F(Lines, TakeNoFrameIfNothingIsReadAgain) {
  EXPECT_EQ(hits_in(20'000, 1'000'000), 0);
  EXPECT_EQ(cache.lent_frames(), 0);
}

TEST_F(Lines, KeepBusyRecordsThroughAStreamOfOthers) {
  hits_in(20'000, 300);
  int hits = 0;
  for (int round = 0; round < 100; ++round) {
    hits += hits_in(100, 100);
    hits_in(200, 1'000'000);
  }
  EXPECT_GT(hits, 9000);
}

TEST_F(Lines, GiveBackAllFramesOnDemand) {
  hits_in(20'000, 300);
  ASSERT_GT(cache.lent_frames(), 0);
  cache.exhausted().notify_all();
  context.loop.run_ready();
  EXPECT_EQ(hits_in(20'000, 300), 0);
  EXPECT_EQ(cache.lent_frames(), 0);
}

}  // namespace
}  // namespace epocharray
