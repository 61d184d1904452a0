#include "ledger/backends/record_split.h"

#include <gtest/gtest.h>

namespace epocharray {
namespace {

TEST(RecordSplit, AChangeAtTheEndIsAllThatTravels) {
  const std::string lists(100'000, 'x');
  RecordSplit writer, reader;
  const RecordSplit::Parts first = writer.split(0, lists + "one", 10);
  writer.join(1, first);
  const RecordSplit::Parts second = writer.split(1, lists + "two", 20);
  EXPECT_FALSE(second.base);
  EXPECT_LT(second.delta.size(), 30U);

  EXPECT_EQ(reader.join(2, second), std::nullopt);
  EXPECT_EQ(reader.join(1, first), lists + "one");
  EXPECT_EQ(reader.join(2, second), lists + "two");
  EXPECT_TRUE(reader.split(3, lists + "three", 30).base) << "another may have changed the base";
  EXPECT_THROW(reader.join(3, {"short"}), std::runtime_error);
}

TEST(RecordSplit, ADamagedBaseNeverGivesAnotherRecord) {
  std::string record;
  for (int number = 0; number < 1000; ++number) record += std::to_string(number * number);
  const RecordSplit::Parts sound = RecordSplit().split(0, record, 10);
  for (size_t byte = 0; byte < sound.base->size(); ++byte) {
    RecordSplit::Parts flipped = sound, cut = sound;
    (*flipped.base)[byte] ^= 1;
    cut.base->resize(byte);
    for (const RecordSplit::Parts& parts : {flipped, cut}) {
      try {
        EXPECT_EQ(RecordSplit().join(1, parts).value_or(record), record);
      } catch (const std::runtime_error&) {
        // That is the usual answer.
      }
    }
  }
}

}  // namespace
}  // namespace epocharray
