// How much disk the store takes, what it gives back, and what an epoch costs.
#include <gmock/gmock.h>

#include "epocharray/errors.hpp"
#include "unit/storage/store/simulated_store.h"

namespace epocharray::store {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr uint64_t kExtentBytes = uint64_t{kExtentBlocks} * kTestBlockBytes;
/// The manifest of a small store, and the few slots that are not worth giving back.
constexpr uint64_t kOverheadBytes = 1 << 20;

class StoreSpace : public SimulatedStore {
 protected:
  /// Commits extent after extent, and then block after block, until not one more fits.
  uint64_t fill_up() {
    uint64_t blocks = 0;
    for (const uint64_t count : {kExtentBlocks, 1U}) {
      try {
        for (;; blocks += count) {
          stage(blocks, count, 1);
          commit({.gained = {extent_of(BlockId{blocks})}});
        }
      } catch (const OutOfDisk&) {
        store->rollback();
      }
    }
    return blocks;
  }

  void expect_dropping_works(uint64_t blocks) {
    const uint64_t full_bytes = settled_bytes();
    for (int epoch = 0; epoch < 300; ++epoch) commit({.delta = "idle epochs use up the log too"});
    for (uint64_t block = 0; block < blocks / 2; ++block) store->stage_zeros(BlockId{block});
    commit(
        {.dropped = extents(blocks / 2 / kExtentBlocks, blocks), .delta = std::string(999, 'x')});
    EXPECT_LT(settled_bytes(), full_bytes / 4);
    write_extents(0, 2, 5);
    EXPECT_EQ(read(40), 5);
  }
};

TEST_F(StoreSpace, ZerosCostNothing) {
  const uint64_t empty_bytes = settled_bytes();
  commit({.gained = extents(0, 100)});
  EXPECT_EQ(read(1234), 0);
  EXPECT_EQ(settled_bytes(), empty_bytes);
}

TEST_F(StoreSpace, DroppingAndDiscardingGiveTheDiskBack) {
  write_extents(0, 60, 1);
  EXPECT_GE(settled_bytes(), 60 * kExtentBytes);
  commit({.dropped = extents(0, 20)});
  EXPECT_LE(settled_bytes(), 40 * kExtentBytes + kOverheadBytes);
  for (uint64_t block = 20 * kExtentBlocks; block < 60 * kExtentBlocks; block += 2) {
    store->stage_zeros(BlockId{block});
  }
  commit();
  EXPECT_LE(settled_bytes(), 20 * kExtentBytes + kOverheadBytes);
  EXPECT_EQ(read(21 * kExtentBlocks + 1), 1);

  const size_t file_bytes = disk.contents("blocks").size();
  write_extents(100, 30, 2);
  EXPECT_EQ(disk.contents("blocks").size(), file_bytes) << "holes are filled first";
}

TEST_F(StoreSpace, WhileTheFileIsInUseLongRunsGoBackAtOnceAndShortOnesLater) {
  write_extents(0, 60, 1);
  for (uint64_t block = 0; block < 20 * kExtentBlocks; block += 2) {
    store->stage_zeros(BlockId{block});
  }
  commit({.dropped = extents(20, 40)});
  const uint64_t releases_before = disk.counts.releases;
  for (const Time end = loop.now() + 1s; loop.now() < end;) ASSERT_EQ(read(1), 1);
  EXPECT_LE(store->allocated_bytes(), 20 * kExtentBytes + kOverheadBytes);
  EXPECT_LE(disk.counts.releases - releases_before, 15);
  wait(store->close());
  EXPECT_EQ(store->unused_bytes(), 0);
}

TEST_F(StoreSpace, MuchSpaceGoesBackOnlyAfterAWhile) {
  const uint64_t count = (40 << 20) / kExtentBytes;
  const auto read_for = [&](Duration time) {
    for (const Time end = loop.now() + time; loop.now() < end;) ASSERT_EQ(read(1), 1);
  };
  write_extents(0, 1 + count, 1);
  commit({.dropped = extents(1, count)});
  read_for(2s);
  EXPECT_GE(store->allocated_bytes(), count * kExtentBytes);
  read_for(4s);
  EXPECT_LE(store->allocated_bytes(), kExtentBytes + kOverheadBytes);
}

TEST_F(StoreSpace, SpaceStaysForHalfAMinuteWhileMuchIsWritten) {
  const uint64_t count = (40 << 20) / kExtentBytes;
  write_extents(0, 1 + 3 * count, 1);
  commit({.dropped = extents(1, 3 * count)});
  const Time dropped_at = loop.now();
  const auto write_until = [&](Duration time) {
    while (loop.now() < dropped_at + time) {
      const Time next = loop.now() + 2500ms;
      stage(kExtentBlocks, count * kExtentBlocks, 2);
      store->rollback();
      while (loop.now() < next) ASSERT_EQ(read(1), 1);
    }
  };
  write_until(12s);
  EXPECT_GE(store->allocated_bytes(), 3 * count * kExtentBytes);
  write_until(38s);
  EXPECT_LE(store->allocated_bytes(), 2 * count * kExtentBytes);
}

TEST_F(StoreSpace, ASteadyJobNeitherGrowsNorThrashes) {
  write_extents(0, 40, 1);
  const auto run_epoch = [&](uint64_t epoch) {
    stage(epoch % 10 * 4 * kExtentBlocks, 4 * kExtentBlocks, epoch + 2);
    epoch % 2 == 0 ? write_extents(100, 6, 9) : commit({.dropped = extents(100, 6)});
  };
  for (uint64_t epoch = 0; epoch < 10; ++epoch) run_epoch(epoch);
  const uint64_t steady_bytes = settled_bytes();
  const sim::SimDisk::Counts before = disk.counts;
  for (uint64_t epoch = 10; epoch < 150; ++epoch) run_epoch(epoch);
  EXPECT_EQ(settled_bytes(), steady_bytes);
  EXPECT_EQ(disk.counts.releases, before.releases);
  EXPECT_LE(steady_bytes, (40 + 4 + 6) * kExtentBytes + kOverheadBytes);
}

TEST_F(StoreSpace, SpaceKeptForRewritesGoesBackWhenTheyStop) {
  write_extents(0, 20, 1);
  write_extents(0, 20, 2);
  EXPECT_GE(settled_bytes(), 40 * kExtentBytes);
  for (int epoch = 0; epoch < 20; ++epoch) commit();
  EXPECT_LE(settled_bytes(), 20 * kExtentBytes + kOverheadBytes);
}

TEST_F(StoreSpace, AFullQuotaRefusesWritesButNotDrops) {
  options.quota_bytes = 8 << 20;
  start_afresh();
  const uint64_t blocks = fill_up();
  EXPECT_GE(blocks * kTestBlockBytes, options.quota_bytes * 9 / 10);
  EXPECT_LE(settled_bytes(), options.quota_bytes);
  EXPECT_THAT([&] { stage(0, 1, 2); },
              ThrowsMessage<OutOfDisk>(AllOf(HasSubstr("host/3"), HasSubstr("8388608"))));
  store->rollback();
  expect_dropping_works(blocks);
}

// The quota is counted in whole blocks, so a short encoded block can be refused while a page of it
// is left.
TEST_F(StoreSpace, AFullQuotaIsNotTakenForAFullFileSystem) {
  compresses = true;
  for (uint64_t pages = 256; pages < 260; ++pages) {
    for (const Token token : {1, 2}) {
      options.quota_bytes = pages * kPageBytes;
      start_afresh();
      EXPECT_THAT([&] { stage(0, pages, token); }, ThrowsMessage<OutOfDisk>(HasSubstr("quota is")));
    }
  }
}

TEST_F(StoreSpace, AFullFileSystemRefusesWritesButNotDrops) {
  disk.faults.capacity_bytes = 8 << 20;
  const uint64_t blocks = fill_up();
  disk.faults.capacity_bytes = disk.allocated_bytes();
  EXPECT_THAT([&] { stage(0, 1, 2); }, ThrowsMessage<OutOfDisk>(HasSubstr("file system is full")));
  store->rollback();
  expect_dropping_works(blocks);
}

TEST_F(StoreSpace, ThereIsRoomToDropEverythingWhereverTheLogStands) {
  constexpr uint64_t kExtents = 2'000;
  for (uint64_t extent = 0; extent < kExtents; ++extent) stage(extent * kExtentBlocks, 1, 1);
  commit({.gained = extents(0, kExtents)});
  disk.faults.capacity_bytes = settled_bytes();
  for (uint64_t epoch = 0; epoch < options.log_bytes / kPageBytes; ++epoch) {
    commit();
    settled_bytes();
    const sim::SimDisk before = disk;
    for (const ExtentId extent : extents(0, kExtents)) store->stage_zeros(block_at(extent, 0));
    commit({.delta = std::string(8 * kExtents, 'x')});
    store.reset();
    access.reset();
    disk = before;
    restart();
  }
}

// Encoded blocks of these take one page and two.
constexpr Token kShort = 2;
constexpr Token kLong = 3;

TEST_F(StoreSpace, ACompressedBlockTakesOnlyItsPages) {
  compresses = true;
  write_extents(0, 100, kShort);
  commit();
  EXPECT_LE(settled_bytes(), 100 * kExtentBytes / 2 + kOverheadBytes);
}

TEST_F(StoreSpace, GapsAreGivenBackBeforeAWriteIsRefused) {
  compresses = true;
  options.quota_bytes = 8 << 20;
  start_afresh();
  constexpr uint64_t kExtents = 48;  // Three quarters of the quota.
  write_extents(0, kExtents, kShort);
  // A second round teaches the store to keep what is freed.
  for (int round = 0; round < 2; ++round) {
    stage(kExtents * kExtentBlocks, 8 * kExtentBlocks, kShort);
    commit();
  }
  for (uint64_t block = 0; block < kExtents * kExtentBlocks; block += 2) {
    store->stage_zeros(BlockId{block});
  }
  commit();
  settled_bytes();
  ASSERT_GE(store->unused_bytes(), 4 * kExtentBytes);
  const uint64_t free_bytes = options.quota_bytes - settled_bytes() + store->unused_bytes();
  write_extents(100, free_bytes / kExtentBytes - 1, kLong);
  EXPECT_LE(settled_bytes(), options.quota_bytes);
  EXPECT_EQ(read(1), kShort);
}

TEST_F(StoreSpace, RewritingAtRandomWithOtherLengthsLeavesTheFileCompact) {
  compresses = true;
  constexpr uint64_t kExtents = 40;
  write_extents(0, kExtents, kLong);
  sim::Random random(1);
  for (int epoch = 0; epoch < 100; ++epoch) {
    for (int write = 0; write < 100; ++write) {
      stage(random.below(kExtents * kExtentBlocks), 1, random.pick({kShort, kLong}));
    }
    commit();
  }
  EXPECT_LE(settled_bytes(), kExtents * kExtentBytes * 3 / 4 * 1.1 + kOverheadBytes);
  EXPECT_LE(disk.contents("blocks").size(), kExtents * kExtentBytes * 1.2);
}

TEST_F(StoreSpace, AWriteWaitsForTheSlotsThatACommitFrees) {
  options.quota_bytes = 8 << 20;
  start_afresh();
  fill_up();
  store->stage_zeros(BlockId{0});
  commit();
  for (Token token = 2; token < 50; ++token) {  // One slot goes round.
    stage(1, 1, token);
    commit();
  }
  EXPECT_EQ(read(1), 49);
}

TEST_F(StoreSpace, TheLogIsBoundedAndAnIdleEpochCostsOneWriteAndOneSync) {
  constexpr uint64_t kEpochs = 20'000;
  const uint64_t first_bytes = settled_bytes();
  const sim::SimDisk::Counts before = disk.counts;
  for (uint64_t epoch = 0; epoch < kEpochs; ++epoch) commit({.delta = "d"});
  EXPECT_EQ(settled_bytes(), first_bytes);
  EXPECT_LE(disk.counts.writes - before.writes, kEpochs * 1.04);
  EXPECT_LE(disk.counts.syncs - before.syncs, kEpochs * 1.04);
  restart();
  EXPECT_EQ(store->committed().epoch, Epoch{kEpochs});
  EXPECT_LE(store->take_metadata().deltas.size(), options.log_bytes / kPageBytes);
}

TEST_F(StoreSpace, ALargeCheckpointIsRareAndComesBackWhole) {
  for (uint64_t word = 0; snapshot.size() < (3 << 20); ++word) snapshot += std::to_string(word);
  commit({.gained = extents(0, 50'000), .delta = snapshot});
  settled_bytes();
  const uint64_t written_before = disk.counts.written_bytes;
  constexpr uint64_t kEpochs = 3'000;
  for (uint64_t epoch = 0; epoch < kEpochs; ++epoch) commit();
  EXPECT_LE(disk.counts.written_bytes - written_before, 3 * kEpochs * kPageBytes);
  restart();
  EXPECT_EQ(store->held(), extents(0, 50'000));
  EXPECT_TRUE(store->take_metadata().snapshot == snapshot);

  store->commit();
  snapshot = "small again";
  commit({.dropped = extents(0, 50'000)});
  wait(store->quiesce());
  store->checkpoint(snapshot);
  EXPECT_LE(settled_bytes(), kOverheadBytes);
}

TEST_F(StoreSpace, SealsShareTheirSyncs) {
  const uint64_t syncs_before = disk.counts.syncs;
  TaskGroup seals(loop);
  for (const ExtentId extent : extents(0, 200)) seals.spawn(store->seal(extent));
  wait(seals.wait());
  EXPECT_LE(disk.counts.syncs - syncs_before, 2);
  restart();
  EXPECT_EQ(store->held(), extents(0, 200));
}

TEST_F(StoreSpace, ALogThatAbortsHaveSwollenShrinksAtTheNextCommit) {
  for (int attempt = 0; attempt < 1'000; ++attempt) {
    prepare();
    store->rollback();
  }
  EXPECT_GT(settled_bytes(), kOverheadBytes);
  commit();
  EXPECT_LE(settled_bytes(), kOverheadBytes);
}

}  // namespace
}  // namespace epocharray::store
