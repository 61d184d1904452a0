// What a user is promised about failures, case by case, and the bugs that the seeds have found.
#include <gmock/gmock.h>

#include "membership/transitions.h"
#include "sim/job/script.h"
#include "sim/job/simulation.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;

/// Keeps hitting one block until a worker is gone. Then it lets the others commit.
Task<> hit_while_all_are_there(Client& client) {
  for (const Range first_byte{0, 1}; client.standing().size == 3;) {
    co_await client.read(kArray, first_byte);
    co_await sleep(client.loop(), 10ms);
  }
}

TEST(Recovery, AWorkerThatWakesGivesNoStaleAnswerFromItsCache) {
  auto counts = with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario,
                  {create_and_fill, hit_while_all_are_there, computing_for(5s), read_all});
    script.run_to_epoch(1);
    script.cluster.world.run_for(500ms);
    // It stops with a lease's grant on the way to it, and wakes to find that grant and no news.
    script.moments.at(Moment::ping, scenario.seed % 5, [&](Machine& victim) {
      script.faults.pause(victim.nodes, 6s);
      script.cluster.world.schedule(100ms, [&] {
        std::vector<MachineId> others = script.faults.all_but(victim);
        others.push_back(kLedgerMachine);
        script.faults.cut({victim.id}, others, 7s);
      });
    });
    return script.finish();
  });
  EXPECT_GT(counts["sim.checkouts_by_stale_workers"], 0);
}

// The others need no timeout to drop it, so only the wait for its lease keeps them from committing.
TEST(Recovery, ACommitWaitsForTheLeaseOfAWorkerThatWasLeftOut) {
  with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario,
                  {create_and_fill, hit_while_all_are_there, computing_for(5s), read_all});
    script.run_to_epoch(1);
    script.cluster.world.run_for(500ms);
    Machine& victim = script.machine(2);
    script.faults.cut({victim.id}, {MachineId{0}, MachineId{1}, kLedgerMachine}, 5s);
    script.faults.abort_from_program(*script.machine(0).nodes[0]);
    auto counts = script.finish();
    EXPECT_GT(counts["lease_debts_paid"], 0);
    return counts;
  });
}

TEST(Recovery, ARestartedWorkerRejoinsWithoutCopying) {
  auto counts = with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, rewrite, read_all});
    script.run_to_epoch(1);
    script.moments.at(Moment::prepare, 0,
                      [&](Machine& machine) { script.faults.cut_power(machine, 100ms); });
    return script.finish();
  });
  EXPECT_GT(counts["aborts"], 0);
  EXPECT_EQ(counts["extents_repaired"], 0);
  EXPECT_EQ(counts["snapshots_adopted"], 0);
}

TEST(Recovery, ARestartedWorkerKeepsItsPreparedEpochUntilItHasSeenARaise) {
  auto counts = with_many_seeds({1, 1, 1}, [](Scenario scenario) {
    scenario.failure_timeout = 5s;
    Script script(scenario, {create_and_fill, rewrite, computing_for(1s), read_all});
    script.run_to_epoch(1);
    script.faults.set(script.cluster.ledger.has_slack, false, true, 1850ms);
    script.cluster.world.run_for(1s);
    // Nobody notices the crash. The successor reads the ledger by 0.8 s, the commit lands by 1.1 s,
    // and the successor's raise comes too late, at 1.2 s.
    Machine& victim = script.machine(2);
    script.faults.cut({victim.id}, script.faults.all_but(victim), 2s);
    script.faults.delay(victim, 400ms, 2s);
    script.faults.crash(*victim.nodes[0], 1ms);
    script.run_to_epoch(2);
    EXPECT_EQ(script.cluster.oracle.last_commit().stamp.generation, Generation{1});
    return script.finish();
  });
  EXPECT_EQ(counts["snapshots_adopted"], 0);
}

TEST(Recovery, WorkResumesWithinTheTimeoutPlusFiveSeconds) {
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

// The aborted attempt's requests hang with all of its buffers, so no new one gets as far as the
// disk.
TEST(Recovery, AWorkerExitsForAHungDiskThatNobodyWaitsFor) {
  with_many_seeds({1, 1, 1}, [](Scenario scenario) {
    scenario.cache_blocks = kMinCacheBlocks;
    Script script(scenario, {create_and_fill, read_all});
    script.moments.at(Moment::write, 20, [&](Machine&) {
      script.faults.set<uint64_t>(script.machine(1).nodes[0]->disk.faults.requests_until_hang, 0,
                                  SimDisk::kNever, 30s);
    });
    script.cluster.world.run_for(1s);
    script.faults.abort_from_program(*script.machine(0).nodes[0]);
    script.cluster.world.run_for(7s);
    EXPECT_EQ(script.cluster.report.counts["sim.exits_for_disk"], 1);
    return script.finish();
  });
}

TEST(Recovery, MachinesAreLostOneAfterAnother) {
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

TEST(Recovery, ANewMachineGetsItsShare) {
  with_many_seeds({2, 2, 2}, [](const Scenario& scenario) {
    const Body grow = [](Client& client) -> Task<> {
      wire::Array array = client.arrays().at(kArray);
      array.set_size(2 * array.size());
      co_await client.edit(wire::Edit::GROW, array);
      co_await rewrite(client);
    };
    Script script(scenario, {create_and_fill, grow, computing_for(1s), do_nothing, read_all});
    script.run_to_epoch(2);
    // Its copies are rebuilt from these, or else from the ones that it is to replace.
    script.faults.rot_blocks(script.machine(0), 50);
    script.faults.add_machine(1);
    auto counts = script.finish();
    EXPECT_GE(counts["extents_repaired"], 4);
    EXPECT_FALSE(script.was_told(ErrorKind::data_unavailable));
    return counts;
  });
}

TEST(Recovery, CopiesThatEndUpOnOneMachineAreSpreadAgain) {
  auto counts = with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, computing_for(1s), read_all});
    script.run_to_epoch(1);
    script.machine(1).home = script.machine(0).id;
    script.faults.cut_all_power(1s);
    return script.finish();
  });
  EXPECT_GT(counts["extents_repaired"], 0);
}

TEST(Recovery, ALatecomerThatMissesTheJobDoesNotStartAnother) {
  with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, computing_for(1s)});
    script.run_to_epoch(1);
    script.faults.add_machine(1);
    auto counts = script.finish();
    EXPECT_GT(counts["knocks"], 0);
    return counts;
  });
}

// They are as many as the job began with, and the members take a timeout to notice the new list.
TEST(Recovery, NewcomersThatRegisterFirstDoNotEndTheJob) {
  for (const bool have_knocked : {true, false}) {
    with_many_seeds({1, 1, 1}, [have_knocked](const Scenario& scenario) {
      Script script(scenario, {create_and_fill, computing_for(500ms), do_nothing, read_all});
      script.run_to_epoch(1);
      script.faults.add_machine(have_knocked ? 3 : 1);
      script.moments.at(Moment::commit, 0, [&](Machine& root) {
        script.faults.cut_power(root, 3s);
        if (have_knocked) return;
        script.faults.cut_power(script.machine(3), 3s);
        script.faults.add_machine(3);
      });
      return script.finish();
    });
  }
}

// The newcomers raise the generation and close the list alone, but have none of the data.
TEST(Recovery, NewcomersDoNotDisplaceMembersThatAreCutOffForLong) {
  with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, computing_for(1s), do_nothing, read_all});
    script.run_to_epoch(1);
    script.faults.cut({MachineId{0}, MachineId{1}, MachineId{2}}, {kLedgerMachine}, 15s);
    script.faults.add_machine(3);
    auto counts = script.finish();
    EXPECT_GT(counts["generations_blocked"], 0);
    return counts;
  });
}

// Its program never got to the end, so its launcher must not report a success.
TEST(Recovery, AWorkerThatWakesDoesNotTakeALaterJobsEndForItsOwn) {
  with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, computing_for(1s), read_all});
    script.run_to_epoch(1);
    script.faults.pause(script.machine(2).nodes, 60s);
    script.faults.cut_power(script.machine(0), 1s);
    script.faults.cut_power(script.machine(1), 1s);
    script.cluster.relaunch();
    script.machine(2).launch = script.machine(0).launch;  // Or it is dismissed as a stranger.
    script.run_until([&] { return script.cluster.job_has_ended(); });
    script.cluster.world.run_for(60s);
    EXPECT_THAT(script.errors, testing::Contains(testing::Property(
                                   &Error::what, testing::HasSubstr("another has begun"))));
    return script.cluster.finish().counts;
  });
}

/// One machine's copies rot while the machine with the other copies of some of them is away.
void rot_while_a_machine_is_away(Script& script, Duration away) {
  script.run_to_epoch(1);
  script.faults.rot_blocks(script.machine(0), 50);
  script.faults.cut_power(script.machine(1), away);
}

TEST(Recovery, ACorruptBlockWaitsForItsOtherCopy) {
  for (const Body& finds_it : {Body(read_all), Body(do_nothing)}) {  // A reader, or the repair.
    with_many_seeds({1, 1, 1}, [&](const Scenario& scenario) {
      Script script(scenario, {create_and_fill, finds_it, read_all});
      rot_while_a_machine_is_away(script, 10s);
      auto counts = script.finish();
      EXPECT_FALSE(script.was_told(ErrorKind::data_unavailable));
      return counts;
    });
  }
}

Task<> write_most_of_each_block(Client& client) {
  if (client.standing().rank != 0) co_return;
  for (uint64_t begin = 0; begin < whole_array(client).end; begin += kBlockBytes) {
    const Range part{begin + 1, begin + kBlockBytes};
    co_await client.put(kArray, part);
  }
}

TEST(Recovery, AMergeBeforeTheSyncWaitsForTheOtherCopyOfItsBase) {
  auto counts = with_many_seeds({1, 1, 1}, [](Scenario scenario) {
    scenario.disk_bytes = 4 << 20;  // The holders' logs of parts overflow.
    Script script(scenario, {create_and_fill, write_most_of_each_block, read_all});
    rot_while_a_machine_is_away(script, 15s);
    auto counts = script.finish();
    EXPECT_FALSE(script.was_told(ErrorKind::data_unavailable));
    EXPECT_EQ(counts["exclusions"], 0);
    return counts;
  });
  EXPECT_GT(counts["corrupt_blocks"], 0);
}

TEST(Recovery, ACorruptBlockWhoseOtherCopyStaysAwayIsReported) {
  auto counts = with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, read_all, read_all});
    rot_while_a_machine_is_away(script, 40s);
    script.cluster.world.run_for(30s);
    const bool was_told = script.was_told(ErrorKind::data_unavailable);
    EXPECT_NE(was_told, raw(script.cluster.oracle.last_commit().stamp.epoch) > 1);
    auto counts = script.finish();
    counts["told"] = was_told;
    return counts;
  });
  EXPECT_GT(counts["told"], 0);
}

TEST(Recovery, APermanentOneWayCutExcludesOneSide) {
  with_many_seeds({1, 1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, rewrite, rewrite, do_nothing});
    script.run_to_epoch(1);
    script.faults.cut_one_way({MachineId{0}}, {MachineId{2}}, kForEver);
    auto counts = script.finish();
    EXPECT_GT(counts["exclusions"], 0);
    return counts;
  });
}

// The cut machine's only neighbour in the tree is the root, so that those two quarrel every time.
TEST(Recovery, APartlyCutMachineCostsTwoAbortsAndStaysOutUntilItIsHealed) {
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

TEST(Recovery, LatecomersTakeOverWhenTheOnlyMemberDies) {
  with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, computing_for(1s), read_all});
    script.run_to_epoch(1);
    script.faults.cut({MachineId{0}, kLedgerMachine}, {MachineId{1}, MachineId{2}}, 5s);
    script.cluster.world.run_for(4s);
    script.faults.destroy(script.machine(0));
    auto counts = script.finish();
    EXPECT_GT(counts["roll_calls_unanswered"], 0);
    return counts;
  });
}

TEST(Recovery, ALatecomerThatCannotReachTheMembersDoesNotAbortThem) {
  with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, computing_for(30s), read_all});
    script.run_to_epoch(1);
    script.faults.add_machine(2);
    script.faults.cut({MachineId{3}}, script.faults.all_but(script.machine(3)), 25s);
    script.run_to_epoch(2);
    EXPECT_THAT(script.errors, testing::IsEmpty());
    return script.finish();
  });
}

TEST(Simulator, ASeedReplaysExactly) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    const Report first = simulate(Scenario::of_seed(seed));
    const Report second = simulate(Scenario::of_seed(seed));
    EXPECT_EQ(first.trace_hash, second.trace_hash) << "seed " << seed;
    EXPECT_EQ(first.counts, second.counts) << "seed " << seed;
  }
}

}  // namespace
}  // namespace epocharray::sim
