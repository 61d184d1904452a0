// Small reads take only their pages from the disk, and trust them no more than a whole block.
#include "storage/store/page_index.h"
#include "unit/storage/store/simulated_store.h"

namespace epocharray::store {
namespace {

constexpr Interval kInFirstPage{100, 300};
constexpr Interval kInSecondPage{8000, 8100};

class Pages : public SimulatedStore {
 protected:
  /// The bytes that the read took from the disk, or nothing if it found them corrupt.
  std::optional<uint64_t> cost_of(uint64_t block, Interval bytes, Token expected) {
    const uint64_t before = counters[Counter::disk_bytes_read];
    const Buffer into = block_of(0);
    const auto status = wait(store->read_part(BlockId{block}, IntervalSet(bytes), into));
    if (status == Store::Read::Status::corrupt) return std::nullopt;
    EXPECT_EQ(into.view().substr(bytes.begin, bytes.size()),
              block_of(expected).view().substr(bytes.begin, bytes.size()));
    return counters[Counter::disk_bytes_read] - before;
  }
};

TEST_F(Pages, ASmallReadTakesOnePage) {
  compresses = true;
  for (const Token token : {3, 4, 5}) {  // One of each encoded length.
    write_extents(0, 1, token);
    EXPECT_EQ(cost_of(7, kInFirstPage, token), kPageBytes);
    EXPECT_EQ(cost_of(7, kInSecondPage, token), kPageBytes);
  }
}

TEST_F(Pages, AfterARestartOnlyTheFirstReadTakesTheBlock) {
  write_extents(0, 1, 3);
  restart();
  if (store->prepared()) store->commit();
  EXPECT_EQ(cost_of(7, kInFirstPage, 3), kTestBlockBytes);
  EXPECT_EQ(cost_of(7, kInSecondPage, 3), kPageBytes);
}

TEST_F(Pages, AFlippedBitSpoilsOnlyItsPage) {
  write_extents(0, 1, 3);
  disk.flip_bit("blocks", store->place_of(BlockId{7}).offset + kPageBytes, 0);
  EXPECT_EQ(cost_of(7, kInFirstPage, 3), kPageBytes);
  EXPECT_EQ(cost_of(7, kInSecondPage, 3), std::nullopt);
  EXPECT_TRUE(store->has_corrupt_block(ExtentId{0}));
}

TEST_F(Pages, APageOfAnEarlierBlockInTheSameSlotIsCorrupt) {
  write_extents(0, 1, 3);
  write_extents(0, 1, 6);
  const sim::SimDisk before = disk;
  write_extents(0, 1, 9);
  disk.overwrite("blocks", before);
  for (uint64_t block = 0; block < kExtentBlocks; ++block) {
    EXPECT_EQ(cost_of(block, kInSecondPage, 9), std::nullopt);
  }
}

TEST(PageIndex, StaysWithinItsLimitAndKeepsTheLatest) {
  const Buffer block = block_of(3);
  const auto location = [&](uint32_t number) {
    return Location{{2 * number, kTestBlockBytes}, checksum(block.span())};
  };
  PageIndex index(500, 1000);
  for (uint32_t number = 0; number < 100; ++number) {
    index.insert(location(number).slot, PageSums(block.span(), kTestBlockBytes));
    EXPECT_TRUE(index.find(location(number)));
  }
  EXPECT_FALSE(index.has_room_for_written());
  EXPECT_TRUE(index.find(location(90)));
  EXPECT_FALSE(index.find(location(70)));
}

}  // namespace
}  // namespace epocharray::store
