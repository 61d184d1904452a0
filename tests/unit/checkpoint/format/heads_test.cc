#include "checkpoint/format/heads.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>

#include "base/files.h"
#include "checkpoint/format/names.h"
#include "epocharray/errors.hpp"
#include "platform/disk/posix_folder.h"
#include "unit/temporary_folder.h"

namespace epocharray::checkpoint {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kStore = 0xab;
constexpr uint64_t kRun = 7;

class Heads : public testing::Test {
 protected:
  Head last() { return run_now(read_last_head(*folder_)); }

  bool add_after(const Head& before, const Head& next) {
    const std::string draft = run_now(draft_head(*folder_, before, next, ++random_));
    return run_now(add_head(*folder_, before, draft));
  }

  Manifest next_manifest(wire::Run::State state = wire::Run::UNFINISHED, uint64_t run = kRun) {
    wire::Snapshot snapshot;
    snapshot.set_run(kRun);
    snapshot.mutable_whole_run()->set_id(kRun);
    snapshot.mutable_whole_run()->set_state(state);
    snapshot.mutable_whole_run()->mutable_command()->set_name("r");
    Manifest manifest;
    manifest.set_sequence(run_now(read_end(*folder_)).next_sequence);
    manifest.set_block_bytes(4096);
    manifest.set_store(kStore);
    manifest.set_run(run);
    manifest.set_may_be_shared(true);
    manifest.set_metadata(snapshot.SerializeAsString());
    return manifest;
  }

  void save(const Manifest& manifest) {
    Draft draft = run_now(begin_attempt(*folder_, manifest.sequence(), ++random_));
    run_now(publish(*folder_, manifest, draft));
  }

  void write(const std::string& name, const std::string& text) {
    std::ofstream(path_ / name) << text;
  }

  TemporaryFolder temporary_;
  const fs::path path_ = temporary_.path();
  const std::unique_ptr<SharedFolder> folder_ = posix_folder(path_);
  uint64_t random_ = 0;
};

TEST_F(Heads, OnlyOneOfTwoJobsGetsANumber) {
  const Head none = last();
  EXPECT_EQ(none.number, 0);
  EXPECT_TRUE(add_after(none, {.is_open = true, .store = 1, .holder = "two\nlines"}));
  EXPECT_FALSE(add_after(none, {.is_open = true, .store = 2}));
  EXPECT_EQ(last().store, 1);
  EXPECT_EQ(last().holder, "two lines");
  EXPECT_THAT(run_now(folder_->list()), testing::ElementsAre("head-1"));
}

TEST_F(Heads, ACheckpointIsPublishedOnlyUnderTheLast) {
  add_after(last(), {.is_open = true});
  Manifest manifest = next_manifest();
  put_under_head(manifest, 1);
  add_after(last(), {.is_open = true});
  EXPECT_THROW(save(manifest), UsageError);
  put_under_head(manifest, 2);
  save(manifest);
}

TEST_F(Heads, NoMarkClosesAnOldFolder) {
  save(next_manifest(wire::Run::FINISHED));
  write("stopped-01", "");
  write(success_mark_name(kRun), "");
  EXPECT_TRUE(last().is_open);
  EXPECT_EQ(last().store, kStore);
  EXPECT_EQ(last().run.name(), "r");
  for (const char* other : {"cd\n", ""}) {
    write(kLatestStoreName, other);
    EXPECT_TRUE(last().is_open);
    EXPECT_NE(last().store, kStore);
  }
}

TEST_F(Heads, ABackupNamesNoStore) {
  save(next_manifest(wire::Run::UNFINISHED, /*run=*/0));
  EXPECT_EQ(last().number, 0);
  write(kLatestStoreName, "ab\n");
  EXPECT_TRUE(last().is_open);
}

TEST_F(Heads, AnOldFolderPassesForABackupOnlyWithOneCheckpointFromOneHost) {
  for (const bool is_of_0_2 : {false, true}) {
    for (const bool is_on_one_host : {false, true}) {
      fs::remove(path_ / manifest_name(1));
      fs::remove(path_ / manifest_name(2));
      Manifest old = next_manifest(wire::Run::UNFINISHED, is_of_0_2 ? kRun : 0);
      old.set_may_be_shared(!is_of_0_2);
      old.mutable_descent()->set_number(is_on_one_host ? 0 : 1);
      save(old);
      EXPECT_EQ(last().is_open, !is_on_one_host);
      old.set_sequence(2);
      save(old);
      EXPECT_TRUE(last().is_open);
    }
  }
}

TEST_F(Heads, BackupsThatSaySoNameNoStore) {
  for (int count = 0; count < 2; ++count) {
    Manifest backup = next_manifest(wire::Run::UNFINISHED, /*run=*/0);
    backup.mutable_descent()->set_number(1);
    put_under_head(backup, 0);
    save(backup);
  }
  EXPECT_EQ(last().number, 0);
}

TEST_F(Heads, AConvertedFolderEndsInAManifestThatOlderReleasesRefuse) {
  save(next_manifest());
  EXPECT_TRUE(add_after(last(), {.is_open = true}));
  EXPECT_EQ(last().number, 2);
  EXPECT_TRUE(fs::exists(path_ / "head-1"));
  EXPECT_THAT(read_file(path_ / "checkpoint-999999999999").value(), testing::HasSubstr("heads"));
  EXPECT_THAT(run_now(list_sequences(*folder_)), testing::ElementsAre(1));
}

}  // namespace
}  // namespace epocharray::checkpoint
