// Machines that are lost or added, and the copies that are rebuilt for it.
#include <gmock/gmock.h>

#include "sim/directed/script.h"
#include "sim/job/audit.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

TEST(Repair, WorkResumesWithinTheTimeoutPlusFiveSeconds) {
  with_many_seeds({4, 4, 4, 4}, [](Scenario scenario) {
    scenario.failure_timeout = 5s;
    Script script(scenario, {create_and_fill, read_all, do_nothing});
    script.run_to_epoch(1);
    script.faults.destroy(script.machine(scenario.seed % 3));
    const Duration lost_at = script.cluster.world.now();
    script.run_until([&] {
      return script.attempts[{"m3/0", 1}] >= 1 && !script.errors.empty() &&
             script.machine(3).nodes[0]->process->worker()->attempt();
    });
    EXPECT_LT(script.cluster.world.now() - lost_at, 10s);
    return script.finish();
  });
}

#ifndef __SANITIZE_ADDRESS__  // It takes 8 s and 1 GB even without.
TEST(Repair, FourHundredMachinesLoseTheirRoot) {
  Script script({.machines = std::vector(400, 1)}, {create_and_fill, rewrite, do_nothing});
  script.run_to_epoch(1);
  script.faults.destroy(script.machine(0));
  EXPECT_GT(script.finish()["extents_repaired"], 0);
}
#endif

TEST(Repair, AJobOfHoursLosesTwoMachines) {
  Script script({.machines = {1, 1, 1, 1, 1}, .failure_timeout = 1min},
                {create_and_fill, computing_for(1h), rewrite, computing_for(1h), read_all});
  script.run_to_epoch(2);
  script.faults.destroy(script.machine(0));
  script.run_to_epoch(4);
  script.faults.destroy(script.machine(3));
  EXPECT_GT(script.finish()["extents_repaired"], 0);
  EXPECT_GT(script.cluster.world.now(), 2h);
}

TEST(Repair, ARestartedWorkerRejoinsWithoutCopying) {
  auto counts = with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, rewrite, read_all});
    script.run_to_epoch(1);
    script.moments.at(Moment::prepare, 0,
                      [&](Machine& machine) { script.faults.cut_power(machine, 100ms); });
    return script.finish();
  });
  EXPECT_GT(counts["aborts"], 0);
  EXPECT_EQ(counts["extents_repaired"], 0);
  EXPECT_EQ(counts["snapshots_installed"], 0);
}

/// The edit is kept with the saved phase, so each of these makes the snapshot longer.
Task<> grow_with_a_long_type(Client& client) {
  wire::Array array = client.arrays().at(kArray);
  array.set_size(array.size() + 1);
  array.set_type(std::string(kSnapshotChunkBytes * 3 / 4, 't'));
  co_await client.edit(wire::Edit::GROW, array);
}

// Sent whole, a snapshot that had outgrown the largest message stopped whoever was asked for it.
TEST(Repair, EmptyDisksGetALongSnapshotInChunks) {
  Script script(
      {.machines = {1, 3}, .disk_bytes = 1 << 30},
      {create_and_fill, grow_with_a_long_type, grow_with_a_long_type, computing_for(1s), read_all});
  script.run_to_epoch(3);
  // All three must ask the same worker, each for three chunks.
  bool was_asked_nine_times = false;
  script.moments.at(Moment::snapshot, 8, [&](Machine&) { was_asked_nine_times = true; });
  script.faults.wipe(script.machine(1), 100ms);
  EXPECT_EQ(script.finish()["snapshots_installed"], 3);
  EXPECT_TRUE(was_asked_nine_times);
}

TEST(Repair, MachinesAreLostOneAfterAnother) {
  with_many_seeds(std::vector(7, 1), [](const Scenario& scenario) {
    Script script(scenario,
                  {create_and_fill, do_nothing, do_nothing, do_nothing, do_nothing, read_all});
    for (uint64_t lost = 0; lost < 4; ++lost) {
      script.run_to_epoch(lost + 1);
      script.faults.destroy(script.machine(lost));
    }
    return script.finish();
  });
}

TEST(Repair, TheOnlySourceIsLostDuringRepair) {
  with_many_seeds({1, 1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, computing_for(1s), read_all});
    script.run_to_epoch(1);
    script.faults.destroy(script.machine(3));
    script.moments.at(Moment::repair, 0, [&](Machine& rebuilder) {
      for (const MachineId id : script.faults.all_but(rebuilder)) {
        script.faults.cut_power(script.machine(static_cast<size_t>(id)), 60s);
      }
      script.faults.add_machine(1);
    });
    script.run_until([&] { return script.was_told(ErrorKind::data_unavailable); });
    const Error& error = script.errors.back();
    EXPECT_THAT(error.what(), HasSubstr("array 'bytes', records ["));
    EXPECT_THAT(error.what(), HasSubstr("m3"));
    return script.finish();
  });
}

TEST(Repair, ASecondMachineIsLostAfterRepairButBeforeTheCommit) {
  auto counts = with_many_seeds({1, 1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, computing_for(10s), read_all});
    script.run_to_epoch(1);
    script.faults.destroy(script.machine(3));
    script.cluster.world.run_for(5s);
    script.faults.destroy(script.machine(0));
    // The seals must be on the disks, not just in memory.
    script.faults.cut_power(script.machine(1), 1ms);
    script.faults.cut_power(script.machine(2), 1ms);
    auto one = script.finish();
    EXPECT_FALSE(script.was_told(ErrorKind::data_unavailable));
    return one;
  });
  EXPECT_GT(counts["seals_reused"], 0);
}

TEST(Repair, AJobDoesNotEndBeforeTheLostCopiesAreRebuilt) {
  with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    bool is_lost = false;
    const Body wait_for_loss = [&](Client& client) -> Task<> {
      while (!is_lost) co_await sleep(client.loop(), 10ms);
    };
    Script script(scenario, {create_and_fill, wait_for_loss});
    script.run_to_epoch(1);
    script.cluster.world.run_for(1s);
    is_lost = true;
    for (Node& node : script.cluster.nodes) node.disk.faults.max_latency = 50ms;
    script.faults.destroy(script.machine(2));
    auto counts = script.finish();
    Report report;
    Audit audit(script.cluster.oracle.last_commit(), report);
    for (const Machine* left : {&script.machine(0), &script.machine(1)}) {
      audit.add(left->nodes[0]->disk, left->id, Audit::Corrupt::is_a_failure);
    }
    EXPECT_EQ(audit.short_of(2), std::nullopt);
    return counts;
  });
}

// The machine may leave before it has recorded the last change of blocks. When it is back, it loses
// power again as it catches up, and by then it has the only copy of some extents.
TEST(Repair, CommitsWithoutRepairsLeaveAnAbsentMachinesCopiesValid) {
  auto counts = with_many_seeds({1, 1, 1}, [](Scenario scenario) {
    scenario.leaves_two_copies = false;
    Script script(scenario,
                  {create_and_fill, read_all, do_nothing, computing_for(30s), rewrite, read_all});
    script.run_to_epoch(1);
    script.cluster.world.run_for(scenario.seed % 2 * 2ms);
    script.faults.cut_power(script.machine(2), 10s);
    for (const size_t left : {0, 1}) {
      SimDisk& disk = script.machine(left).nodes[0]->disk;
      disk.faults.capacity_bytes = disk.allocated_bytes() + kExtentBytes / 2;
    }
    script.run_to_epoch(3);
    script.faults.destroy(script.machine(1));
    script.machine(0).nodes[0]->disk.faults = {};
    script.moments.at(Moment::snapshot, 0, [](Machine&) {});
    script.run_until([&] { return !script.moments.is_waiting(); });
    script.cluster.world.run_for(scenario.seed * 200us);
    script.faults.cut_power(script.machine(2), 1ms);
    return script.finish();
  });
  EXPECT_GT(counts["snapshots_installed"], 0);
}

TEST(Repair, ANewMachineStartsEmptyAndFillsByItsOwnWork) {
  with_many_seeds({2, 2, 2}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, computing_for(1s), do_nothing, rewrite, rewrite,
                             do_nothing, read_all});
    script.run_to_epoch(1);
    script.faults.add_machine(1);
    script.run_to_epoch(6);
    Worker& newcomer = *script.machine(3).nodes.front()->process->worker();
    EXPECT_GT(newcomer.layout().held(newcomer.generation_state()->self()), 0);
    auto counts = script.finish();
    EXPECT_EQ(counts["extents_repaired"], 0);
    return counts;
  });
}

TEST(Repair, CopiesThatEndUpOnOneMachineAreSpreadAgain) {
  auto counts = with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, computing_for(1s), read_all});
    script.run_to_epoch(1);
    script.machine(1).home = script.machine(0).id;
    script.faults.cut_all_power(1s);
    return script.finish();
  });
  EXPECT_GT(counts["extents_repaired"], 0);
}

}  // namespace
}  // namespace epocharray::sim
