// Which checkpoint a member starts from, on files that are laid out as etcd's are.
#include "launcher/hosts/checkpoints.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <boost/endian/conversion.hpp>

#include "base/hash.h"
#include "launcher/hosts/raft_log.h"
#include "launcher/hosts/raft_log.pb.h"
#include "launcher/link/store_folder.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;
using raft_log::Record;

class Member : public testing::Test {
 protected:
  Member() {
    fs::create_directories(log_);
    fs::create_directories(snapshots_);
    begin_file();
    add<raft_log::Snapshot>(Record::SNAPSHOT, {});
    apply_up_to(5);
    checkpoints_.keep_up();
  }

  static std::string database_at(uint64_t index) {
    std::string bytes(8, '\0');
    boost::endian::store_big_u64(reinterpret_cast<unsigned char*>(bytes.data()), index);
    return "consistent_index" + bytes;
  }
  static std::string name_of(LogEnd place, std::string_view extension) {
    return fmt::format("{:016x}-{:016x}{}", place.term, place.index, extension);
  }

  void begin_file() {
    file_ = log_ / name_of({files_, files_ == 0 ? 0 : end_.index + 1}, ".wal");
    ++files_;
    bytes_.clear();
    append(Record::CHECKSUM_SO_FAR, "");
  }
  void apply_up_to(uint64_t index) {
    while (end_.index < index) add<raft_log::Entry>(Record::ENTRY, {end_.term, ++end_.index});
    raft_log::State state;
    state.set_commit(index);
    append(Record::STATE, state.SerializeAsString());
    write_file(database_, database_at(index), Durability::cached);
  }
  /// At the log's end.
  void save_snapshot() {
    write_file(snapshots_ / name_of(end_, ".snap"), "snapshot", Durability::cached);
    add<raft_log::Snapshot>(Record::SNAPSHOT, end_);
  }
  void run_to_checkpoint(uint64_t index) {
    apply_up_to(index);
    save_snapshot();
    checkpoints_.keep_up();
  }
  std::string restored() {
    checkpoints_.restore();
    return read_file(database_).value();
  }
  static std::vector<uint64_t> indices(const fs::path& folder, std::string_view extension) {
    std::vector<uint64_t> found;
    for (const fs::path& file : numbered_files(folder, extension))
      found.push_back(place_in_name(file).index);
    return found;
  }

  const StoreFolder folder_{""};
  const fs::path log_ = folder_.path() / "member/wal";
  const fs::path snapshots_ = folder_.path() / "member/snap";
  const fs::path database_ = snapshots_ / "db";
  Checkpoints checkpoints_{folder_.path()};
  LogEnd end_{2, 0};
  fs::path file_;

 private:
  template <class Message>
  void add(Record::Kind kind, LogEnd at) {
    Message message;
    message.set_term(at.term);
    message.set_index(at.index);
    append(kind, message.SerializeAsString());
  }
  void append(Record::Kind kind, const std::string& data) {
    Record record;
    record.set_kind(kind);
    record.set_data(data);
    record.set_checksum(so_far_ = checksum(std::as_bytes(std::span(data)), so_far_));
    bytes_ += char(record.ByteSizeLong()) + std::string(7, '\0') + record.SerializeAsString();
    write_file(file_, bytes_, Durability::cached);
  }

  uint64_t files_ = 0;
  uint32_t so_far_ = 0;
  std::string bytes_;
};

TEST_F(Member, StartsFromTheNewestCheckpointWhoseChecksumHolds) {
  run_to_checkpoint(10);
  begin_file();
  run_to_checkpoint(20);
  apply_up_to(25);
  EXPECT_EQ(restored(), database_at(20));

  const fs::path newest = folder_.path() / name_of({2, 20}, ".checkpoint");
  std::string bytes = read_file(newest).value();
  bytes.at(bytes.find("consistent")) ^= 1;
  write_file(newest, bytes, Durability::cached);
  EXPECT_EQ(restored(), database_at(10));
  EXPECT_EQ(indices(snapshots_, ".snap"), std::vector<uint64_t>{10});
}

TEST_F(Member, StartsFromTheOldestAfterACrashAndForgetsTheLaterOnes) {
  run_to_checkpoint(10);
  checkpoints_.suspect_damage();
  EXPECT_EQ(restored(), database_at(5));
  EXPECT_TRUE(indices(snapshots_, ".snap").empty());
  EXPECT_EQ(restored(), database_at(5));
}

TEST_F(Member, KeepsTwoCheckpointsAndOneForEachFileOfTheLog) {
  const fs::path first_file = file_;
  for (const uint64_t index : {10, 20, 30, 40, 50, 60}) {
    run_to_checkpoint(index);
    if (index == 20) begin_file();
  }
  EXPECT_EQ(indices(folder_.path(), ".checkpoint"), (std::vector<uint64_t>{0, 30, 50, 60}));
  fs::remove(first_file);
  checkpoints_.suspect_damage();
  EXPECT_EQ(restored(), database_at(30));
  run_to_checkpoint(70);
  run_to_checkpoint(80);
  EXPECT_EQ(indices(folder_.path(), ".checkpoint"), (std::vector<uint64_t>{30, 70, 80}));
}

TEST_F(Member, KeepsADatabaseThatIsAheadOfItsLog) {
  const uint64_t bytes = fs::file_size(file_);
  apply_up_to(9);
  fs::resize_file(file_, bytes);
  EXPECT_EQ(restored(), database_at(9));
}

TEST_F(Member, MendsADatabaseThatHasGotAheadOfItsLogSinceItWasStopped) {
  apply_up_to(9);
  checkpoints_.note_stop();
  write_file(database_, database_at(9 + 512), Durability::cached);
  EXPECT_EQ(restored(), database_at(5));
}

TEST_F(Member, KeepsADatabaseWhoseLogHasLostItsEndBeforeOrAfterAStop) {
  const uint64_t bytes = fs::file_size(file_);
  checkpoints_.note_stop();
  EXPECT_EQ(restored(), database_at(5));
  apply_up_to(9);
  fs::resize_file(file_, bytes);
  EXPECT_EQ(restored(), database_at(9));
  checkpoints_.note_stop();
  EXPECT_EQ(restored(), database_at(9));

  apply_up_to(12);
  checkpoints_.note_stop();
  fs::resize_file(file_, bytes);
  EXPECT_EQ(restored(), database_at(12));
}

TEST_F(Member, ForgetsWhatABackupThatIsCopiedOverItsFolderNeverHad) {
  const std::string backed_up_log = read_file(file_).value();
  run_to_checkpoint(10);
  const std::string log_up_to_ten = read_file(file_).value();
  write_file(file_, backed_up_log, Durability::cached);
  write_file(database_, database_at(5), Durability::cached);
  EXPECT_EQ(restored(), database_at(5));
  checkpoints_.keep_up();
  EXPECT_EQ(indices(folder_.path(), ".checkpoint"), std::vector<uint64_t>{0});

  write_file(file_, log_up_to_ten, Durability::cached);
  write_file(database_, database_at(10) + "of other entries", Durability::cached);
  checkpoints_.keep_up();
  EXPECT_EQ(restored(), database_at(10) + "of other entries");
}

TEST_F(Member, TakesNoDatabaseThatIsAheadOfItsLogFromACheckpoint) {
  const std::string backed_up_log = read_file(file_).value();
  fs::remove(folder_.path() / name_of({}, ".checkpoint"));
  apply_up_to(9);
  checkpoints_.keep_up();
  write_file(file_, backed_up_log, Durability::cached);
  write_file(database_, database_at(5), Durability::cached);
  EXPECT_EQ(restored(), database_at(5));
}

TEST_F(Member, DoesNotGoBackOverAHoleInItsLog) {
  apply_up_to(8);
  const fs::path damaged = file_;
  begin_file();
  apply_up_to(9);
  fs::resize_file(damaged, fs::file_size(damaged) - 1);
  EXPECT_EQ(restored(), database_at(9));
}

TEST_F(Member, DoesNotGoBackBehindASnapshotThatTheLeaderHasSent) {
  for (const LogEnd sent : {LogEnd{3, 4}, LogEnd{3, 100}}) {
    end_ = sent;
    const fs::path waiting = snapshots_ / fmt::format("{:016x}.snap.db", sent.index);
    write_file(waiting, database_at(sent.index), Durability::cached);
    save_snapshot();
    checkpoints_.keep_up();
    fs::rename(waiting, database_);
    apply_up_to(sent.index + 3);
    EXPECT_EQ(restored(), database_at(sent.index + 3));
  }
  checkpoints_.keep_up();
  apply_up_to(110);
  EXPECT_EQ(restored(), database_at(103));
}

}  // namespace
}  // namespace epocharray
