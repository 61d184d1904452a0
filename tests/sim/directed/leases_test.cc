// Workers that are paused or starved: none may answer from a stale cache, or be given up too soon.
#include <gmock/gmock.h>

#include "sim/directed/script.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

/// Keeps hitting one block until a worker is gone. Then it lets the others commit.
Task<> hit_while_all_are_there(Client& client) {
  for (const Range first_byte{0, 1}; client.rank_info().size == 3;) {
    co_await client.read(kArray, first_byte);
    co_await sleep(client.loop(), 10ms);
  }
}

TEST(Leases, AWorkerThatWakesGivesNoStaleAnswerFromItsCache) {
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
TEST(Leases, ACommitWaitsForTheLeaseOfAWorkerThatWasLeftOut) {
  with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario,
                  {create_and_fill, hit_while_all_are_there, computing_for(5s), read_all});
    script.run_to_epoch(1);
    script.cluster.world.run_for(500ms);
    Machine& victim = script.machine(2);
    script.faults.cut({victim.id}, {MachineId{0}, MachineId{1}, kLedgerMachine}, 5s);
    script.faults.abort_from_program(*script.machine(0).nodes[0]);
    auto counts = script.finish();
    EXPECT_GT(counts["old_lease_waits"], 0);
    return counts;
  });
}

// At first only the worker's link to a writer is cut, so it renews its lease until the view change
// starts. The view change then finishes without it, long before that lease has run out.
TEST(Leases, ACommitWaitsForTheLeaseOfAWorkerThatWasSuspectedOfSilence) {
  auto counts = with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    const Body write_or_hit = [](Client& client) -> Task<> {
      if (client.rank_info().size < 3) co_return;
      if (client.name() != "m1/0") co_return co_await hit_while_all_are_there(client);
      co_await sleep(client.loop(), 1s);
      co_await client.put(kArray, whole_array(client));
    };
    Script script(scenario, {create_and_fill, write_or_hit, computing_for(5s), read_all});
    script.run_to_epoch(1);
    script.cluster.world.run_for(500ms);
    script.faults.cut({MachineId{2}}, {MachineId{1}}, 5s);
    script.moments.at(Moment::view_change_start, 0, [&](Machine&) {
      script.faults.cut({MachineId{2}}, {MachineId{0}, kLedgerMachine}, 4s);
    });
    return script.finish();
  });
  EXPECT_GT(counts["old_lease_waits"], 0);
}

TEST(Leases, ALongFailureTimeoutDoesNotHoldUpTheJobThatComesNext) {
  with_many_seeds({1, 1}, [](Scenario scenario) {
    scenario.failure_timeout = 1h;
    Script script(scenario, {create_and_fill, computing_for(5s), read_all});
    script.run_to_epoch(1);
    script.cluster.world.run_for(1s);
    script.faults.cut_all_power(1s);
    script.run_until([&] { return script.attempts[{"m0/0", 1}] == 2; });
    script.cluster.world.run_for(30s);
    EXPECT_EQ(script.cluster.oracle.ledger().commit_epoch(), 2);
    return script.finish();
  });
}

void slow_down_ledger(const std::vector<int>& shape, Duration for_odd_seeds, ErrorKind expected) {
  with_many_seeds(shape, [=](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, computing_for(2s), read_all, read_all});
    script.run_to_epoch(1);
    script.cluster.links.set_extra_delay(kLedgerMachine,
                                         scenario.seed % 2 == 0 ? 550ms : for_odd_seeds);
    const auto names_the_cause = [expected](const Error& error) {
      return error.kind() == expected &&
             testing::Value(error.what(), testing::ContainsRegex("has had no lease.*the ledger"));
    };
    script.run_until([&] {
      return script.cluster.is_finished() || std::ranges::any_of(script.errors, names_the_cause);
    });
    script.cluster.links.set_extra_delay(kLedgerMachine, {});
    return script.finish();
  });
}

// With the shorter delay the root's lease is valid for a moment, which its children mostly miss.
TEST(Leases, ALedgerThatIsSlowerThanALeaseLeadsToProgressOrToAnError) {
  slow_down_ledger({2, 2}, 480ms, ErrorKind::data_unavailable);
}

TEST(Leases, MachinesThatAllStayOutForASlowLedgerSayWhy) {
  slow_down_ledger({2, 1, 1, 1}, 800ms, ErrorKind::fenced);
}

// Machine 0 has the root, so that nobody has a lease.
TEST(Leases, TheJobGoesOnWithoutAMachineWhoseLinkIsSlowerThanALease) {
  with_many_seeds({1, 1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, computing_for(2s), read_all, computing_for(20s)});
    script.run_to_epoch(1);
    const MachineId slow{int(scenario.seed % 2)};
    script.cluster.links.set_extra_delay(slow, 550ms);
    script.run_to_epoch(3);
    EXPECT_EQ(script.cluster.oracle.ledger().members_size(), 3);
    script.cluster.links.set_extra_delay(slow, {});
    auto counts = script.finish();
    EXPECT_FALSE(script.was_told(ErrorKind::data_unavailable));
    return counts;
  });
}

// The others have been without a lease for too long before the root gives up on the ledger.
TEST(Leases, ARootThatIsCutFromTheLedgerDoesNotEndTheJob) {
  with_many_seeds({1, 1, 1}, [](Scenario scenario) {
    scenario.timeouts_of_patience = 1;
    Script script(scenario, {create_and_fill, computing_for(10s), read_all});
    script.run_to_epoch(1);
    script.faults.cut({MachineId{0}}, {kLedgerMachine}, 8s);
    auto counts = script.finish();
    EXPECT_FALSE(script.was_told(ErrorKind::data_unavailable));
    return counts;
  });
}

TEST(Leases, StarvedCpusAreNotTakenForFailures) {
  auto counts = with_many_seeds({3, 3, 3}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, rewrite, rewrite, computing_for(30s), read_all});
    Random& random = script.cluster.world.random();
    std::vector<Node*> all;
    for (Node& node : script.cluster.nodes) all.push_back(&node);
    script.run_to_epoch(1);
    // Each worker gets a tenth of the time, and now and then all hosts stall together for long.
    for (int round = 0; round < 40; ++round) {
      if (random.percent(10)) {
        script.faults.pause(all, 10s);
        script.cluster.world.run_for(10s + 50ms);
      }
      for (Node*& node : all) script.faults.pause({&node, 1}, random.between(350ms, 450ms));
      script.cluster.world.run_for(500ms);
    }
    auto one = script.finish();
    EXPECT_THAT(script.errors, IsEmpty());
    return one;
  });
  EXPECT_GT(counts["lease_waits"], 0);
}

}  // namespace
}  // namespace epocharray::sim
