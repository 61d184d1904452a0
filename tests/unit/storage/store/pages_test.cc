// Small reads take only their pages from the disk, and trust them no more than a whole block.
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

  void crash_and_restart() {
    restart();
    if (store->prepared()) store->commit();
  }
  void close_and_restart() {
    wait(store->close());
    restart();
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

TEST_F(Pages, TheFirstReadOfALaterJobTakesAPageToo) {
  write_extents(0, 1, 3);
  close_and_restart();
  EXPECT_EQ(cost_of(7, kInFirstPage, 3), 2 * kPageBytes) << "one has the checksums";
  for (uint64_t block = 0; block < kExtentBlocks; ++block) {
    EXPECT_EQ(cost_of(block, kInSecondPage, 3), kPageBytes);
  }
  EXPECT_EQ(counters[Counter::page_reads], 1 + kExtentBlocks);
  EXPECT_GT(settled_bytes(), 0);
}

TEST_F(Pages, TheFirstReadOfACompressedBlockTakesItsLastPageToo) {
  compresses = true;
  write_extents(0, 1, 4);
  close_and_restart();
  EXPECT_EQ(cost_of(0, kInSecondPage, 4), 2 * kPageBytes) << "one has the checksums";
  EXPECT_EQ(cost_of(7, kInFirstPage, 4), 2 * kPageBytes);
  EXPECT_EQ(cost_of(7, kInFirstPage, 4), kPageBytes);
  EXPECT_EQ(counters[Counter::page_reads], 3);
}

TEST_F(Pages, ACrashLosesOnlyRecentChecksumsAndAReadBringsThemBack) {
  write_extents(0, 1, 3);
  world.run_for(1min);
  write_extents(1, 1, 3);
  crash_and_restart();
  cost_of(0, kInFirstPage, 3);
  EXPECT_EQ(cost_of(7, kInFirstPage, 3), kPageBytes);
  EXPECT_EQ(cost_of(kExtentBlocks, kInFirstPage, 3), kTestBlockBytes);
  close_and_restart();
  cost_of(0, kInFirstPage, 3);
  EXPECT_EQ(cost_of(kExtentBlocks, kInSecondPage, 3), kPageBytes);
}

TEST_F(Pages, DamagedChecksumsCostOnlyAWholeRead) {
  write_extents(0, 1, 3);
  close_and_restart();
  disk.flip_bit("page-sums", store->place_of(BlockId{7}).offset / kPageBytes * 4, 0);
  cost_of(0, kInFirstPage, 3);
  EXPECT_EQ(cost_of(7, kInFirstPage, 3), kPageBytes + kTestBlockBytes);
  EXPECT_EQ(cost_of(7, kInFirstPage, 3), kPageBytes);
  EXPECT_FALSE(store->has_corrupt_block(ExtentId{0}));
}

TEST_F(Pages, OldChecksumsDoNotVouchForOldPages) {
  write_extents(0, 1, 3);
  close_and_restart();
  const sim::SimDisk before = disk;
  const uint64_t offset = store->place_of(BlockId{0}).offset;
  for (const Token token : {6, 9}) write_extents(0, 1, token);
  ASSERT_EQ(store->place_of(BlockId{0}).offset, offset);
  close_and_restart();
  for (const char* name : {"blocks", "page-sums"}) disk.overwrite(name, before);
  for (uint64_t block = 0; block < kExtentBlocks; ++block) {
    EXPECT_EQ(cost_of(block, kInFirstPage, 9), std::nullopt);
  }
}

TEST_F(Pages, ChecksumsOutgrowTheirMemoryAndAreWrittenOnce) {
  constexpr uint64_t kExtents = 160;  // 10 leaves, of which 8 fit.
  options.table_bytes = 0;
  start_afresh();
  write_extents(0, kExtents, 3);
  close_and_restart();
  const uint64_t block_bytes = kExtents * kExtentBlocks * kTestBlockBytes;
  EXPECT_LE(counters[Counter::disk_bytes_written], block_bytes + block_bytes / 500);
  for (uint64_t extent = 0; extent < kExtents; ++extent) {
    cost_of(extent * kExtentBlocks, kInFirstPage, 3);
  }
  EXPECT_EQ(counters[Counter::page_reads], kExtents);
}

TEST_F(Pages, AnEmptyStoreKeepsNoChecksums) {
  write_extents(0, 1, 3);
  close_and_restart();
  commit({.dropped = extents(0, 1)});
  wait(store->close());
  EXPECT_TRUE(disk.contents("page-sums").empty());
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

}  // namespace
}  // namespace epocharray::store
