// Failures that come back in every attempt. The job must get round them, or end with an error.
#include <gmock/gmock.h>

#include "sim/directed/script.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::HasSubstr;

/// The writes are several times the cache, so reading them takes the replicas' staged blocks.
Task<> rewrite_and_read_back(Client& client) {
  co_await rewrite(client);
  co_await read_all(client);
}

/// Each block is written in two halves, with a read between them that finds it evicted.
Task<> write_halves(Client& client) {
  if (client.rank_info().rank != 0) co_return;
  for (const uint64_t offset : {0U, kBlockBytes / 2}) {
    for (uint64_t begin = 0; begin < whole_array(client).end; begin += kBlockBytes) {
      const Range half{begin + offset, begin + offset + kBlockBytes / 2};
      co_await client.put(kArray, half);
    }
    co_await read_all(client);
  }
}

/// As when the worker's own code runs out of memory.
Task<> fail_within_the_worker(Client& client) {
  const auto fail = [](Attempt&) -> Task<> {
    throw std::bad_alloc();
    co_return;
  };
  co_await client.worker().in_attempt<void>(std::cref(fail));
}

const Error& first_error(const Script& script, ErrorKind kind) {
  static const Error none(kind, "");
  const auto found = std::ranges::find(script.errors, kind, &Error::kind);
  return found == script.errors.end() ? none : *found;
}

TEST(Retries, ANewBlockThatOneReplicaCannotReadComesFromTheOther) {
  for (const Body& body : {Body(rewrite_and_read_back), Body(write_halves)}) {
    auto counts = with_many_seeds({1, 1, 1}, [&](Scenario scenario) {
      scenario.cache_blocks = kMinCacheBlocks;
      Script script(scenario, {create_and_fill, body, read_all});
      script.run_to_epoch(1);
      SimDisk& disk = script.machine(0).nodes[0]->disk;
      script.run_until([&, enough = disk.counts.reads + 1 + 7 * scenario.seed] {
        return disk.counts.reads >= enough || script.cluster.job_has_ended();
      });
      disk.faults.block_reads_to_fail = 1;
      auto counts = script.finish();
      counts["jobs_with_aborts"] = counts["aborts"] > 0;
      EXPECT_EQ(counts["sim.exits_for_disk"], 0);
      return counts;
    });
    EXPECT_GT(counts["staged_blocks_restored"], 0);
    EXPECT_EQ(counts["jobs_with_aborts"], 0);
  }
}

TEST(Retries, AWorkerWhoseDiskFailsEveryReadLeavesTheJob) {
  for (const Body& body : {Body(rewrite_and_read_back), Body(write_halves), Body(read_all)}) {
    with_many_seeds({1, 1, 1}, [&](Scenario scenario) {
      scenario.cache_blocks = kMinCacheBlocks;
      Script script(scenario, {create_and_fill, body, computing_for(5s), body, read_all});
      script.run_to_epoch(1);
      script.machine(0).nodes[0]->disk.faults.block_reads_to_fail = SimDisk::kNever;
      script.machine(0).is_crippled = true;
      script.run_to_epoch(4);
      EXPECT_EQ(find_member(script.cluster.oracle.ledger(), "m0/0"), nullptr);
      return script.finish();
    });
  }
}

// An attempt outlasts the back-off, so each bad machine is ready to rejoin when the other fails.
TEST(Retries, MachinesOnWhichAnErrorRepeatsAreExcluded) {
  with_many_seeds({3, 3, 1, 1}, [](const Scenario& scenario) {
    const Body fail_on_two_machines = [](Client& client) -> Task<> {
      co_await sleep(client.loop(), 10s);
      if (client.name() < "m2") co_await fail_within_the_worker(client);
    };
    // Two of four machines could hold both copies of some extent, so nothing is written yet.
    Script script(scenario, {fail_on_two_machines, create_and_fill, read_all});
    auto counts = script.finish();
    EXPECT_FALSE(script.was_told(ErrorKind::job_failed));
    return counts;
  });
}

// The job needs one of the two, and only a try can show that the first is well again.
TEST(Retries, AMachineThatIsWellAgainIsNotKeptOutByTheErrorsOfAnother) {
  with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    int errors_of_first = 0;
    const Body fail_in_turn = [&](Client& client) -> Task<> {
      const bool is_second_ill = errors_of_first >= 2;
      co_await sleep(client.loop(), 10s);
      const bool fails = client.name() == (is_second_ill ? "m2/0" : "m0/0");
      errors_of_first += fails && !is_second_ill;
      if (fails) co_await fail_within_the_worker(client);
    };
    Script script(scenario, {fail_in_turn, create_and_fill, read_all});
    auto counts = script.finish();
    EXPECT_FALSE(script.was_told(ErrorKind::job_failed));
    return counts;
  });
}

TEST(Retries, AnErrorThatRepeatsEverywhereEndsThePhase) {
  for (const std::vector<int>& machines : {std::vector{2}, {1, 1}, {1, 1, 1, 1, 1}}) {
    with_many_seeds(machines, [](const Scenario& scenario) {
      bool is_mended = false;
      const Body fail = [&](Client& client) -> Task<> {
        if (!is_mended) co_await fail_within_the_worker(client);
      };
      Script script(scenario, {create_and_fill, fail, read_all});
      script.run_until([&] { return script.was_told(ErrorKind::job_failed); });
      EXPECT_THAT(first_error(script, ErrorKind::job_failed).what(),
                  AllOf(HasSubstr("12 attempts at epoch 1"), HasSubstr("worker m"),
                        HasSubstr("bad_alloc")));
      is_mended = true;
      return script.finish();
    });
  }
}

TEST(Retries, AnErrorThatPassesDoesNotUseUpTheAttempts) {
  for (const std::vector<int>& machines : {std::vector{2}, {1, 1}}) {
    with_many_seeds(machines, [](const Scenario& scenario) {
      bool is_mended = false;
      const Body fail = [&](Client& client) -> Task<> {
        if (!is_mended) co_await fail_within_the_worker(client);
      };
      Script script(scenario, {create_and_fill, fail, read_all});
      script.cluster.world.run_for(15 * script.timeout());
      is_mended = true;
      auto counts = script.finish();
      EXPECT_FALSE(script.was_told(ErrorKind::job_failed));
      return counts;
    });
  }
}

TEST(Retries, AProgramThatAlwaysAsksForAnotherAttemptIsStopped) {
  with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    bool is_mended = false;
    const Body abort = [&](Client& client) -> Task<> {
      if (is_mended || client.rank_info().rank != 0) co_return;
      const Cause cause{ErrorKind::epoch_aborted, "the program asked for it"};
      const Cause decision = co_await client.worker().abort(cause);
      throw_error(decision.kind, decision.message);
    };
    Script script(scenario, {create_and_fill, abort, read_all});
    script.run_until([&] { return script.was_told(ErrorKind::job_failed); });
    EXPECT_THAT(first_error(script, ErrorKind::job_failed).what(), HasSubstr("asked for it"));
    is_mended = true;
    auto counts = script.finish();
    EXPECT_EQ(counts["exclusions"], 0);
    return counts;
  });
}

TEST(Retries, TwoMachinesThatCannotWorkTogetherEndThePhase) {
  with_many_seeds({1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, rewrite, read_all});
    script.run_to_epoch(1);
    bool& drops_large_packets = script.cluster.links.filter(MachineId{1}).drops_large_packets;
    drops_large_packets = true;
    script.cluster.world.run_until([&] { return script.was_told(ErrorKind::data_unavailable); },
                                   2000 * script.timeout());
    EXPECT_THAT(first_error(script, ErrorKind::data_unavailable).what(),
                HasSubstr("can neither work with machine m"));
    drops_large_packets = false;
    return script.finish();
  });
}

TEST(Retries, MachinesBehindFirewallsEndAJobOnANewStore) {
  with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, read_all});
    const auto set_firewalls = [&](bool are_closed) {
      for (uint16_t machine = 0; machine < 3; ++machine)
        script.cluster.links.filter(MachineId{machine}).drops_new_connections = are_closed;
    };
    set_firewalls(true);
    script.cluster.world.run_until([&] { return script.was_told(ErrorKind::data_unavailable); },
                                   2000 * script.timeout());
    EXPECT_TRUE(script.was_told(ErrorKind::data_unavailable));
    set_firewalls(false);
    return script.finish();
  });
}

TEST(Retries, ALedgerThatAcceptsNoWritesEndsTheJob) {
  for (const bool is_list_open : {false, true}) {
    with_many_seeds({1, 1, 1}, [&](const Scenario& scenario) {
      Script script(scenario, {create_and_fill, rewrite, read_all});
      script.run_to_epoch(1);
      if (is_list_open) {
        script.faults.crash(*script.machine(1).nodes[0], 100ms);
        script.run_until([&] { return script.cluster.oracle.ledger().generation() == 2; });
      }
      script.cluster.ledger.is_read_only = true;
      // Only `recover` throws this without the cause of an abort, when it gives up.
      const auto has_given_up = [](const Error& error) {
        return std::string_view(error.what()).ends_with("ledger: the ledger has no space left");
      };
      script.run_until([&] { return std::ranges::any_of(script.errors, has_given_up); });
      script.cluster.ledger.is_read_only = false;
      return script.finish();
    });
  }
}

TEST(Retries, CrashesDoNotCountTowardTheLimit) {
  with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, computing_for(10s), read_all});
    script.run_to_epoch(1);
    for (int round = 0; round < 60; ++round) {
      script.faults.crash(*script.machine(round % 3).nodes[0], 100ms);
      script.cluster.world.run_for(3s);
    }
    EXPECT_EQ(raw(script.cluster.oracle.last_commit().stamp.epoch), 1);
    auto counts = script.finish();
    EXPECT_FALSE(script.was_told(ErrorKind::job_failed));
    EXPECT_FALSE(script.was_told(ErrorKind::data_unavailable));
    return counts;
  });
}

}  // namespace
}  // namespace epocharray::sim
