// The launcher's reading of the log that a real etcd has written.
#include "launcher/hosts/raft_log.h"

#include <gtest/gtest.h>

#include "base/hash.h"
#include "launcher/hosts/raft_log.pb.h"
#include "launcher/link/store_folder.h"
#include "ledger_harness.h"
#include "lone_etcd.h"

namespace epocharray {
namespace {

TEST(RaftLog, EndsWithTheLastWriteThatIsWhole) {
  const StoreFolder folder("");
  const std::filesystem::path log = folder.path() / "etcd/member/wal";
  LogEnd before;
  {
    const LoneEtcd etcd(folder.path());
    BlockingLedger ledger(etcd.worker_settings());
    while (!ledger.post("worker", "an early write").empty()) continue;
    before = read_log_end(log);
    while (!ledger.post("worker", "the last write").empty()) continue;
  }
  EXPECT_GT(before.term, 0u);
  EXPECT_GT(read_log_end(log), before);

  const std::filesystem::path file = log / "0000000000000000-0000000000000000.wal";
  std::filesystem::resize_file(file, 1 << 20);
  std::string bytes = read_file(file).value();
  const size_t last_write = bytes.find("the last write");
  write_file(file, bytes.substr(0, last_write), Durability::cached);
  const LogEnd cut_short = read_log_end(log);
  EXPECT_GE(cut_short, before);
  bytes.at(last_write) = 0;
  write_file(file, bytes, Durability::cached);
  EXPECT_EQ(read_log_end(log), cut_short);

  // etcd has begun another file, and written no entry to it yet.
  write_file(log / "0000000000000001-0000000000000100.wal", "", Durability::cached);
  EXPECT_EQ(read_log_end(log), cut_short);
}

/// Writes a log as etcd does, of which each call returns the end.
class LogWriter {
 public:
  void begin_file() {
    ++files_;
    bytes_.clear();
    append(raft_log::Record::CHECKSUM_SO_FAR, "");
  }
  LogEnd add_entry(LogEnd at) { return add<raft_log::Entry>(raft_log::Record::ENTRY, at); }
  LogEnd add_snapshot(LogEnd at) { return add<raft_log::Snapshot>(raft_log::Record::SNAPSHOT, at); }
  LogEnd commit(uint64_t index) {
    raft_log::State state;
    state.set_commit(index);
    return append(raft_log::Record::STATE, state.SerializeAsString());
  }

 private:
  template <class Message>
  LogEnd add(raft_log::Record::Kind kind, LogEnd at) {
    Message message;
    message.set_term(at.term);
    message.set_index(at.index);
    return append(kind, message.SerializeAsString());
  }
  LogEnd append(raft_log::Record::Kind kind, const std::string& data) {
    raft_log::Record record;
    record.set_kind(kind);
    record.set_data(data);
    record.set_checksum(so_far_ = checksum(std::as_bytes(std::span(data)), so_far_));
    bytes_ += char(record.ByteSizeLong()) + std::string(7, '\0') + record.SerializeAsString();
    write_file(folder_.path() / fmt::format("{}.wal", files_), bytes_, Durability::cached);
    return read_log_end(folder_.path());
  }

  const StoreFolder folder_{""};
  int files_ = 0;
  uint32_t so_far_ = 0;
  std::string bytes_;
};

TEST(RaftLog, GoesOnInTheNextFileAndMayEndInAReceivedSnapshot) {
  LogWriter log;
  log.begin_file();
  log.add_entry({2, 10});
  log.add_entry({2, 11});
  log.begin_file();
  EXPECT_EQ(log.commit(9), LogEnd(2, 11));
  EXPECT_EQ(log.add_entry({3, 10}), LogEnd(3, 10));
  log.add_snapshot({2, 9});
  EXPECT_EQ(log.commit(10), LogEnd(3, 10));

  log.begin_file();
  EXPECT_EQ(log.add_snapshot({4, 7000}), LogEnd(3, 10));
  EXPECT_EQ(log.commit(7000), LogEnd(4, 7000));
  EXPECT_EQ(log.add_entry({4, 7001}), LogEnd(4, 7001));
}

}  // namespace
}  // namespace epocharray
