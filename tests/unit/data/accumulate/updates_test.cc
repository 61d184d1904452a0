#include "data/accumulate/updates.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>
#include <utility>

namespace epocharray {
namespace {

using Record = std::vector<uint8_t>;
using Sums = std::map<uint64_t, Record>;

void add_to(Sums& sums, uint64_t index, const std::byte* value, uint32_t record_bytes) {
  Record& sum = sums.try_emplace(index, record_bytes).first->second;
  for (uint8_t& element : sum) element += static_cast<uint8_t>(*value++);
}

void take_into(Sums& sums, UpdateBuffer& buffer, const Strips& strips, uint32_t record_bytes) {
  const Updates updates = buffer.take();
  std::set<uint64_t> seen;
  for (uint64_t position = 0, last_strip = 0; position < updates.size(); ++position) {
    const uint64_t index = updates.index(position);
    ASSERT_TRUE(seen.insert(index).second);
    ASSERT_GE(strips.number_of(index), last_strip);
    last_strip = strips.number_of(index);
    add_to(sums, index, updates.value(position), record_bytes);
  }
}

TEST(UpdateBuffer, KeepsEverySumAndSortsByStrip) {
  std::mt19937_64 random(1);
  for (const uint32_t record_bytes : {1, 3, 4, 8, 12, 1000}) {
    for (const uint64_t records : {1ULL, 700ULL, 50'000ULL, 1ULL << 45}) {
      SCOPED_TRACE(testing::Message() << records << " records of " << record_bytes);
      const Strips strips(65536 / record_bytes);
      UpdateBuffer buffer(Combiner(Reduce::sum, "|u1", record_bytes), strips, 100'000);
      Sums expected;
      Sums found;
      for (int count = 0; count < 8000; ++count) {
        const uint64_t index = records - 1 - random() % (count % 3 == 0 ? 1 : records);
        std::vector<std::byte> value(record_bytes, static_cast<std::byte>(random()));
        value.back() = static_cast<std::byte>(random());
        add_to(expected, index, value.data(), record_bytes);
        buffer.add(index, value.data());
        if (buffer.is_full()) take_into(found, buffer, strips, record_bytes);
      }
      take_into(found, buffer, strips, record_bytes);
      EXPECT_TRUE(found == expected);
    }
  }
}

TEST(UpdateBuffer, AFewKeysNeverFillItEvenIfTheirLastBitsAreEqual) {
  UpdateBuffer buffer(Combiner(Reduce::sum, "<u8", 8), Strips(8192), 48'000);
  const uint64_t one = 1;
  for (uint64_t count = 0; count < 40'000; ++count) {
    buffer.add(count % 400 << 20, reinterpret_cast<const std::byte*>(&one));
    ASSERT_FALSE(buffer.is_full());
  }
  const Updates updates = buffer.take();
  ASSERT_EQ(updates.size(), 400);
  EXPECT_EQ(*updates.value(399), std::byte{100});
}

TEST(UpdateBuffer, TakesOfAMessageWhatFitsAndLeavesTheRest) {
  std::mt19937_64 random(2);
  std::vector<int64_t> steps;
  std::vector<std::byte> values;
  Sums expected;
  for (int64_t last = 0; steps.size() < 5000;) {
    const auto index = static_cast<int64_t>(random() % 30'000);
    steps.push_back(index - std::exchange(last, index));
    values.insert(values.end(), 3, static_cast<std::byte>(random()));
    add_to(expected, index, &values[values.size() - 3], 3);
  }
  const Strips strips(1365);
  UpdateBuffer buffer(Combiner(Reduce::sum, "|u1", 3), strips, 20'000);
  Sums found;
  int takes = 0;
  for (SentUpdates rest{steps, values.data()}; !rest.steps.empty(); ++takes) {
    buffer.add(rest);
    take_into(found, buffer, strips, 3);
  }
  EXPECT_GT(takes, 5);
  EXPECT_TRUE(found == expected);
}

TEST(Strips, AreShortAndEndWithTheirBlocks) {
  for (const uint64_t per_block : {1, 5461, 8192, 21'845, 65'536}) {
    const Strips strips(per_block);
    for (uint64_t index = 1; index < 3 * per_block; ++index) {
      const bool begins_strip = index % per_block % Strips::kMostRecords == 0;
      ASSERT_EQ(strips.number_of(index), strips.number_of(index - 1) + begins_strip);
    }
  }
}

}  // namespace
}  // namespace epocharray
