// What io/ledger.h promises, checked of every ledger.
#include <gmock/gmock.h>

#include <random>
#include <set>
#include <thread>

#include "launcher/link/store_folder.h"
#include "ledger_harness.h"
#include "lone_etcd.h"

namespace epocharray {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

class Contract : public testing::TestWithParam<std::string> {
 protected:
  Contract() {
    if (GetParam() == "etcd") settings_ = etcd_.emplace(folder_.path()).worker_settings();
    settings_.ledger_folder = folder_.path() / "ledger";
  }

  StoreFolder folder_{""};
  std::optional<LoneEtcd> etcd_;
  Settings settings_;
};

TEST_P(Contract, StartsWithoutARecord) {
  BlockingLedger ledger(settings_);
  const Ledger::Reading reading = ledger.read();
  EXPECT_EQ(reading.error, "");
  EXPECT_EQ(reading.version, 0);
  EXPECT_THAT(ledger.registrations().values, IsEmpty());
  EXPECT_TRUE(ledger.allows_commits());
}

TEST_P(Contract, ASwapWinsOnlyFromTheVersionInForce) {
  BlockingLedger first(settings_), second(settings_);
  const Ledger::Swap one = first.swap(0, "one");
  ASSERT_TRUE(one.won) << one.error;
  const Ledger::Swap two = second.swap(one.version, "two");
  ASSERT_TRUE(two.won) << two.error;
  EXPECT_GT(two.version, one.version);

  for (const Ledger::Version wrong : {Ledger::Version{0}, one.version, two.version + 1}) {
    const Ledger::Swap lost = first.swap(wrong, "wrong");
    EXPECT_FALSE(lost.won);
    EXPECT_EQ(lost.error, "");
  }
  EXPECT_EQ(first.read(one.version).record, "two");
}

TEST_P(Contract, AnyBytesOutliveTheirWriterAndAreNotSentTwice) {
  std::string record(100'000, '\0');
  for (size_t i = 0; i < record.size(); ++i) record[i] = char(i * 7);
  const Ledger::Version version = BlockingLedger(settings_).swap(0, record).version;

  BlockingLedger reader(settings_);
  EXPECT_EQ(reader.read().record, record);
  const Ledger::Reading again = reader.read(version);
  EXPECT_EQ(again.version, version);
  EXPECT_EQ(again.record, "");
}

TEST_P(Contract, LongRecordsThatChangeHereAndThereAreReadAsWritten) {
  std::array<BlockingLedger, 3> clients{BlockingLedger(settings_), BlockingLedger(settings_),
                                        BlockingLedger(settings_)};
  std::array<Ledger::Version, 3> known{};
  std::mt19937 random(1);
  std::string record;
  Ledger::Version version = 0;
  for (int round = 0; round < 100; ++round) {
    if (round % 10 == 0) record.resize(random() % 2 == 0 ? 9'000 : 100, char(round));
    ++record[random() % record.size()];
    version = clients[random() % 3].swap(version, record).version;
    const size_t reader = random() % 3;
    ASSERT_EQ(clients[reader].read(std::exchange(known[reader], version)).record, record);
  }
}

TEST_P(Contract, RacingClientsLoseNoIncrementAndReadTheirOwn) {
  constexpr int kClients = 6, kIncrements = 40;
  std::vector<std::jthread> clients(kClients);
  for (std::jthread& client : clients) {
    client = std::jthread([&] {
      BlockingLedger ledger(settings_);
      for (int won = 0, least = 0; won < kIncrements;) {
        const Ledger::Reading reading = ledger.read();
        ASSERT_EQ(reading.error, "");
        const int count = reading.version == 0 ? 0 : std::stoi(reading.record);
        ASSERT_GE(count, least);
        const Ledger::Swap swap = ledger.swap(reading.version, std::to_string(count + 1));
        ASSERT_EQ(swap.error, "");
        won += swap.won;
        least = count + 1;  // Whoever won.
      }
    });
  }
  clients.clear();
  EXPECT_EQ(BlockingLedger(settings_).read().record, std::to_string(kClients * kIncrements));
}

TEST_P(Contract, ARegistrationReplacesTheLastOfItsNameAndLeavesTheRecordAlone) {
  BlockingLedger poster(settings_), reader(settings_);
  const Ledger::Version version = poster.swap(0, "record").version;
  EXPECT_EQ(poster.post("a.example/1", "old"), "");
  EXPECT_EQ(poster.post("../b", std::string("\0\n", 2)), "");
  EXPECT_THAT(reader.registrations().values, UnorderedElementsAre("old", std::string("\0\n", 2)));
  EXPECT_EQ(poster.post("a.example/1", "new"), "");
  EXPECT_THAT(reader.registrations().values, UnorderedElementsAre("new", std::string("\0\n", 2)));
  EXPECT_EQ(reader.read().version, version);
}

TEST_P(Contract, ACallbackMayDestroyTheLedgerAndNoneRunsAfterwards) {
  BlockingLedger blocking(settings_);
  std::promise<void> destroyed;
  std::atomic<int> callbacks = 0;
  blocking.enter([&](std::unique_ptr<Ledger>& ledger) {
    for (int i = 0; i < 5; ++i) {
      ledger->read(0, [&](const Ledger::Reading&) {
        ledger.reset();
        if (++callbacks == 1) destroyed.set_value();
      });
    }
    EXPECT_EQ(callbacks, 0);
  });
  destroyed.get_future().wait();
  std::this_thread::sleep_for(200ms);
  EXPECT_EQ(callbacks, 1);
}

INSTANTIATE_TEST_SUITE_P(, Contract, testing::Values("embedded", "etcd"),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace epocharray
