#include "data/view/scatter_order.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <random>
#include <unordered_map>

namespace epocharray {
namespace {

/// Applies the slices as a scatter would, twice, and returns how many there were.
size_t expect_last_to_win(size_t count, const std::function<uint64_t(uint64_t)>& index_of) {
  std::mt19937_64 random(count);
  std::vector<uint64_t> indices(count);
  std::unordered_map<uint64_t, uint64_t> expected;
  for (size_t position = 0; position < count; ++position) {
    expected[indices[position] = index_of(random())] = position;
  }
  ScatterOrder order(indices);
  EXPECT_EQ(order.highest_index(), std::ranges::max(indices));
  size_t slices = 0;
  for (int pass = 0; pass < 2; ++pass) {
    std::unordered_map<uint64_t, uint64_t> written;
    slices = 0;
    for (order.rewind(); !order.at_end();) {
      const auto slice = order.next_slice();
      slices += slice.empty() ? 0 : 1;
      EXPECT_LE(slice.size(), std::max<size_t>(1 << 16, count / 32));
      EXPECT_EQ(std::ranges::adjacent_find(slice, std::greater_equal(), &ScatterOrder::Item::index),
                slice.end());
      for (const auto [index, position] : slice) written[index] = position;
    }
    EXPECT_TRUE(written == expected);
  }
  return slices;
}

TEST(ScatterOrder, SmallScattersAreOneSlice) {
  for (const size_t count : {1, 2, 255, 256, 1 << 16}) {
    EXPECT_EQ(expect_last_to_win(count, [](uint64_t bits) { return bits % 100; }), 1U);
    EXPECT_EQ(expect_last_to_win(count, [](uint64_t bits) { return bits >> 10; }), 1U);
  }
}

TEST(ScatterOrder, LargeOnesAreCutHoweverTheirIndicesAreSpread) {
  EXPECT_GT(expect_last_to_win(300'000, [](uint64_t bits) { return 5000 + bits % 400'000; }), 4U);
  EXPECT_GT(expect_last_to_win(300'000, [](uint64_t) { return 7; }), 4U);
  const auto skewed = [](uint64_t bits) { return bits % 1000 == 0 ? bits >> 20 : bits % 3000; };
  EXPECT_LT(expect_last_to_win(2'200'000, skewed), 64U);
}

TEST(ScatterOrder, APassMayBeAbandoned) {
  std::vector<uint64_t> indices(200'000, 3);
  indices.back() = 1 << 20;
  ScatterOrder order(indices);
  const uint64_t first = order.next_slice().front().position;
  order.next_slice();
  order.rewind();
  EXPECT_EQ(order.next_slice().front().position, first);
}

}  // namespace
}  // namespace epocharray
