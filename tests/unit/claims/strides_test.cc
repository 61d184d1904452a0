#include "claims/strides.h"

#include <gtest/gtest.h>

namespace epocharray {
namespace {

constexpr uint32_t kExtentBytes = 1000;

struct StridesTest : testing::Test {
  IntervalSet claim(uint64_t position, uint32_t size) {
    const auto begin = static_cast<uint32_t>(position % kExtentBytes);
    const Interval bytes{begin, begin + size};
    return strides.bytes_of(strides.note(ExtentId{position / kExtentBytes}, bytes), bytes);
  }

  Strides strides{kExtentBytes};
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

TEST_F(StridesTest, StreamsMayTakeTurns) {
  for (uint64_t step = 0; step < 5; ++step) {
    EXPECT_EQ(claim(20 * step, 10).empty(), step < 2);
    EXPECT_EQ(claim(50 * kExtentBytes + 30 * step, 10).empty(), step < 2);
  }
}

}  // namespace
}  // namespace epocharray
