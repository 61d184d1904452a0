// The moments around a commit or an abort, and around the barrier that ends a job.
#include <gmock/gmock.h>

#include "sim/directed/script.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

TEST(Commits, ARequestFromTheNextEpochIsHeld) {
  with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    // Reads alone may all be served by other replicas. A claim has to go to the owner.
    const Body read_and_claim = [](Client& client) -> Task<> {
      co_await read_all(client);
      co_await rewrite(client);
    };
    Script script(scenario, {create_and_fill, rewrite, read_and_claim});
    uint64_t held_before = 0;
    const auto held = [&] {
      const auto& process = script.machine(2).nodes[0]->process;
      return process ? process->context.counters[Counter::requests_held] : 0;
    };
    script.moments.at(Moment::commit, 1, [&](Machine& root) {
      held_before = held();
      script.faults.cut_one_way({root.id}, {script.machine(2).id}, script.timeout() / 2);
    });
    script.run_to_epoch(2);
    script.run_until([&] { return held() > held_before; });
    auto counts = script.finish();
    EXPECT_THAT(script.errors, IsEmpty());
    return counts;
  });
}

/// Sends a request that was overheard on the network once more. Returns whether it was answered.
bool is_answered_again(Script& script, const std::string& head) {
  const auto& members = script.cluster.oracle.ledger().members();
  const uint64_t to = wire::parse<wire::Request>(head).to();
  const std::string address = std::ranges::find(members, to, &wire::Member::process)->address();
  Process& sender = *script.machine(0).nodes[0]->process;
  std::optional<bool> answered;
  std::unique_ptr<Pending> call;
  sender.loop.post({}, [&] {
    call = sender.network.call(address, TrafficClass::read, {head}, {},
                               [&](const Network::Outcome& got) { answered = got.error.empty(); });
  });
  script.run_until([&] { return answered.has_value(); });
  return answered.value_or(false);
}

// An epoch that is tried again keeps its number, so only the generation tells the two tries apart.
TEST(Commits, ARequestOfAnAbortedTryIsRefusedInTheNext) {
  with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    const Body read_and_linger = [](Client& client) -> Task<> {
      co_await read_all(client);
      co_await sleep(client.loop(), 10s);
    };
    Script script(scenario, {create_and_fill, read_and_linger, do_nothing});
    std::string fetch;
    script.cluster.fabric.on_request = [&](const std::string& head, MachineId sender) {
      const bool is_wanted = sender == MachineId{0} && wire::parse<wire::Request>(head).has_fetch();
      if (is_wanted && fetch.empty()) fetch = head;
    };
    script.run_until([&] { return !fetch.empty(); });
    EXPECT_TRUE(is_answered_again(script, fetch));

    script.faults.abort_from_program(*script.machine(0).nodes[0]);
    script.run_until([&] {
      return std::ranges::all_of(script.cluster.nodes, [&](const Node& node) {
        return script.attempts[{node.name, 1}] == 2;
      });
    });
    EXPECT_FALSE(is_answered_again(script, fetch));
    return script.finish();
  });
}

// The root is slow to reach the ledger, and hears of the view change from nobody else. With each
// seed the view change comes a little later.
TEST(Commits, ACommitAndAViewChangeRaceForTheLedgerAndOnlyOneWins) {
  auto counts = with_many_seeds({1, 1, 1}, [](Scenario scenario) {
    scenario.failure_timeout = 5s;
    Script script(scenario, {create_and_fill, rewrite, read_all});
    script.run_to_epoch(1);
    script.moments.at(Moment::prepare, 0, [&](Machine&) {
      script.faults.delay(script.machine(0), 200ms, 2s);
      script.cluster.world.schedule(scenario.seed * 30ms, [&] {
        script.faults.cut_one_way({MachineId{1}, MachineId{2}}, {MachineId{0}}, 2s);
        script.faults.abort_from_program(*script.machine(2).nodes[0]);
      });
    });
    script.run_to_epoch(2);
    const bool commit_won = script.cluster.oracle.last_commit().stamp.generation == Generation{1};
    auto counts = script.finish();
    ++counts[commit_won ? "commits that won" : "view changes that won"];
    return counts;
  });
  EXPECT_GT(counts["commits that won"], 0);
  EXPECT_GT(counts["view changes that won"], 0);
}

TEST(Commits, TheCommitLandsButItsBroadcastIsLost) {
  with_many_seeds({1, 1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, rewrite, read_all});
    script.moments.at(Moment::commit, 1, [&](Machine& root) { script.faults.destroy(root); });
    auto counts = script.finish();
    EXPECT_EQ(counts["commits_learned_from_ledger"], 3);
    EXPECT_EQ(counts["sim.syncs_returned"], 4 + 3);
    EXPECT_EQ((script.attempts[{"m1/0", 1}]), 1);
    return counts;
  });
}

TEST(Commits, TheCommitLandsButTheLedgersReplyIsLost) {
  with_many_seeds({1, 1, 1}, [](Scenario scenario) {
    scenario.failure_timeout = 5s;
    Script script(scenario, {create_and_fill, rewrite, read_all});
    script.moments.at(Moment::commit, 1, [&](Machine& root) {
      script.faults.cut_one_way({kLedgerMachine}, {root.id}, 1ms);
    });
    auto counts = script.finish();
    EXPECT_THAT(script.errors, IsEmpty());
    return counts;
  });
}

TEST(Commits, ThreeMachinesWaitAWhileForALedgerThatKnowsOfOnlyTwo) {
  for (const std::vector<int>& machines : {std::vector{1, 1}, {1, 1, 1}}) {
    with_many_seeds(machines, [&](Scenario scenario) {
      Script script(scenario, {create_and_fill, rewrite, rewrite, read_all});
      script.run_to_epoch(1);
      script.cluster.ledger.wants_machine = true;
      script.cluster.world.run_for(10s);
      EXPECT_EQ(script.cluster.oracle.last_commit().stamp.epoch == Epoch{1}, machines.size() == 3);
      const auto counts = script.finish();
      EXPECT_THAT(script.errors, IsEmpty());
      return counts;
    });
  }
}

TEST(Commits, TheWaitForAThirdMachineNeverEndsInAnError) {
  with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, rewrite, read_all});
    script.run_to_epoch(1);
    script.cluster.ledger.has_fault_tolerance = false;
    script.cluster.world.run_for(22 * script.timeout());  // Nearly all of the unavailable timeout.
    script.cluster.ledger.has_fault_tolerance = script.cluster.ledger.wants_machine = true;
    const auto counts = script.finish();
    EXPECT_THAT(script.errors, IsEmpty());
    return counts;
  });
}

TEST(Commits, AMachineThatCannotRunAVoterIsWaitedForOnlyOnce) {
  with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, rewrite, computing_for(1s), read_all});
    script.run_to_epoch(1);
    script.cluster.ledger.wants_machine = true;
    script.cluster.world.run_for(10s);
    EXPECT_EQ(script.cluster.oracle.last_commit().stamp.epoch, Epoch{1});
    script.run_to_epoch(2);
    script.cluster.world.run_for(500ms);
    script.faults.abort_from_program(*script.machine(1).nodes[0]);
    script.cluster.world.run_for(5s);
    EXPECT_EQ(script.cluster.oracle.last_commit().stamp.epoch, Epoch{3});
    auto counts = script.finish();
    EXPECT_GT(counts["aborts"], 0);
    return counts;
  });
}

TEST(Commits, AMachineThatHadNoVoterIsWaitedForAgainWhenItReturns) {
  with_many_seeds({1, 1, 1}, [](Scenario scenario) {
    scenario.needs_quorums = true;
    std::vector<Body> bodies(30, computing_for(1s));
    bodies.front() = create_and_fill;
    Script script(scenario, bodies);
    const auto committers = [&] { return script.cluster.oracle.ledger().commit_machines_size(); };
    script.run_to_epoch(1);
    script.cluster.ledger.wants_machine = true;
    script.run_to_epoch(2);
    script.faults.wipe(script.machine(2), 15s);
    script.run_until([&] { return committers() == 2; });
    script.run_until([&] { return script.cluster.oracle.ledger().members_size() == 3; });
    script.cluster.world.run_for(10s);
    EXPECT_EQ(committers(), 2);
    script.cluster.ledger.wants_machine = false;  // Its new disk can run a voter.
    script.run_until([&] { return committers() == 3; });
    return script.finish();
  });
}

TEST(Commits, ARestartedWorkerKeepsItsPreparedEpochUntilItHasSeenAViewChange) {
  auto counts = with_many_seeds({1, 1, 1}, [](Scenario scenario) {
    scenario.failure_timeout = 5s;
    Script script(scenario, {create_and_fill, rewrite, computing_for(1s), read_all});
    script.run_to_epoch(1);
    script.faults.set(script.cluster.ledger.has_fault_tolerance, false, true, 1850ms);
    script.cluster.world.run_for(1s);
    // Nobody notices the crash. The successor reads the ledger by 0.8 s, the commit lands by 1.1 s,
    // and the successor's view change comes too late, at 1.2 s.
    Machine& victim = script.machine(2);
    script.faults.cut({victim.id}, script.faults.all_but(victim), 2s);
    script.faults.delay(victim, 400ms, 2s);
    script.faults.crash(*victim.nodes[0], 1ms);
    script.run_to_epoch(2);
    EXPECT_EQ(script.cluster.oracle.last_commit().stamp.generation, Generation{1});
    return script.finish();
  });
  EXPECT_EQ(counts["snapshots_installed"], 0);
}

Task<> only_the_last_reads_and_late(Client& client) {
  if (client.rank_info().rank + 1 < client.rank_info().size) co_return;
  co_await sleep(client.loop(), 3s);
  co_await read_all(client);
}

TEST(Commits, AWorkerThatFinishesFirstGoesOnServing) {
  auto counts = with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    return Script(scenario, {create_and_fill, only_the_last_reads_and_late}).finish();
  });
  EXPECT_GT(counts["peer_fetches"], 0);
  EXPECT_EQ(counts["aborts"], 0);
}

TEST(Commits, TheRootDiesDuringTheLastBarrier) {
  for (const Moment moment : {Moment::drain, Moment::fetch, Moment::end}) {
    with_many_seeds({1, 1, 1}, [moment](const Scenario& scenario) {
      Script script(scenario, {create_and_fill, only_the_last_reads_and_late});
      script.run_to_epoch(1);
      script.moments.at(moment, 0, [&](Machine&) { script.faults.destroy(script.machine(0)); });
      auto counts = script.finish();
      EXPECT_TRUE(script.machine(0).is_gone);
      return counts;
    });
  }
}

}  // namespace
}  // namespace epocharray::sim
