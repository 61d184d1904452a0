#include "dataflow/formats/file_checksum.h"

#include <gtest/gtest.h>

#include <random>

namespace epocharray::dataflow {
namespace {

std::vector<std::int64_t> sums_of(const FileChecksum& checksum) {
  return {checksum.sums().begin(), checksum.sums().end()};
}

std::vector<std::int64_t> sums_at(std::uint64_t offset, std::span<const std::byte> bytes) {
  FileChecksum checksum;
  checksum.add(offset, bytes);
  return sums_of(checksum);
}

TEST(FileChecksum, IsTheSameHoweverTheBytesAreCut) {
  std::mt19937 random(1);
  std::vector<std::byte> bytes(50'000);
  for (std::byte& byte : bytes) byte = static_cast<std::byte>(random());
  const std::uint64_t start = FileChecksum::kLanes * FileChecksum::kStripeBytes - 20'001;
  FileChecksum total;
  for (std::size_t done = 0, count = 0; done < bytes.size(); done += count) {
    count = std::min<std::size_t>(random() % (done % 2 ? 7 : 6000), bytes.size() - done);
    total.add(sums_at(start + done, std::span(bytes).subspan(done, count)));
  }
  EXPECT_EQ(sums_of(total), sums_at(start, bytes));
  EXPECT_NE(total.sums().front(), 0);
  EXPECT_NE(total.sums().back(), 0);
}

TEST(FileChecksum, DependsOnWhereTheBytesAre) {
  const std::vector bytes(8, std::byte{0x80});
  const std::uint64_t round = FileChecksum::kLanes * FileChecksum::kStripeBytes;
  for (const std::uint64_t offset : {1UL, 8UL, 4096UL, round})
    EXPECT_NE(sums_at(offset, bytes), sums_at(0, bytes)) << offset;
}

TEST(FileContents, AnOlderVersionsSizeAndTimeAreNoChecksum) {
  const FileContents saved{1 << 23, {INT64_MIN, 7}};
  EXPECT_EQ(FileContents::decode(saved.encode()).sums, saved.sums);
  const FileContents older = FileContents::decode("4096 1799411669.125");
  EXPECT_EQ(older.bytes, 4096U);
  EXPECT_TRUE(older.sums.empty());
  EXPECT_TRUE(FileContents::decode(older.encode()).lacks_checksum());
}

}  // namespace
}  // namespace epocharray::dataflow
