#include "ledger/record/ledger_pool.h"

#include <gmock/gmock.h>

#include "sim/world.h"

namespace epocharray {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

/// The test answers each call by hand.
struct HeldLedger final : Ledger {
  void read(Version, std::function<void(Reading)> done) override { reads.push_back(done); }
  void swap(Version, std::string, std::function<void(Swap)> done) override {
    swaps.push_back(done);
  }
  void post(std::string name, std::string value, std::function<void(std::string)> done) override {
    EXPECT_EQ(name, "host");
    posted.push_back(value);
    done("");
  }
  void registrations(std::function<void(Registrations)>) override {}
  void fault_tolerance(int, std::function<void(Tolerance)>) override {}

  std::vector<std::function<void(Reading)>> reads;
  std::vector<std::function<void(Swap)>> swaps;
  std::vector<std::string> posted;
};

class Pool : public testing::Test {
 protected:
  void act(std::function<void()> action, Duration time = 1ms) {
    loop_.post({}, std::move(action));
    world_.run_for(time);
  }
  Task<> read() {
    co_await pool_.refresh();
    seen_.push_back(pool_.record());
  }
  Task<> swap(Ledger::Version expected) {
    const Ledger::Swap outcome = co_await pool_.swap(expected, std::string());
    seen_.push_back((outcome.won ? "won" : "lost") + outcome.error);
  }
  Task<> post(std::string name, std::string value) { co_await pool_.post(name, value); }

  sim::World world_{1};
  sim::SimLoop& loop_ = world_.new_loop();
  HeldLedger ledger_;
  LedgerPool pool_{loop_, ledger_, {"host", 3, 100ms, 200ms}};
  std::vector<std::string> seen_;
  Scope calls_;
};

TEST_F(Pool, ReadersShareOnlyAReadThatBeginsAfterTheyCame) {
  act([&] { calls_.spawn(read()); });
  for (int late = 0; late < 2; ++late) act([&] { calls_.spawn(read()); });
  act([&] { ledger_.reads.at(0)({.version = 1, .record = "old"}); });
  EXPECT_EQ(ledger_.reads.size(), 1) << "the gap has not passed";
  world_.run_for(1s);
  act([&] { ledger_.reads.at(1)({.version = 2, .record = "new"}); }, 1s);
  EXPECT_THAT(seen_, ElementsAre("old", "new", "new"));
  EXPECT_EQ(ledger_.reads.size(), 2);
}

TEST_F(Pool, OneSwapOfManyReachesTheLedgerAndTheOthersHearOfItsError) {
  for (int worker = 0; worker < 2; ++worker) act([&] { calls_.spawn(swap(1)); });
  act([&] { ledger_.swaps.at(0)({.error = ": full"}); });
  for (int worker = 0; worker < 2; ++worker) act([&] { calls_.spawn(swap(1)); });
  act([&] { ledger_.swaps.at(1)({.won = true, .version = 2}); });
  act([&] { calls_.spawn(swap(1)); });
  EXPECT_THAT(seen_, ElementsAre("lost: full", "lost: full", "won", "lost", "lost"));
  EXPECT_EQ(ledger_.swaps.size(), 2);
}

TEST_F(Pool, AHostRegistersOnceAndWaitsOnlyBrieflyForAMissingWorker) {
  for (const std::string name : {"a", "b", "c"}) act([&] { calls_.spawn(post(name, name + "1")); });
  ASSERT_EQ(ledger_.posted.size(), 1);
  EXPECT_THAT(registrations_in(ledger_.posted[0]), ElementsAre("a1", "b1", "c1"));
  for (const std::string name : {"a", "c"}) act([&] { calls_.spawn(post(name, name + "2")); });
  world_.run_for(210ms);
  ASSERT_EQ(ledger_.posted.size(), 2);
  EXPECT_THAT(registrations_in(ledger_.posted[1]), ElementsAre("a2", "b1", "c2"));
  EXPECT_THAT(registrations_in(ledger_.posted[1].substr(0, 10)), ElementsAre());
}

}  // namespace
}  // namespace epocharray
