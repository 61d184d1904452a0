// Jobs without a --failure-timeout: a silent machine is given up early, and false alarms are cheap.
#include <gmock/gmock.h>

#include "sim/directed/script.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;
using Counts = std::map<std::string, uint64_t>;

Task<> keep_hitting(Client& client, Duration duration, int least_workers) {
  const Range first_byte{0, 1};
  const Time end = client.loop().now() + duration;
  while (client.loop().now() < end && client.rank_info().size >= least_workers) {
    co_await client.read(kArray, first_byte);
    co_await sleep(client.loop(), 20ms);
  }
}

/// Runs a job with default timeouts. `play` is called a second into `body`, which is epoch 1.
Counts with_defaults(std::vector<int> machines, const Body& body,
                     const std::function<void(Script&)>& play) {
  return with_many_seeds(std::move(machines), [&](Scenario scenario) {
    scenario.failure_timeout = Settings().failure_timeout;
    scenario.adapts_timeouts = true;
    Script script(scenario, {create_and_fill, body, computing_for(3s), read_all});
    script.run_to_epoch(1);
    script.cluster.world.run_for(1s);
    play(script);
    Counts counts = script.finish();
    counts["jobs"] = 1;
    return counts;
  });
}

/// Ends at once when a worker is gone, and so lets the others commit.
Body hitting_while_there_are(int workers) {
  return [workers](Client& client) { return keep_hitting(client, 20s, workers); };
}

Machine& any_machine(Script& script) {
  return script.machine(script.cluster.scenario.seed % script.cluster.machines.size());
}

const wire::LedgerRecord& ledger_after(Script& script, Duration duration) {
  script.cluster.world.run_for(duration);
  return script.cluster.oracle.ledger();
}

TEST(EarlySuspicion, TheJobCommitsAboutTwoSecondsAfterAMachineFellSilent) {
  with_defaults({1, 1, 1, 1}, hitting_while_there_are(4), [](Script& script) {
    script.faults.destroy(any_machine(script));
    EXPECT_EQ(ledger_after(script, 2100ms).commit_epoch(), 2);
  });
}

TEST(EarlySuspicion, ACrashedWorkerIsWaitedForOnlyWhileItsLauncherIsThere) {
  with_defaults({1, 1, 1, 1}, computing_for(2s), [](Script& script) {
    Machine& machine = any_machine(script);
    script.faults.crash(*machine.nodes[0], 2s);
    EXPECT_EQ(ledger_after(script, 1s).state(), wire::LedgerRecord::OPEN);
    script.cluster.fabric.machines_without_launcher.insert(machine.id);
    EXPECT_EQ(ledger_after(script, 300ms).members_size(), 3);
  });
}

TEST(EarlySuspicion, StalledLinksAndOneStalledWorkerOfAMachineAbortNothing) {
  Counts counts = with_defaults({2, 2, 2, 2}, computing_for(8s), [](Script& script) {
    script.faults.cut({MachineId{0}}, {MachineId{1}, MachineId{2}}, 3s);
    script.faults.pause(std::span(script.machine(3).nodes).first(1), 3s);
  });
  EXPECT_EQ(counts["aborts"], 0);
}

TEST(EarlySuspicion, AMachineThatHearsNobodyAccusesNobody) {
  with_defaults({1, 1, 1, 1}, computing_for(10s), [](Script& script) {
    Machine& deaf = any_machine(script);
    script.faults.cut({deaf.id}, script.faults.all_but(deaf), 3s);
    const wire::LedgerRecord& record = ledger_after(script, 2s);
    ASSERT_EQ(record.suspicions_size(), 1);
    EXPECT_EQ(record.identities(int(record.suspicions(0).suspected()) - 1).name(),
              deaf.nodes[0]->name);
  });
}

TEST(EarlySuspicion, StallsThatGrowSlowlyAreNoAlarm) {
  Counts counts = with_defaults({1, 1, 1, 1}, computing_for(18s), [](Script& script) {
    for (const Duration stall : {500ms, 1200ms, 3000ms, 4000ms}) {
      script.faults.freeze(any_machine(script), stall);
      script.cluster.world.run_for(stall + 2s);
    }
  });
  EXPECT_EQ(counts["aborts"], 0);
}

TEST(EarlySuspicion, AMachineThatWakesBeforeTheNextCommitKeepsItsCopies) {
  Counts counts = with_defaults({2, 2, 2, 2}, computing_for(8s), [](Script& script) {
    script.faults.freeze(any_machine(script), 3s);
    EXPECT_EQ(ledger_after(script, 2s).members_size(), 6);
    EXPECT_EQ(ledger_after(script, 4s).members_size(), 8);
  });
  EXPECT_EQ(counts["snapshots_installed"], 0);
  EXPECT_EQ(counts["false_alarms"], 6 * counts["jobs"]);
}

TEST(EarlySuspicion, OnlyOneMachineIsGivenUpEarlyBetweenTwoCommits) {
  with_defaults({1, 1, 1, 1, 1}, computing_for(8s), [](Script& script) {
    script.faults.destroy(script.machine(4));
    const uint64_t generation = ledger_after(script, 3s).generation();
    script.faults.freeze(script.machine(1), 3s);
    EXPECT_EQ(ledger_after(script, 5s).generation(), generation);
  });
}

/// The machines have room for the job only if all three take part.
Counts pause_in_a_full_store(const std::vector<Body>& bodies) {
  return with_many_seeds({1, 1, 1}, [&](Scenario scenario) {
    scenario.failure_timeout = Settings().failure_timeout;
    scenario.adapts_timeouts = true;
    scenario.disk_bytes = 11 * kExtentBytes;
    Script script(scenario, bodies);
    script.run_to_epoch(1);
    script.cluster.world.run_for(1s);
    script.faults.freeze(any_machine(script), 4s);
    Counts counts = script.finish();
    EXPECT_FALSE(script.was_told(ErrorKind::out_of_disk));
    return counts;
  });
}

Task<> fill_the_disks(Client& client) {
  co_await create(client, 12 * kExtentBytes);
  co_await rewrite(client);
}

TEST(EarlySuspicion, NoMachineIsGivenUpEarlyIfTheOthersLackRoomForItsCopies) {
  EXPECT_EQ(pause_in_a_full_store({fill_the_disks, computing_for(1500ms), read_all})["aborts"], 0);
}

TEST(EarlySuspicion, DisksThatFillUpDuringAFalseAlarmEndNoJob) {
  const Body fill_soon = [](Client& client) -> Task<> {
    co_await sleep(client.loop(), 1100ms);
    co_await fill_the_disks(client);
  };
  EXPECT_GT(pause_in_a_full_store({do_nothing, fill_soon, read_all})["false_alarms"], 0);
}

TEST(ShortLeases, NoCommitWaitsForTheLeaseOfAProcessThatIsKnownToHaveEnded) {
  Counts killed = with_defaults({1, 1, 1, 1}, computing_for(2s), [](Script& script) {
    script.faults.crash(*any_machine(script).nodes[0], 100ms);
  });
  EXPECT_EQ(killed["old_lease_waits"], 0);
  Counts rebooted = with_defaults({1, 1, 1, 1}, computing_for(2s), [](Script& script) {
    script.faults.cut_power(any_machine(script), 100ms);
  });
  EXPECT_EQ(rebooted["old_lease_waits"], rebooted["jobs"]);
}

void make_leases_long(Script& script) {
  script.faults.set(script.cluster.ledger.has_quorum, false, true, 1500ms);
  EXPECT_TRUE(ledger_after(script, 4s).has_long_leases());
}

/// The others need no timeout to drop the machine, so only the wait for its lease holds them back.
void leave_out_a_reader(Script& script) {
  std::vector<MachineId> others = script.faults.all_but(script.machine(1));
  others.push_back(kLedgerMachine);
  script.faults.cut({MachineId{1}}, {MachineId{2}, MachineId{3}, MachineId{4}, MachineId{5}}, 6s);
  script.moments.at(Moment::view_change_start, 0,
                    [&script, others](Machine&) { script.faults.cut({MachineId{1}}, others, 5s); });
}

// The machine's watchers lose sight of it, while its parent renews its lease to the last moment.
TEST(ShortLeases, ACommitAfterAFalseAlarmWaitsForALeaseOfEitherLength) {
  Counts counts = with_defaults({1, 1, 1, 1, 1, 1}, hitting_while_there_are(6), [](Script& script) {
    if (script.cluster.scenario.seed % 2 == 0) make_leases_long(script);
    leave_out_a_reader(script);
  });
  EXPECT_GE(counts["early_suspicions"], counts["jobs"]);
  EXPECT_GE(counts["old_lease_waits"], counts["jobs"]);
}

TEST(ShortLeases, LeasesGrowAfterAWaitAndShrinkAfterACalm) {
  const Body hit_and_rest = [](Client& client) -> Task<> {
    co_await keep_hitting(client, 5s, 0);
    co_await sleep(client.loop(), 130s);
  };
  Counts counts = with_defaults({1, 1, 1}, hit_and_rest, [](Script& script) {
    make_leases_long(script);
    EXPECT_FALSE(ledger_after(script, 127s).has_long_leases());
  });
  EXPECT_EQ(counts["aborts"], 0);
}

}  // namespace
}  // namespace epocharray::sim
