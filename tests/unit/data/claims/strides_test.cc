#include "data/claims/strides.h"

#include <gtest/gtest.h>

namespace epocharray {
namespace {

constexpr uint32_t kBlockBytes = 100;
constexpr uint32_t kExtentBytes = kBlockBytes * kExtentBlocks;

struct StridesTest : testing::Test {
  IntervalSet claim(uint64_t position, uint32_t size) {
    const auto begin = static_cast<uint32_t>(position % kExtentBytes);
    const Interval bytes{begin, begin + size};
    return strides.bytes_of(strides.note(ExtentId{position / kExtentBytes}, bytes, used_bytes),
                            bytes);
  }

  Strides strides{kBlockBytes};
  uint32_t used_bytes = kBlockBytes;
};

TEST_F(StridesTest, AGuessNeedsTwoEqualSteps) {
  EXPECT_TRUE(claim(0, 10).empty());
  EXPECT_TRUE(claim(30, 10).empty());
  EXPECT_TRUE(claim(70, 10).empty());
  IntervalSet expected({150, 160});
  expected.add({190, 200});
  EXPECT_EQ(claim(110, 10), expected);
}

TEST_F(StridesTest, AStreamGoesOnInTheNextExtentButAGuessEndsWithIt) {
  for (uint64_t position = 0; position < kExtentBytes; position += 100) claim(position, 100);
  EXPECT_EQ(claim(kExtentBytes, 100), IntervalSet({100, kExtentBytes}));
}

// Every other record of 30 bytes, of which a block holds three.
TEST_F(StridesTest, AStreamGoesOnAcrossThePaddingOfBlocks) {
  used_bytes = 90;
  claim(0, 30);
  claim(60, 40);
  IntervalSet expected({200, 230});
  expected.add({260, 300});
  EXPECT_EQ(claim(130, 30), expected);
}

TEST_F(StridesTest, StreamsMayBeInterleaved) {
  for (uint64_t step = 0; step < 5; ++step) {
    EXPECT_EQ(claim(20 * step, 10).empty(), step < 2);
    EXPECT_EQ(claim(50 * kExtentBytes + 30 * step, 10).empty(), step < 2);
  }
}

}  // namespace
}  // namespace epocharray
