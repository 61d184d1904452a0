// Which records a worker takes as sequels of the one that it knows.
#include "ledger/record/ledger_client.h"

#include <gtest/gtest.h>

#include "platform/disk/posix_folder.h"
#include "sim/world.h"

namespace epocharray {
namespace {

/// Shows whichever record the test sets, each time at a later version.
class ShownLedger final : public Ledger {
 public:
  void read(Version known, std::function<void(Reading)> done) override {
    done({.version = known + 1, .record = serialize(shown)});
  }
  void swap(Version, std::string, std::function<void(Swap)>) override { FAIL(); }
  void post(std::string, std::string, std::function<void(std::string)>) override { FAIL(); }
  void registrations(std::function<void(Registrations)>) override { FAIL(); }
  void fault_tolerance(int, std::function<void(Tolerance)>) override { FAIL(); }

  wire::LedgerRecord shown;
};

wire::LedgerRecord record_of(uint64_t generation, wire::LedgerRecord::State state,
                             uint64_t process) {
  wire::LedgerRecord record = new_ledger(StoreId{1}, kDefaultBlockBytes);
  record.set_generation(generation);
  record.set_state(state);
  record.set_lease_ms(1000);
  record.add_identities()->set_name("worker");
  record.add_members()->set_worker(1);
  record.mutable_members(0)->set_process(process);
  return record;
}

bool may_follow(const wire::LedgerRecord& known, const wire::LedgerRecord& next) {
  sim::World world(1);
  Context context{world.new_loop()};
  ShownLedger ledger;
  LedgerClient client(context, ledger);
  ledger.shown = known;
  EXPECT_TRUE(run_now(client.try_refresh()));
  ledger.shown = next;
  const bool is_taken = run_now(client.try_refresh());
  EXPECT_EQ(client.trouble().empty(), is_taken);
  return is_taken;
}

TEST(LedgerClient, ALedgerThatRepeatsARunningGenerationIsNotBelieved) {
  using Record = wire::LedgerRecord;
  const Record known = record_of(5, Record::RUNNING, 1);
  EXPECT_FALSE(may_follow(known, record_of(5, Record::RUNNING, 2)));
  EXPECT_FALSE(may_follow(known, record_of(5, Record::OPEN, 1)));
  EXPECT_TRUE(may_follow(known, known));
  EXPECT_TRUE(may_follow(known, record_of(6, Record::RUNNING, 2)));
  EXPECT_TRUE(may_follow(record_of(5, Record::OPEN, 2), known));
}

}  // namespace
}  // namespace epocharray
