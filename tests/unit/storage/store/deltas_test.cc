// Blocks with few changed bytes are saved as deltas. crash_test.cc has them under power losses.
#include <malloc.h>

#include <cstring>
#include <map>

#include "sim/random.h"
#include "storage/store/replay.h"
#include "storage/store/shadow_store.h"
#include "unit/storage/store/simulated_store.h"

namespace epocharray::store {
namespace {

class Deltas : public SimulatedStore {
 protected:
  static constexpr uint64_t kBlocks = 2 * kExtentBlocks;

  void SetUp() override {
    start_afresh();
    write_extents(0, 2, 4);
    wait(store->record_commit());
    for (uint64_t block = 0; block < kBlocks; ++block) expected[block] = block_of(4);
  }

  /// Stages new bytes as a replica does. Returns whether they became a delta.
  bool change(uint64_t block, Interval bytes) {
    for (std::byte& byte : expected[block].span().subspan(bytes.begin, bytes.size())) {
      byte = static_cast<std::byte>(random.bits());
    }
    const Buffer contents = block_of(1);
    copy(IntervalSet(bytes), expected[block], contents);
    if (wait(store->stage_delta(BlockId{block}, IntervalSet(bytes), contents))) return true;
    wait(store->stage(BlockId{block}, expected[block], checksum(expected[block].span())));
    return false;
  }

  void change_somewhere(uint64_t block, uint32_t bytes) {
    const auto begin = static_cast<uint32_t>(random.below(kTestBlockBytes - bytes));
    change(block, {begin, begin + bytes});
  }

  void save() {
    wait(store->write_deltas());
    commit();
    wait(store->record_commit());
  }

  /// False if the block is corrupt. Wrong bytes fail the test.
  bool is_intact(uint64_t block, Store::Version version = Store::Version::committed) {
    const Buffer into = block_of(0);
    const Store::Read read = wait(store->read(BlockId{block}, version, into));
    if (read.status == Store::Read::Status::corrupt) return false;
    EXPECT_TRUE(into.view() == expected[block].view()) << "block " << block;
    return true;
  }

  Replayed manifest() const {
    const std::string first = disk.contents("manifest.0"), second = disk.contents("manifest.1");
    return replay({first, second}, "");
  }
  uint64_t offset_of_delta(uint64_t block) const {
    return deltas_in(manifest().held, BlockId{block}).back().offset();
  }

  sim::Random random{1};
  std::map<uint64_t, Buffer> expected;
};

TEST_F(Deltas, ShareTheirPagesAndLeaveTheirBlocksUnread) {
  const Counters before = counters;
  for (uint64_t block = 0; block < kBlocks; ++block) EXPECT_TRUE(change(block, {100, 160}));
  save();
  EXPECT_EQ(counters[Counter::disk_bytes_written],
            before[Counter::disk_bytes_written] + kPageBytes);
  EXPECT_EQ(counters[Counter::disk_bytes_read], before[Counter::disk_bytes_read]);
  restart();
  EXPECT_EQ(counters[Counter::unmerged_bytes], kBlocks * kTestBlockBytes);
  for (uint64_t block = 0; block < kBlocks; ++block) EXPECT_TRUE(is_intact(block));
}

TEST_F(Deltas, OnOnePageCostAScanOneReadAndHideNoLaterDamage) {
  for (uint64_t block = 0; block < kBlocks; ++block) change(block, {100, 160});
  save();
  for (uint64_t block = 0; block < kBlocks; ++block) EXPECT_TRUE(is_intact(block));
  EXPECT_EQ(counters[Counter::disk_bytes_read], kBlocks * kTestBlockBytes + kPageBytes);
  disk.flip_bit("blocks", offset_of_delta(0), 0);
  world.run_for(1s);
  EXPECT_FALSE(is_intact(0));
}

TEST_F(Deltas, ThatAreOverwrittenAreDroppedUnread) {
  for (int epoch = 0; epoch < 20; ++epoch) {
    EXPECT_TRUE(change(0, {1024, 3072}));
    save();
  }
  EXPECT_EQ(counters[Counter::disk_bytes_read], 0);
  EXPECT_TRUE(is_intact(0));
}

TEST_F(Deltas, GiveTheEncodingOfTheWholeBlock) {
  change(0, {0, 1});
  save();
  const Buffer into = block_of(0);
  const Store::Read read = wait(store->read_encoded(BlockId{0}, Store::Version::committed, into));
  const Buffer encoded = compress(expected[0].data(), block_of(0));
  ASSERT_LT(encoded.size(), kTestBlockBytes);
  EXPECT_TRUE(into.view().substr(0, read.encoded_bytes) == encoded.view());
  EXPECT_EQ(read.checksum, checksum(encoded.span()));
}

TEST_F(Deltas, AreHealedDurablyWhereverTheDamageLies) {
  for (const uint64_t block : {0, 1}) change(block, {0, 50});
  save();
  disk.flip_bit("blocks", offset_of_delta(0) + 10, 0);
  disk.flip_bit("blocks", store->place_of(BlockId{1}).offset + 10, 0);  // Beneath its delta.
  for (const uint64_t block : {0, 1}) {
    EXPECT_FALSE(is_intact(block));
    wait(store->heal(BlockId{block}, expected[block]));
  }
  store.reset();
  access.reset();
  disk.lose_power();
  restart();
  for (const uint64_t block : {0, 1}) EXPECT_TRUE(is_intact(block));
}

TEST_F(Deltas, ThatAreStagedStayOnTopOfAHealedBlock) {
  for (uint32_t epoch = 0; epoch < 3; ++epoch) {
    change(0, {epoch * 10, epoch * 10 + 15});
    save();
  }
  const Buffer committed = block_of(0);
  std::memcpy(committed.data(), expected[0].data(), committed.size());
  EXPECT_TRUE(change(0, {5, 12}));
  wait(store->write_deltas());
  disk.flip_bit("blocks", offset_of_delta(0), 0);
  EXPECT_FALSE(is_intact(0, Store::Version::staged));
  wait(store->heal(BlockId{0}, committed));
  EXPECT_TRUE(is_intact(0, Store::Version::staged));
  save();
  restart();
  EXPECT_TRUE(is_intact(0));
}

TEST_F(Deltas, AreNotReplacedByTheCopyOfAnEarlierEpoch) {
  change(0, {0, 50});
  save();
  wait(store->heal(BlockId{0}, block_of(4)));
  EXPECT_TRUE(is_intact(0));
}

TEST_F(Deltas, WhoseWriteWasLostAreCorrupt) {
  const sim::SimDisk before = disk;
  change(0, {0, 50});
  save();
  disk.overwrite("blocks", before);
  EXPECT_FALSE(is_intact(0));
  EXPECT_EQ(wait(store->read_part(BlockId{0}, IntervalSet({10, 20}), block_of(0))),
            Store::Read::Status::corrupt);
  EXPECT_FALSE(change(0, {60, 70}));
}

TEST_F(Deltas, AreRefusedOverABlockThatWasLostBetweenJobs) {
  EXPECT_FALSE(store->needs_check_for_delta(BlockId{5}));
  disk.flip_bit("blocks", store->place_of(BlockId{5}).offset + kPageBytes, 0);
  restart();
  EXPECT_TRUE(store->needs_check_for_delta(BlockId{5}));
  wait(store->read_part(BlockId{5}, IntervalSet({0, kTestBlockBytes}), block_of(0)));
  EXPECT_FALSE(change(5, {0, 50}));
}

TEST_F(Deltas, GiveWayToNewBlocksThatFitTheQuotaWithoutThem) {
  constexpr uint64_t kNewExtents = 3;
  options.quota_bytes = settled_bytes() + (kNewExtents * kExtentBlocks + 4) * kTestBlockBytes;
  restart();
  for (uint64_t block = 0; block < kBlocks; ++block) {
    EXPECT_TRUE(change(block, {0, kTestBlockBytes / 4}));
  }
  save();
  EXPECT_TRUE(change(0, {10, 20}));  // This one is still staged when its chain is merged.
  stage(kBlocks, kNewExtents * kExtentBlocks, 7);
  wait(store->write_deltas());
  commit({.gained = extents(2, kNewExtents)});
  wait(store->record_commit());
  restart();
  for (uint64_t block = 0; block < kBlocks; ++block) EXPECT_TRUE(is_intact(block));
  EXPECT_EQ(read(kBlocks), 7);
}

TEST_F(Deltas, AreMergedBeforeTheFileSystemIsFull) {
  constexpr uint64_t kNewExtents = 3, kNewBlocks = kNewExtents * kExtentBlocks;
  disk.faults.capacity_bytes = settled_bytes() + (kNewBlocks + 12) * kTestBlockBytes;
  for (uint64_t block = 0; block < kBlocks; ++block) {
    EXPECT_TRUE(change(block, {0, kTestBlockBytes / 4}));
  }
  save();
  for (uint64_t block = 0; block < kNewBlocks; ++block) stage(kBlocks + block, 1, 7);
  commit({.gained = extents(2, kNewExtents)});
  wait(store->record_commit());
  restart();
  for (uint64_t block = 0; block < kBlocks; ++block) EXPECT_TRUE(is_intact(block));
  EXPECT_EQ(read(kBlocks + kNewBlocks - 1), 7);
}

TEST_F(Deltas, TakeLittleMemoryInTheRecordOfTheirPrepare) {
  constexpr uint64_t kExtents = 64, kCount = kExtents * kExtentBlocks;
  write_extents(0, kExtents, 4);
  wait(store->record_commit());
  for (uint64_t block = 0; block < kCount; ++block) {
    ASSERT_TRUE(wait(store->stage_delta(BlockId{block}, IntervalSet({0, 8}), expected[0])));
  }
  wait(store->write_deltas());
  const size_t heap_bytes = mallinfo2().uordblks;
  if (heap_bytes == 0) GTEST_SKIP() << "a sanitizer has replaced the heap";
  TaskGroup preparing(loop);
  preparing.spawn(store->prepare({.commit = {Generation{1}, next(store->committed().epoch)}}));
  loop.run_ready();
  EXPECT_LT(mallinfo2().uordblks - heap_bytes, 64 * kCount);
  wait(preparing.wait());
}

TEST_F(Deltas, StayFrozenWhileLaterEpochsReplaceThem) {
  for (const uint64_t block : {0, 1}) change(block, {0, 50});
  save();
  const std::string wanted(expected[1].view());
  const auto frozen = store->freeze(extents(0, 1));
  wait(frozen->take(BlockId{0}, block_of(0)));
  for (int epoch = 0; epoch < 30; ++epoch) {
    for (const uint64_t block : {0, 1}) change_somewhere(block, 500);
    save();
  }
  const Buffer into = block_of(0);
  const Store::Read read = wait(frozen->take(BlockId{1}, into));
  ASSERT_EQ(read.status, Store::Read::Status::data);
  EXPECT_TRUE(expand(into.span(), read.encoded_bytes) && into.view() == wanted);
}

TEST_F(Deltas, SpareASmallReadThePageBeneathThem) {
  const auto pages_for = [&](Interval bytes) {
    world.run_for(1s);  // Recent pages of deltas are shared.
    const uint64_t before = counters[Counter::disk_bytes_read];
    const Buffer into = block_of(0);
    EXPECT_EQ(wait(store->read_part(BlockId{0}, IntervalSet(bytes), into)),
              Store::Read::Status::data);
    EXPECT_EQ(into.view().substr(bytes.begin, bytes.size()),
              expected[0].view().substr(bytes.begin, bytes.size()));
    return (counters[Counter::disk_bytes_read] - before) / kPageBytes;
  };
  for (const Interval bytes : {Interval{90, 110}, Interval{100, 300}}) {
    EXPECT_TRUE(change(0, bytes));
    save();
  }
  EXPECT_EQ(pages_for({100, 300}), 1);
  EXPECT_EQ(pages_for({98, 300}), 3) << "in the same zones, but two bytes are the older delta's";
  EXPECT_EQ(pages_for({200, 302}), 2);
}

TEST_F(Deltas, WaitForAHeadThatOlderVersionsRefuse) {
  const std::string name = name_of(manifest().position.file);
  const std::string file = disk.contents(name);
  Frame head = decode_frame(file, 0).value();
  record::Record record;
  record.ParseFromString(std::string(head.body));
  head.label.format_version = kFormatWithoutDeltas;
  const Buffer older = encode_frame(head.label, record);
  for (uint64_t bit = 0; bit < 8 * kPageBytes; ++bit) {
    if ((file[bit / 8] ^ older.view()[bit / 8]) >> bit % 8 & 1)
      disk.flip_bit(name, bit / 8, bit % 8);
  }
  restart();
  EXPECT_FALSE(change(0, {0, 50}));
  save();
  wait(store->quiesce());
  EXPECT_EQ(manifest().position.format_version, kFormatVersion);
  EXPECT_TRUE(change(0, {0, 50}));
}

TEST_F(Deltas, KeepTheDiskAndTheCostOfAReadFlatAndLeaveNothingBehind) {
  std::array<uint64_t, 2> peak_bytes{};
  for (uint64_t& peak : peak_bytes) {
    for (int epoch = 0; epoch < 400; ++epoch) {
      for (uint64_t block = 0; block < kBlocks; ++block) {
        if (random.below(block / 4 + 1) == 0) change_somewhere(block, 1 << random.below(9));
      }
      save();
      peak = std::max(peak, store->bytes_of_blocks() + store->unused_bytes());
      const uint64_t before = counters[Counter::disk_bytes_read];
      EXPECT_TRUE(is_intact(random.below(kBlocks)));
      EXPECT_LE(counters[Counter::disk_bytes_read] - before,
                kTestBlockBytes + 2 * kLongestChain * kPageBytes);
      EXPECT_LE(store->bytes_of_blocks(), (kBlocks * 3 / 2 + 3) * kTestBlockBytes);
    }
  }
  EXPECT_GT(counters[Counter::deltas_joined], 0);
  EXPECT_LE(peak_bytes[1], peak_bytes[0] * 11 / 10);
  commit({.dropped = extents(0, 2)});
  EXPECT_EQ(store->bytes_of_blocks(), kLabelSlot.bytes);
  EXPECT_EQ(counters[Counter::unmerged_bytes], 0);
}

}  // namespace
}  // namespace epocharray::store
