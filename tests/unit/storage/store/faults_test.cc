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

  void lose_power_and_restart() {
    store.reset();
    access.reset();
    disk.lose_power();
    restart();
  }

  Replayed replayed() const {
    return replay({disk.contents("manifest.0"), disk.contents("manifest.1")}, "");
  }
  ManifestPosition position() const { return replayed().position; }
};

TEST_F(StoreFaults, ARottenBlockIsFoundAndHealed) {
  write_extents(0, 1, 7);
  disk.flip_bit("blocks", kLabelSlot.bytes + 3 * kTestBlockBytes + 5000, 2);
  EXPECT_EQ(read(2), 7);
  EXPECT_EQ(read(3), std::nullopt);

  wait(store->heal(BlockId{3}, block_of(8)));
  EXPECT_EQ(read(3), std::nullopt) << "those were another version's bytes";
  wait(store->heal(BlockId{3}, block_of(7)));
  lose_power_and_restart();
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
  record::Extent malformed;
  malformed.set_stored(1);  // But it names no slot.
  seals.mutable_seals()->add_extents(encode_extent(ExtentId{1}, {}));
  seals.mutable_seals()->add_extents(malformed.SerializeAsString());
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

// Each round gives the failed sync another chance to drop the record, to tear it or to keep it.
TEST_F(StoreFaults, TheNextProcessDoesNotBuildOnARecordThatOnlyTheCacheHas) {
  disk.faults.caches_lost_changes = true;
  for (uint64_t round = 1; round <= 12; ++round) {
    prepare();
    store->commit();
    disk.faults.sync_error_chance = 1;
    EXPECT_THROW(wait(store->record_commit()), DiskFailure);
    disk.faults.sync_error_chance = 0;
    restart();
    commit_numbered(1);
    lose_power_and_restart();
    ASSERT_EQ(store->damage(), "");
    ASSERT_EQ(store->committed().epoch, Epoch{2 * round});
  }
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

// The copy has the right label, and lacks one of many new blocks.
TEST_F(StoreFaults, ABlocksFileThatIsPutBackWithinAnEpochIsFound) {
  for (const bool reports_writers : {true, false}) {
    start_afresh();
    disk.faults.reports_other_writers = reports_writers;
    for (const Token token : {1, 2, 3}) write_extents(0, 2, token);
    stage(0, 21, 4);
    const sim::SimDisk copy = disk;
    stage(21, 1, 4);
    disk.overwrite("blocks", copy);
    stage(22, 20, 4);
    EXPECT_THAT([&] { prepare(); }, ThrowsMessage<DiskFailure>(HasSubstr("has lost blocks")));
    restart();
    EXPECT_TRUE(store->is_suspect());
  }
}

TEST_F(StoreFaults, AnExtentIsNotSealedIfItsBlocksFileWasPutBack) {
  for (const Token token : {1, 2, 3}) write_extents(0, 1, token);
  wait(store->close());
  const sim::SimDisk copy = disk;
  const Buffer bytes = block_of(4);
  wait(store->restore(BlockId{kExtentBlocks}, bytes, checksum(bytes.span())));
  disk.overwrite("blocks", copy);
  EXPECT_THROW(wait(store->seal(ExtentId{1})), DiskFailure);
  restart();
  EXPECT_FALSE(store->holds(ExtentId{1}));
}

TEST_F(StoreFaults, AnotherWriterThatChangesNothingDoesNoHarm) {
  write_extents(0, 1, 7);
  stage(0, 2, 8);
  disk.overwrite("blocks", sim::SimDisk(disk));
  commit();
  EXPECT_EQ(read(0), 8);
}

// As in seeds 2108489 and 2188165. A refill begins the heads' sequence numbers again.
TEST_F(StoreFaults, AnOldSpareManifestIsFoundAndDoesNotOutrankTheLiveOne) {
  wait(store->replace_snapshot("in manifest.1", ""));
  commit_numbered(2);
  const sim::SimDisk old = disk;
  wait(store->install_snapshot(kTestStore, kTestBlockBytes, store->committed(), "refilled",
                               nullptr));
  commit_numbered(1);
  disk.overwrite("manifest.1", old);
  EXPECT_THAT([&] { prepare(); },
              ThrowsMessage<DiskFailure>(HasSubstr("'manifest.1' was overwritten")));
  restart();
  EXPECT_EQ(store->committed().epoch, Epoch{3});
}

TEST_F(StoreFaults, ABlankedHeadIsDamageIfItsFileTellsOfLaterCommits) {
  commit_numbered(1);
  wait(store->replace_snapshot("in manifest.1", ""));
  commit_numbered(2);
  disk.punch_hole("manifest.1", 0, kPageBytes);
  restart();
  EXPECT_THAT(store->damage(), HasSubstr("epoch 3"));
}

// They are the only proof that the disk is behind.
TEST_F(StoreFaults, RecordsPastTheDamageOutliveARollback) {
  commit_numbered(6);
  const ManifestPosition start = position();
  disk.flip_bit(name_of(start.file), start.log_offset + 2 * kPageBytes + 20, 0);
  const std::string before = disk.contents(name_of(start.file));
  restart();
  store->rollback();
  wait(store->close());
  EXPECT_TRUE(disk.contents(name_of(start.file)) == before);
}

TEST_F(StoreFaults, ARecordedCommitIsKnownWithoutItsLastRecords) {
  commit_numbered(3);
  wait(store->record_commit());
  const ManifestPosition end = position();
  for (const uint64_t lost_bytes : {kPageBytes, 2 * kPageBytes}) {
    disk.punch_hole(name_of(end.file), end.end_offset - lost_bytes, lost_bytes);
    EXPECT_EQ(replayed().latest_named, store->committed());
  }
}

// A power loss may keep either of the two records, and an opening may then undo the commit.
TEST_F(StoreFaults, ACommitThatOnlyTheSpareNamesLeavesNoTraceOnceItIsRolledBack) {
  commit_numbered(3);
  wait(store->record_commit());
  const ManifestPosition end = position();
  disk.punch_hole(name_of(end.file), end.last_offset, kPageBytes);
  restart();
  ASSERT_EQ(store->prepared(), replayed().latest_named);
  store->rollback();
  wait(store->close());
  EXPECT_EQ(replayed().damage, "");
  EXPECT_EQ(replayed().latest_named.epoch, Epoch{2});
}

TEST_F(StoreFaults, TheNextPrepareFindsAnOldManifestHoweverSoonItComes) {
  for (const bool reports_writers : {true, false}) {
    start_afresh();
    disk.faults.reports_other_writers = reports_writers;
    commit_numbered(1);
    const sim::SimDisk old = disk;
    commit_numbered(1);
    disk.overwrite(name_of(position().file), old);
    EXPECT_THAT([&] { prepare(); }, ThrowsMessage<DiskFailure>(HasSubstr("was overwritten")));
  }
}

// The parent's epoch, 2, differs in one bit from the prepared one.
TEST_F(StoreFaults, NoFlippedBitTurnsARollbackIntoACommit) {
  commit_numbered(2);
  prepare();
  store->rollback();
  wait(store->close());
  const ManifestPosition end = position();
  for (int bit = 0; bit < 64 * 8; ++bit) {
    disk.flip_bit(name_of(end.file), end.last_offset + bit / 8, bit % 8);
    EXPECT_EQ(replayed().latest_named.epoch, Epoch{2}) << "bit " << bit;
    disk.flip_bit(name_of(end.file), end.last_offset + bit / 8, bit % 8);
  }
}

TEST_F(StoreFaults, AStoreOpensWithoutItsSpareManifestButNotWithoutTheOneInUse) {
  commit_numbered(1);
  wait(store->replace_snapshot("in manifest.1", ""));
  commit_numbered(1);
  wait(store->record_commit());
  disk.faults.unreadable_file = "manifest.1";
  EXPECT_THROW(restart(), DiskFailure);
  disk.faults.unreadable_file = "manifest.0";
  restart();
  EXPECT_EQ(read(0), 2);
}

// As ac2ff59 left it: nothing in manifest.0 tells that manifest.1 has taken over.
TEST_F(StoreFaults, AnOlderVersionsSpareIsNotTakenForAnUnreadableManifestInUse) {
  commit_numbered(1);
  wait(store->replace_snapshot("in manifest.1", ""));
  commit_numbered(2);
  const std::string spare(disk.contents("manifest.0"));
  const Frame frame = decode_frame(spare, 0).value();
  record::Record head;
  ASSERT_TRUE(head.ParseFromString(std::string(frame.body)));
  head.mutable_head()->clear_repeats_commits();
  overwrite(FileId{0}, 0, encode_frame(frame.label, head));
  disk.faults.unreadable_file = "manifest.1";
  EXPECT_THROW(restart(), DiskFailure);
}

TEST_F(StoreFaults, AReadThatFailsOnceIsTriedAgain) {
  write_extents(0, 1, 7);
  disk.faults.block_reads_to_fail = 1;
  EXPECT_EQ(read(0), 7);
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
