// Rotten bits, failing disks and hanging ones.
#include <gmock/gmock.h>

#include "epocharray/errors.hpp"
#include "storage/store/replay.h"
#include "unit/storage/store/simulated_store.h"

namespace epocharray::store {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class StoreFaults : public SimulatedStore {
 protected:
  /// In epoch N, block 0 becomes the token N.
  void commit_numbered(uint64_t count) {
    for (; count > 0; --count) {
      stage(0, 1, raw(store->committed().epoch) + 1);
      commit({.gained = extents(0, 1)});
    }
    wait(store->close());
  }

  void overwrite(FileId file, uint64_t offset, const Buffer& bytes) {
    access->start({DiskRequest::Kind::write, file, offset, 0, bytes}, [](std::error_code) {});
    world.run_for(1s);
  }

  ManifestPosition position() const {
    return replay({disk.contents("manifest.0"), disk.contents("manifest.1")}, "").position;
  }
};

TEST_F(StoreFaults, ARottenBlockIsFoundAndHealed) {
  write_extents(0, 1, 7);
  disk.flip_bit("blocks", kLabelSlot.bytes + 3 * kTestBlockBytes + 5000, 2);
  EXPECT_EQ(read(2), 7);
  EXPECT_EQ(read(3), std::nullopt);

  wait(store->heal(BlockId{3}, block_of(8)));
  EXPECT_EQ(read(3), std::nullopt) << "those were another version's bytes";
  wait(store->heal(BlockId{3}, block_of(7)));
  store.reset();
  access.reset();
  disk.lose_power();
  restart();
  if (store->prepared()) store->commit();
  EXPECT_EQ(read(3), 7);
}

TEST_F(StoreFaults, ACompressedBlockIsHealedWithoutTouchingItsNeighbours) {
  compresses = true;
  constexpr Token kOnePage = 8;
  write_extents(0, 1, kOnePage);
  disk.flip_bit("blocks", kLabelSlot.bytes + 3 * kPageBytes + 100, 2);
  EXPECT_EQ(read(3), std::nullopt);
  wait(store->heal(BlockId{3}, block_of(kOnePage + 3)));
  EXPECT_EQ(read(3), std::nullopt) << "those were another version's bytes";
  wait(store->heal(BlockId{3}, block_of(kOnePage)));
  for (const uint64_t block : {2, 3, 4}) EXPECT_EQ(read(block), kOnePage);
}

TEST_F(StoreFaults, BytesThatAreNoEncodedBlockAreCorruptInSpiteOfTheirChecksum) {
  const Buffer bytes = block_of(3).first(1000);
  wait(store->stage(BlockId{0}, bytes, checksum(bytes.span())));
  commit({.gained = extents(0, 1)});
  EXPECT_EQ(read(0), std::nullopt);
}

TEST_F(StoreFaults, AnUnreadableBlockIsCorruptAndTheStoreGoesOn) {
  write_extents(0, 1, 7);
  disk.faults.read_error_chance = 1;
  EXPECT_EQ(read(0), std::nullopt);
  disk.faults.read_error_chance = 0;
  EXPECT_EQ(read(0), 7);
}

TEST_F(StoreFaults, ARottenManifestIsReportedAndNeverGivesWrongBytes) {
  options.log_bytes = 8 * kPageBytes;
  start_afresh();
  commit_numbered(14);
  const Stamp last = store->committed();
  const ManifestPosition end = position();
  store.reset();
  access.reset();
  const sim::SimDisk intact = disk;

  // The last frame is left out: nothing can tell its rot from a torn write.
  for (uint64_t frame = 0; frame < end.end_offset - kPageBytes; frame += kPageBytes) {
    for (uint64_t byte = 0; byte < 72; ++byte) {
      SCOPED_TRACE(frame + byte);
      disk = intact;
      const std::string name = name_of(end.file);
      if (disk.contents(name).find_first_not_of('\0', frame + byte) >= frame + kPageBytes) break;
      disk.flip_bit(name, frame + byte, static_cast<int>(byte % 8));
      restart();
      EXPECT_THAT(store->damage(), HasSubstr(name));
      EXPECT_LT(store->committed(), last);
      if (store->holds(ExtentId{0})) {
        EXPECT_THAT(read(0), testing::AnyOf(std::nullopt, raw(store->committed().epoch)));
      }
      store.reset();
      access.reset();
    }
  }
}

TEST_F(StoreFaults, ATornTailIsNoDamage) {
  commit_numbered(3);
  prepare({.delta = std::string(3 * kPageBytes, 'x')});
  disk.flip_bit(name_of(position().file), position().end_offset - 2 * kPageBytes, 0);
  restart();
  EXPECT_EQ(store->damage(), "");
  EXPECT_EQ(store->prepared(), std::nullopt);
  EXPECT_EQ(read(0), 3);
}

TEST_F(StoreFaults, WhatLayPastTheDamageStaysGone) {
  commit_numbered(6);
  const ManifestPosition start = position();
  disk.flip_bit(name_of(start.file), start.log_offset + 2 * kPageBytes + 20, 0);
  restart();
  ASSERT_NE(store->damage(), "");
  store->rollback();
  ASSERT_EQ(store->committed().epoch, Epoch{1});
  prepare();  // It fills the gap exactly, and the old frames after it would follow on.
  restart();
  EXPECT_EQ(store->damage(), "");
  EXPECT_EQ(store->committed().epoch, Epoch{1});
}

TEST_F(StoreFaults, ARecordThatMakesNoSenseHasNoEffectAtAll) {
  prepare();
  const ManifestPosition end = position();
  record::Record seals;
  seals.mutable_seals()->add_extents()->set_id(1);
  seals.mutable_seals()->add_extents()->set_stored(1);  // But it names no slot.
  const FrameLabel label{kFormatVersion, kTestStore, end.salt, *store->prepared(), end.end_offset};
  overwrite(end.file, end.end_offset, encode_frame(label, seals));
  restart();
  EXPECT_NE(store->damage(), "");
  EXPECT_EQ(store->prepared(), label.stamp);
  EXPECT_THAT(store->held(), testing::IsEmpty());
}

TEST_F(StoreFaults, ARolledBackPrepareIsGoneBeforeItsSlotsAreReused) {
  stage(0, kExtentBlocks, 1);
  prepare({.gained = extents(0, 1)});
  store->rollback();
  stage(0, 1, 2);
  restart();
  EXPECT_EQ(store->prepared(), std::nullopt);
}

TEST_F(StoreFaults, AnUnknownFormatIsRefusedUntouched) {
  overwrite(FileId{0}, 0, encode_frame({.format_version = kFormatVersion + 1}, {}));
  const std::string before = disk.contents("manifest.0");
  EXPECT_THAT(
      [&] { restart(); },
      ThrowsMessage<UsageError>(HasSubstr("disk format " + std::to_string(kFormatVersion + 1))));
  EXPECT_TRUE(disk.contents("manifest.0") == before);
}

TEST_F(StoreFaults, AFailedSyncIsFinal) {
  write_extents(0, 1, 7);
  wait(store->close());
  stage(0, 1, 8);
  disk.faults.sync_error_chance = 1;
  EXPECT_THAT([&] { prepare(); }, ThrowsMessage<DiskFailure>(HasSubstr("could not sync")));
  disk.faults.sync_error_chance = 0;
  store->rollback();
  EXPECT_THROW(prepare(), DiskFailure);
  EXPECT_THROW(read(0), DiskFailure);
  EXPECT_THROW(stage(0, 1, 9), DiskFailure);
  EXPECT_THROW(wait(store->quiesce()), DiskFailure);
  restart();
  EXPECT_EQ(read(0), 7);
}

TEST_F(StoreFaults, AHangFailsEveryWaiter) {
  write_extents(0, 1, 7);
  disk.faults.requests_until_hang = 0;
  const Duration start = world.now();
  int failures = 0;
  Scope tasks([&](const std::exception_ptr&) { ++failures; });
  tasks.spawn(staging(0, 8));  // It waits for space.
  tasks.spawn(store->seal(ExtentId{1}));
  tasks.spawn(store->close());
  EXPECT_THAT([&] { read(0); }, ThrowsMessage<DiskFailure>(HasSubstr("no request has ended")));
  EXPECT_GE(world.now() - start, options.hang_timeout * 7 / 8);
  EXPECT_LE(world.now() - start, options.hang_timeout * 5 / 4);
  EXPECT_EQ(failures, 3);
}

TEST_F(StoreFaults, ReadsThatGoOnDoNotHideAWriteThatHangs) {
  write_extents(0, 1, 7);
  disk.faults.is_frozen = true;
  TaskGroup write(loop);
  write.spawn(staging(0, 8));
  const auto read_for_two_timeouts = [&] {
    for (int times = 0; times < 40; ++times) {
      read(1);
      world.run_for(options.hang_timeout / 20);
    }
  };
  EXPECT_THROW(read_for_two_timeouts(), DiskFailure);
}

TEST_F(StoreFaults, ATruncationIsFoundAlthoughOurWritesExtendTheFileAgain) {
  write_extents(0, 1, 7);
  disk.resize("blocks", kLabelSlot.bytes + kTestBlockBytes);
  stage(kExtentBlocks, 2 * kExtentBlocks, 8);
  EXPECT_THAT([&] { prepare({.gained = extents(1, 2)}); },
              ThrowsMessage<DiskFailure>(HasSubstr("'blocks' was truncated, or has new holes")));
  restart();
  EXPECT_TRUE(store->is_suspect());
}

// A seed found this. The file's allocated size is the same at both checks.
TEST_F(StoreFaults, ANewHoleIsFoundAlthoughOurWritesHaveFilledAnOldOneOfItsSize) {
  commit_numbered(2);
  restart();
  const uint64_t live = store->place_of(BlockId{0}).offset;
  const uint64_t unused = live == kLabelSlot.bytes ? live + kTestBlockBytes : kLabelSlot.bytes;
  disk.punch_hole("blocks", unused, kTestBlockBytes);
  commit();
  const uint64_t allocated_bytes = disk.allocated_bytes();
  stage(1, 1, 8);
  disk.punch_hole("blocks", live, kTestBlockBytes);
  ASSERT_EQ(disk.allocated_bytes(), allocated_bytes);
  EXPECT_THAT([&] { prepare(); },
              ThrowsMessage<DiskFailure>(HasSubstr("'blocks' was truncated, or has new holes")));
}

TEST_F(StoreFaults, AnOldBlocksFileStaysSuspectAfterOurNextLabelWasWrittenToIt) {
  commit_numbered(3);
  const sim::SimDisk old = disk;
  commit_numbered(1);
  disk.overwrite("blocks", old);
  stage(1, 1, 9);
  EXPECT_THROW(prepare(), DiskFailure);
  restart();
  EXPECT_TRUE(store->is_suspect());
}

TEST_F(StoreFaults, ReadErrorsDoNotHideAnOldBlocksFile) {
  commit_numbered(3);
  const sim::SimDisk old = disk;
  commit_numbered(1);
  disk.overwrite("blocks", old);
  disk.faults.read_error_chance = 1;
  EXPECT_THROW(prepare(), DiskFailure);
}

TEST_F(StoreFaults, ABlocksFileIsSuspectUntilItIsCleared) {
  commit_numbered(1);
  restart();
  EXPECT_FALSE(store->is_suspect());
  disk.punch_hole("blocks", kLabelSlot.bytes, kPageBytes);
  restart();
  EXPECT_TRUE(wait(store->mend(BlockId{0}, block_of(1))));
  commit();
  wait(store->close());
  restart();
  ASSERT_TRUE(store->is_suspect());
  store->clear_suspicion();
  commit();
  restart();
  EXPECT_FALSE(store->is_suspect());
}

TEST_F(StoreFaults, AHangIsNoticedAlthoughTheFilesCanStillBeExamined) {
  options.watch_period = options.hang_timeout / 20;
  write_extents(0, 1, 7);
  wait(store->close());
  restart();
  disk.faults.requests_until_hang = 0;
  EXPECT_THAT([&] { read(0); }, ThrowsMessage<DiskFailure>(HasSubstr("no request has ended")));
}

TEST_F(StoreFaults, ASlowDiskThatMakesProgressIsNoHang) {
  disk.faults.min_latency = disk.faults.max_latency = options.hang_timeout * 3 / 4;
  stage(0, 3, 7);
  commit({.gained = extents(0, 1)});
  EXPECT_EQ(read(2), 7);
}

TEST_F(StoreFaults, APausedOrStarvedProcessIsNoHang) {
  disk.faults.requests_until_hang = 0;
  TaskGroup write(loop);
  write.spawn(staging(0, 1));
  for (int pause = 0; pause < 20; ++pause) {
    loop.pause();
    world.run_for(options.hang_timeout);
    loop.resume();
    world.run_for(10ms);
  }
  disk.faults.requests_until_hang = sim::SimDisk::kNever;
  EXPECT_NO_THROW(wait(write.wait()));
}

}  // namespace
}  // namespace epocharray::store
