// Disks that are behind the store's history, or outside it. Neither kind may be erased while it
// could be needed, which `Cluster::audit_erasure` checks in every simulated job.
#include <gmock/gmock.h>

#include "sim/directed/script.h"
#include "storage/store/block_table.h"
#include "storage/store/files.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

/// Without the label of the blocks file, which a worker may erase at its start (folder_guard.h).
std::vector<std::string> files_of(const Node& node) {
  std::vector<std::string> files;
  for (const char* name : store::kFileNames) files.push_back(node.disk.contents(name));
  files[raw(store::kBlocksFile)].erase(0, store::kLabelSlot.bytes);
  return files;
}

TEST(History, ABlockedGenerationLeavesAnOldDiskAsItIs) {
  auto counts = with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, computing_for(1s), computing_for(1s),
                             computing_for(1s), read_all});
    script.run_to_epoch(1);
    script.cluster.world.run_for(500ms);
    script.faults.back_up(script.machine(1));
    script.run_to_epoch(3);
    script.faults.restore_old_disks(script.machine(1), 10ms);
    script.faults.cut_power(script.machine(2), 30s);
    const auto restored = files_of(*script.machine(1).nodes[0]);
    script.cluster.world.run_for(29s);
    const bool is_blocked = script.was_told(ErrorKind::data_unavailable);
    EXPECT_TRUE(!is_blocked || files_of(*script.machine(1).nodes[0]) == restored);
    auto counts = script.finish();
    EXPECT_EQ(counts["snapshots_installed"], 1);
    counts["blocked"] = is_blocked;
    return counts;
  });
  EXPECT_GT(counts["blocked"], 0);
}

void run_into_epoch(Script& script, uint64_t epoch) {
  script.run_to_epoch(epoch);
  script.cluster.world.run_for(500ms);
}

/// `Cluster::audit_author` checks the rule. This shows that both of its branches are taken.
TEST(History, AnOldDiskIsErasedOnlyIfThePresentJobWroteIt) {
  const Body wait = computing_for(1s);
  for (const bool is_new_job : {false, true}) {
    with_many_seeds({1, 1, 1}, [&](const Scenario& scenario) {
      Script script(scenario, {create_and_fill, wait, wait, wait, wait, read_all});
      run_into_epoch(script, 1);
      script.faults.back_up(script.machine(1));
      if (is_new_job) script.faults.cut_all_power(1ms);
      run_into_epoch(script, 3);
      script.faults.restore_old_disks(script.machine(1), 10ms);
      auto counts = script.finish();
      EXPECT_EQ(counts["sim.erasures_audited"], 1);
      EXPECT_EQ(counts["sim.disks_set_aside"], is_new_job ? 1 : 0);
      return counts;
    });
  }
}

/// Two runs of one seed have the same store up to epoch 1, as if it had been copied there. Both go
/// on with new processes. Then machine 1 gets its disk from the copy, which is behind, level or
/// ahead.
void with_a_disk_from_a_copy(const std::function<void(Script&)>& check) {
  const Body wait = computing_for(1s);
  const std::vector<Body> bodies{create_and_fill, wait, wait, wait, wait, read_all};
  with_many_seeds({1, 1, 1}, [&](const Scenario& scenario) {
    Script script(scenario, bodies), copy(scenario, bodies);
    for (Script* each : {&script, &copy}) run_into_epoch(*each, 1);
    for (int draw = 0; draw < 1000; ++draw) copy.cluster.world.random().bits();  // They part.
    for (Script* each : {&script, &copy}) each->faults.cut_all_power(1ms);
    run_into_epoch(script, 3);
    run_into_epoch(copy, 2 + scenario.seed % 3);
    script.faults.cut_power(script.machine(1), 10ms);
    script.machine(1).nodes[0]->disk = copy.machine(1).nodes[0]->disk;
    check(script);
    return std::map<std::string, uint64_t>();
  });
}

TEST(History, ADiskFromACopyOfTheStoreIsRefusedUntouched) {
  with_a_disk_from_a_copy([](Script& script) {
    const auto foreign = files_of(*script.machine(1).nodes[0]);
    script.run_until([&] { return script.was_told(ErrorKind::usage); });
    const auto refusal = std::ranges::find(script.errors, ErrorKind::usage, &Error::kind);
    ASSERT_NE(refusal, script.errors.end());
    EXPECT_THAT(refusal->what(), HasSubstr("m1/0 belongs to another store"));
    EXPECT_TRUE(files_of(*script.machine(1).nodes[0]) == foreign);
  });
}

TEST(History, NoLedgerIsRebuiltFromTheDisksOfTwoCopies) {
  with_a_disk_from_a_copy([](Script& script) {
    Operator reopener(script.cluster);
    reopener.lose_ledger();
    EXPECT_THAT([&] { reopener.reopen(); }, ThrowsMessage<UsageError>(HasSubstr("another store")));
  });
}

}  // namespace
}  // namespace epocharray::sim
