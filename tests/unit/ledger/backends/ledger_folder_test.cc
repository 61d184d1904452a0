#include "ledger/backends/ledger_folder.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "launcher/link/secret.h"
#include "launcher/link/store_folder.h"

namespace {
/// If set, the next rename takes effect, runs this, and then reports that its source is missing. An
/// NFS client does that when the server's reply is lost, and it sends the request again.
thread_local std::function<void()> t_before_retransmission;
}  // namespace

extern "C" int rename(const char* from, const char* to) noexcept {
  const int result = renameat(AT_FDCWD, from, AT_FDCWD, to);
  if (result != 0 || !t_before_retransmission) return result;
  std::exchange(t_before_retransmission, nullptr)();
  errno = ENOENT;
  return -1;
}

namespace epocharray {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

class LedgerFiles : public testing::Test {
 protected:
  std::vector<fs::path> files() const { return {fs::directory_iterator(path_ / "record"), {}}; }

  /// Starts a process that swaps for ever. Each record is its own version.
  pid_t start_swapper() const {
    const pid_t pid = fork();
    if (pid != 0) return pid;
    alarm(120);
    for (LedgerFolder ledger(path_);; ledger.tidy()) {
      const Ledger::Version version = ledger.read(0).version;
      ledger.swap(version, std::to_string(version + 1), random_id());
    }
  }

  StoreFolder folder_{""};
  fs::path path_ = folder_.path() / "ledger";
  LedgerFolder ledger_{path_};
};

TEST_F(LedgerFiles, AWriterThatIsPausedOrKilledAnywhereHoldsUpNobodyAndLeavesNothing) {
  for (int round = 0; round < 40; ++round) {
    const pid_t swapper = start_swapper();
    std::this_thread::sleep_for(round * 137us + 2ms);
    kill(swapper, SIGSTOP);
    waitpid(swapper, nullptr, WUNTRACED);

    const Ledger::Reading reading = ledger_.read(0);
    EXPECT_EQ(reading.record, reading.version ? std::to_string(reading.version) : "");
    for (const Ledger::Version version : {reading.version, reading.version + 1}) {
      EXPECT_TRUE(ledger_.swap(version, std::to_string(version + 1), random_id()).won);
    }
    ledger_.tidy();

    kill(swapper, SIGCONT);  // What it was about to do must now fail.
    std::this_thread::sleep_for(1ms);
    kill(swapper, SIGKILL);
    int status = 0;
    waitpid(swapper, &status, 0);
    EXPECT_EQ(WTERMSIG(status), SIGKILL);
    EXPECT_GE(ledger_.read(0).version, reading.version + 2);
  }
  ledger_.swap(ledger_.read(0).version, "last", random_id());
  ledger_.tidy();
  EXPECT_EQ(files().size(), 2);
}

TEST_F(LedgerFiles, ADamagedOrMissingRecordIsAnErrorAndNotAnEmptyLedger) {
  ledger_.swap(0, "precious", 0xab);
  const fs::path record = path_ / "record/record-1-ab";
  std::string bytes = *read_file(record);
  bytes.back() ^= 1;
  write_file(record, bytes, Durability::cached);
  EXPECT_THROW(LedgerFolder(path_).read(0), std::runtime_error);
  fs::remove(record);
  EXPECT_THROW(LedgerFolder(path_).read(0), std::runtime_error);
  fs::remove(path_ / "record/head-1-ab");
  EXPECT_THROW(LedgerFolder(path_).read(0), std::runtime_error);
}

TEST_F(LedgerFiles, ARenameThatSucceedsButReportsAMissingFileWins) {
  ledger_.swap(0, "old", 0xab);
  t_before_retransmission = [] {};
  EXPECT_TRUE(ledger_.swap(1, "new", 0xcd).won);
  ledger_.tidy();
  EXPECT_EQ(LedgerFolder(path_).read(0).record, "new");
}

TEST_F(LedgerFiles, ARetransmittedRenameLeavesALaterRecordInForce) {
  ledger_.swap(0, "old", 0xab);
  t_before_retransmission = [&] { EXPECT_TRUE(LedgerFolder(path_).swap(2, "later", 0xef).won); };
  ledger_.swap(1, "new", 0xcd);
  ledger_.tidy();
  EXPECT_EQ(LedgerFolder(path_).read(0).record, "later");
  EXPECT_EQ(files().size(), 2);
}

TEST_F(LedgerFiles, AnOlderCopyOfTheFolderIsAnErrorForWhoeverSawTheNewer) {
  ledger_.swap(0, "old", 0xab);
  fs::copy(path_ / "record", path_ / "copy");
  ledger_.swap(1, "new", 0xcd);
  fs::remove_all(path_ / "record");
  fs::rename(path_ / "copy", path_ / "record");
  EXPECT_THROW(ledger_.read(0), std::runtime_error);
}

TEST_F(LedgerFiles, ATornRegistrationIsLeftOut) {
  ledger_.post("whole", "kept");
  ledger_.post("torn", "lost");
  fs::resize_file(path_ / "notices/@torn", 0);
  EXPECT_THAT(ledger_.registrations(), testing::ElementsAre("kept"));
}

}  // namespace
}  // namespace epocharray
