// Who is in the job: joiners, and machines that can reach only some of the others.
#include <gmock/gmock.h>

#include "ledger/record/transitions.h"
#include "sim/directed/script.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Property;

TEST(Membership, AJoinerThatMissesTheJobDoesNotStartAnother) {
  with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, computing_for(1s)});
    script.run_to_epoch(1);
    script.faults.add_machine(1);
    auto counts = script.finish();
    EXPECT_GT(counts["join_requests"], 0);
    return counts;
  });
}

TEST(Membership, AJobGoesOnWithoutNewcomersThatTheLedgerHasNoRoomFor) {
  with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, computing_for(1s), computing_for(1s), read_all});
    script.cluster.ledger.is_too_large = [](const std::string& record) {
      return parse_ledger_record(record).members_size() > 4;
    };
    script.run_to_epoch(1);
    Machine& added = script.cluster.add_machine(2);
    script.run_until([&] { return script.was_told(ErrorKind::usage); });
    EXPECT_THAT(script.errors, Contains(Property(&Error::what, HasSubstr("without this host"))));
    script.faults.destroy(added);
    return script.finish();
  });
}

TEST(Membership, AJobOfSeveralMachinesWaitsForASecondOneAfterTheStartTimeout) {
  with_many_seeds({2, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, read_all});
    script.faults.start_late(script.machine(0), 30 * script.timeout());
    auto counts = script.finish();
    EXPECT_THAT(script.errors, Contains(Property(&Error::what, HasSubstr("only machine m0"))));
    return counts;
  });
}

TEST(Membership, AJoinerThatCannotReachTheMembersDoesNotAbortThem) {
  with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, computing_for(30s), read_all});
    script.run_to_epoch(1);
    script.faults.add_machine(2);
    script.faults.cut({MachineId{3}}, script.faults.all_but(script.machine(3)), 25s);
    script.run_to_epoch(2);
    EXPECT_THAT(script.errors, IsEmpty());
    return script.finish();
  });
}

TEST(Membership, JoinersTakeOverWhenTheOnlyMemberDies) {
  with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, computing_for(1s), read_all});
    script.run_to_epoch(1);
    script.faults.cut({MachineId{0}, kLedgerMachine}, {MachineId{1}, MachineId{2}}, 5s);
    script.cluster.world.run_for(4s);
    script.faults.destroy(script.machine(0));
    auto counts = script.finish();
    EXPECT_GT(counts["liveness_probes_unanswered"], 0);
    return counts;
  });
}

// They are as many as the job began with, and the members take a timeout to notice the new list.
TEST(Membership, NewcomersThatRegisterFirstDoNotEndTheJob) {
  for (const bool have_asked_to_join : {true, false}) {
    with_many_seeds({1, 1, 1}, [have_asked_to_join](const Scenario& scenario) {
      Script script(scenario, {create_and_fill, computing_for(500ms), do_nothing, read_all});
      script.run_to_epoch(1);
      script.faults.add_machine(have_asked_to_join ? 3 : 1);
      script.moments.at(Moment::commit, 0, [&](Machine& root) {
        script.faults.cut_power(root, 3s);
        if (have_asked_to_join) return;
        script.faults.cut_power(script.machine(3), 3s);
        script.faults.add_machine(3);
      });
      return script.finish();
    });
  }
}

// With --resume the newcomers finish a view change alone, but have none of the data.
TEST(Membership, NewcomersDoNotDisplaceMembersThatAreCutOffForLong) {
  for (const Start start : {Start::plain, Start::resume}) {
    with_many_seeds({1, 1, 1}, [=](const Scenario& scenario) {
      Script script(scenario, {create_and_fill, computing_for(1s), do_nothing, read_all});
      script.run_to_epoch(1);
      script.faults.cut({MachineId{0}, MachineId{1}, MachineId{2}}, {kLedgerMachine}, 15s);
      script.cluster.add_machine(3).start = start;
      auto counts = script.finish();
      EXPECT_GT(counts["liveness_probes_unanswered"], 0);
      EXPECT_TRUE(start == Start::plain || counts["generations_blocked"] > 0);
      return counts;
    });
  }
}

// Its program never got to the end, so its launcher must not report a success.
TEST(Membership, AWorkerThatWakesDoesNotTakeALaterJobsEndForItsOwn) {
  with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, computing_for(1s), read_all});
    script.run_until([&] { return script.cluster.oracle.ledger().members_size() == 3; });
    script.faults.pause(script.machine(2).nodes, 60s);
    script.faults.cut_power(script.machine(0), 1s);
    script.faults.cut_power(script.machine(1), 1s);
    script.cluster.relaunch();
    for (Machine& machine : script.cluster.machines) ++machine.command;
    script.machine(2).launch = script.machine(0).launch;  // Or it is stopped as never admitted.
    script.run_until([&] { return script.cluster.job_has_ended(); });
    script.cluster.world.run_for(60s);
    EXPECT_THAT(script.errors, Contains(Property(&Error::what, HasSubstr("another has begun"))));
    return script.cluster.finish().counts;
  });
}

// The job's workers wait for a second machine, and the new launch's timeout ends long before
// theirs.
TEST(Membership, ALauncherThatIsRestartedWithAShortStartTimeoutDoesNotEndALiveJob) {
  with_many_seeds({1, 1, 1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, computing_for(1s), rewrite, read_all});
    script.run_to_epoch(1);
    const wire::LedgerRecord& ledger = script.cluster.oracle.ledger();
    const uint64_t run = ledger.run();
    Machine& restarted = script.machine(0);
    restarted.launch = script.cluster.world.random().bits();
    restarted.start_timeout = script.timeout() / 5;
    script.faults.crash(*script.machine(3).nodes[0], 5 * script.timeout());
    script.faults.crash(*restarted.nodes[0], 1ms);
    script.run_to_epoch(2);
    EXPECT_EQ(ledger.run(), run);
    EXPECT_EQ(ledger.launches_size(), 6);
    return script.finish();
  });
}

// Before the first commit, a newcomer's empty disk is as good as any. Seed 38323 found this.
TEST(Membership, ANewcomerThatCannotRunAloneDoesNotEndAJobWhoseMachinesAreDown) {
  for (const bool has_another_command : {false, true}) {
    with_many_seeds({1, 1, 1}, [=](const Scenario& scenario) {
      Script script(scenario, {computing_for(1s), create_and_fill, read_all});
      const wire::LedgerRecord& ledger = script.cluster.oracle.ledger();
      script.run_until([&] { return ledger.members_size() == 3; });
      const uint64_t run = ledger.run();
      script.cluster.add_machine(1).command += has_another_command;
      script.faults.start_late(script.machine(3), 20 * script.timeout());
      script.run_until([&] { return ledger.members_size() == 1; });
      script.run_to_epoch(1);
      EXPECT_EQ(ledger.run(), run);
      return script.finish();
    });
  }
}

/// All members lose power before the first commit, and two more hosts start with `command`.
void add_hosts_while_all_are_down(Script& script, uint64_t command) {
  script.run_until([&] { return script.cluster.oracle.ledger().members_size() == 3; });
  for (size_t machine = 0; machine < 3; ++machine) {
    script.faults.cut_power(script.machine(machine), 40 * script.timeout());
  }
  script.cluster.add_machine(1).command = command;
  script.cluster.add_machine(1).command = command;
}

// Seeds 58911 and 117982 found this.
TEST(Membership, LateHostsGoOnWithTheRunAndItsFirstHostsRejoin) {
  with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {computing_for(1s), create_and_fill, computing_for(60s), read_all});
    const wire::LedgerRecord& ledger = script.cluster.oracle.ledger();
    add_hosts_while_all_are_down(script, script.machine(0).command);
    const uint64_t run = ledger.run();
    script.run_to_epoch(1);
    EXPECT_EQ(ledger.run(), run);
    EXPECT_EQ(ledger.members_size(), 2);
    script.run_until([&] { return ledger.members_size() == 5; });
    return script.finish();
  });
}

TEST(Membership, HostsWithAnotherCommandBeginARunThatTheFirstHostsCannotJoin) {
  with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {computing_for(1s), create_and_fill, computing_for(60s), read_all});
    add_hosts_while_all_are_down(script, script.machine(0).command + 1);
    Report& report = script.cluster.report;
    const uint64_t run = script.cluster.oracle.ledger().run();
    script.run_until([&] { return script.cluster.oracle.ledger().run() != run; });
    script.cluster.on_swap = [&](const wire::LedgerRecord&) {
      EXPECT_LE(script.cluster.oracle.ledger().members_size(), 2);
    };
    script.run_until([&] { return script.was_told(ErrorKind::fenced); });
    EXPECT_THAT(script.errors, Contains(Property(&Error::what, HasSubstr("another has begun"))));
    EXPECT_EQ(report.failure, "");
    return report.counts;
  });
}

// Only silence can be a false alarm, so only silence is a reason to wait longer the next time.
TEST(Membership, CrashesDoNotLengthenTheFailureTimeout) {
  with_many_seeds({1, 1, 1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, computing_for(5s), read_all});
    script.run_to_epoch(1);
    for (int crash = 0; crash < 8; ++crash) {
      script.faults.crash(*script.machine(crash % 4).nodes[0], 50ms);
      script.cluster.world.run_for(500ms);
    }
    const wire::LedgerRecord& ledger = script.cluster.oracle.ledger();
    const uint64_t before = ledger.generation();
    script.faults.pause(script.machine(4).nodes, 10s);
    script.cluster.world.run_for(script.timeout() * 3 / 2);
    EXPECT_EQ(ledger.generation(), before + 1);
    return script.finish();
  });
}

TEST(Membership, NoCommitCountsOnAMachineThatCannotReachTheLedger) {
  with_many_seeds({1, 1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, computing_for(1s), computing_for(1s), read_all});
    script.run_to_epoch(1);
    Machine& cut = script.machine(1 + scenario.seed % 3);
    cut.is_crippled = true;
    script.faults.cut({cut.id}, {kLedgerMachine}, kForEver);
    script.run_to_epoch(2);
    EXPECT_EQ(script.cluster.oracle.ledger().members_size(), 3);
    script.faults.destroy(script.machine(1 + (scenario.seed + 1) % 3));
    auto counts = script.finish();
    EXPECT_FALSE(script.was_told(ErrorKind::data_unavailable));
    return counts;
  });
}

TEST(Membership, ShortEpochsSoonStopCountingOnAMachineThatCannotReachTheLedger) {
  with_many_seeds({1, 1, 1, 1}, [](const Scenario& scenario) {
    std::vector<Body> bodies(100, computing_for(5ms));
    bodies.front() = create_and_fill;
    Script script(scenario, bodies);
    script.run_to_epoch(2 + scenario.seed);
    Machine& cut = script.machine(1 + scenario.seed % 3);
    cut.is_crippled = true;
    script.faults.cut({cut.id}, {kLedgerMachine}, kForEver);
    script.cluster.world.run_for(script.timeout() / 10);
    // One sync may have passed its check by now.
    script.run_to_epoch(raw(script.cluster.oracle.last_commit().stamp.epoch) + 2);
    EXPECT_EQ(script.cluster.oracle.ledger().members_size(), 3);
    return script.finish();
  });
}

TEST(Membership, AWorkerThatTheJobNeedsEndsItsBackOffBeforeTheJobGivesUp) {
  with_many_seeds({1, 1}, [](Scenario scenario) {
    scenario.failure_timeout = 60s;
    scenario.timeouts_of_patience = 2;
    Script script(scenario, {create_and_fill, computing_for(10s), read_all});
    script.run_to_epoch(1);
    for (int attempt = 1; attempt <= 3; ++attempt) {
      script.run_until([&] { return script.attempts[{"m1/0", 1}] == attempt; });
      script.faults.crash(*script.machine(1).nodes[0], 100ms);
    }
    auto counts = script.finish();
    EXPECT_EQ(counts["exclusions"], 1);
    EXPECT_FALSE(script.was_told(ErrorKind::data_unavailable));
    return counts;
  });
}

TEST(Membership, APermanentOneWayCutExcludesOneSide) {
  with_many_seeds({1, 1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, rewrite, rewrite, do_nothing});
    script.run_to_epoch(1);
    script.faults.cut_one_way({MachineId{0}}, {MachineId{2}}, kForEver);
    auto counts = script.finish();
    EXPECT_GT(counts["exclusions"], 0);
    return counts;
  });
}

// The cut machine's only neighbour in the tree is the root, so those two suspect each other
// every time.
TEST(Membership, APartlyCutMachineCostsTwoAbortsAndStaysOutUntilItIsHealed) {
  with_many_seeds({1, 1, 1, 1, 1, 1}, [](const Scenario& scenario) {
    std::vector<Body> bodies(40, computing_for(scenario.failure_timeout));
    bodies.front() = create_and_fill;
    Script script(scenario, bodies);
    script.run_to_epoch(1);
    const wire::LedgerRecord& ledger = script.cluster.oracle.ledger();
    const uint64_t before = ledger.generation();
    script.faults.cut({MachineId{4}}, {MachineId{0}, MachineId{2}}, 25 * script.timeout());
    script.cluster.world.run_for(24 * script.timeout());
    EXPECT_EQ(ledger.generation(), before + 2);
    EXPECT_EQ(find_member(ledger, script.machine(4).nodes[0]->name), nullptr);
    script.run_until([&] { return ledger.members_size() == 6; });
    EXPECT_EQ(ledger.generation(), before + 3);
    return script.finish();
  });
}

TEST(Membership, AMachineWhoseProbesFailStaysOutWhenOthersCrash) {
  with_many_seeds({1, 1, 1, 2, 2}, [](const Scenario& scenario) {
    std::vector<Body> bodies(15, computing_for(scenario.failure_timeout));
    bodies.front() = create_and_fill;
    Script script(scenario, bodies);
    script.run_to_epoch(1);
    const wire::LedgerRecord& ledger = script.cluster.oracle.ledger();
    const Machine& cut = script.machine(3);
    script.faults.cut({cut.id}, script.faults.all_but(cut), kForEver);
    script.run_to_epoch(3);
    script.cluster.on_swap = [&](const wire::LedgerRecord&) {
      for (const Node* node : cut.nodes) EXPECT_EQ(find_member(ledger, node->name), nullptr);
    };
    for (uint64_t epoch = 5; epoch < 14; epoch += 2) {
      script.faults.crash(*script.machine(4).nodes[epoch / 2 % 2], 50ms);
      script.run_to_epoch(epoch);
    }
    return script.finish();
  });
}

TEST(Membership, AJobThatIsBlockedTriesAMachineWhoseProbesFail) {
  with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, computing_for(60s), read_all});
    script.run_to_epoch(1);
    const wire::LedgerRecord& ledger = script.cluster.oracle.ledger();
    script.faults.cut({MachineId{2}}, {MachineId{0}, MachineId{1}}, 30 * script.timeout());
    script.run_until([&] { return ledger.unfit_size() == 1; });
    script.faults.cut_power(script.machine(1), 30 * script.timeout());
    script.run_until([&] { return find_member(ledger, "m2/0") != nullptr; });
    EXPECT_EQ(ledger.blocked_generation() + 1, ledger.generation());
    EXPECT_EQ(find_member(ledger, "m1/0"), nullptr);
    return script.finish();
  });
}

/// As `rewrite`, but a worker leaves out the last byte of its second extent. That extent therefore
/// stays with its replicas, and every machine is sure to be sent blocks by another. Extents that
/// move get backups at random, and those may all miss one machine.
Task<> rewrite_at_every_machine(Client& client) {
  const auto workers = static_cast<uint64_t>(client.rank_info().size);
  const uint64_t first = (client.rank_info().rank + 1) % workers * kExtentBytes;
  const uint64_t second = first + workers * kExtentBytes;
  const Range ranges[] = {{first, first + kExtentBytes}, {second, second + kExtentBytes - 1}};
  for (const Range range : ranges) {
    const bool granted = co_await client.put(kArray, range);
    EXPECT_TRUE(granted);
  }
}

/// Gives one machine a fault that its own small calls don't show. The job must be rid of that
/// machine, and of no other, in two aborts, and must not let it in again until it is healed.
void expect_quick_exclusion(const std::vector<int>& machines, bool Links::Filter::*fault) {
  with_many_seeds(machines, [&](const Scenario& scenario) {
    std::vector<Body> bodies(12, computing_for(2 * scenario.failure_timeout));
    bodies[0] = create_and_fill;
    bodies[1] = rewrite_at_every_machine;
    Script script(scenario, bodies);
    script.run_to_epoch(1);
    const wire::LedgerRecord& ledger = script.cluster.oracle.ledger();
    const Machine& victim = script.machine(scenario.seed % machines.size());
    script.faults.set(script.cluster.links.filter(victim.id).*fault, true, false,
                      20 * script.timeout());
    // An abort that breaks every connection, since the old ones would do.
    script.faults.abort_from_program(*victim.nodes[0]);
    script.moments.at(Moment::view_change_start, 0, [&](Machine&) {
      for (Node& node : script.cluster.nodes) {
        Process* process = node.process.get();
        process->loop.post({}, [process] { process->network.reset(); });
      }
    });
    const uint64_t before = ledger.generation() + 1;

    script.cluster.world.run_for(10 * script.timeout());
    EXPECT_EQ(ledger.commit_generation(), before + 2);
    script.cluster.world.run_for(9 * script.timeout());
    EXPECT_EQ(ledger.generation(), before + 2);
    EXPECT_EQ(find_member(ledger, victim.nodes[0]->name), nullptr);
    EXPECT_EQ(ledger.members_size(), scenario.workers() - std::ssize(victim.nodes));

    script.run_until([&] { return ledger.members_size() == scenario.workers(); });
    EXPECT_EQ(ledger.generation(), before + 3);
    return script.finish();
  });
}

TEST(Membership, AMachineThatAcceptsNoConnectionsIsTheOneToBeExcluded) {
  expect_quick_exclusion({1, 1, 1}, &Links::Filter::drops_new_connections);
}

TEST(Membership, AMachineThatLosesLargePacketsIsTheOneToBeExcluded) {
  expect_quick_exclusion({2, 2, 2}, &Links::Filter::drops_large_packets);
}

TEST(Membership, MachinesWithSlowDisksAreProbedButNotSuspected) {
  int probes = 0;
  with_many_seeds({1, 1, 1}, [&](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, read_all, do_nothing});
    script.run_to_epoch(1);
    script.cluster.fabric.on_request = [&](const std::string& head, MachineId) {
      const auto request = wire::parse<wire::Request>(head);
      probes += request.has_probe() && request.payload_checksum() != 0;  // Not a heartbeat.
    };
    for (Machine& machine : script.cluster.machines) {
      Duration& latency = machine.nodes[0]->disk.faults.max_latency;
      script.faults.set(latency, 4 * script.timeout(), latency, 10 * script.timeout());
    }
    auto counts = script.finish();
    EXPECT_THAT(script.errors, IsEmpty());
    return counts;
  });
  EXPECT_GT(probes, 0);
}

}  // namespace
}  // namespace epocharray::sim
