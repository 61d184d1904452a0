// The launcher's reading of the log that a real etcd has written.
#include "launcher/hosts/raft_log.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace epocharray
