// Jobs whose machines lie in racks. The audit wants each commit's blocks in two racks.
#include "sim/directed/script.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;

void destroy_rack_of(Script& script, const Machine& victim) {
  for (Machine& machine : script.cluster.machines) {
    if (machine.rack == victim.rack) script.faults.destroy(machine);
  }
}

Scenario with_racks(Scenario scenario, std::string racks) {
  scenario.needs_quorums = true;
  scenario.racks = std::move(racks);
  return scenario;
}

TEST(Racks, OneIsLostAtAnyMoment) {
  for (const std::string racks : {"aabbcc", "abacaa"}) {
    auto counts = with_many_seeds({1, 2, 1, 1, 2, 1}, [&](const Scenario& scenario) {
      using enum Moment;
      Script script(with_racks(scenario, racks), {create_and_fill, rewrite, rewrite, read_all});
      script.run_to_epoch(1);
      script.moments.at(
          script.cluster.world.random().pick({write, drain, prepare, commit, confirm}), 0,
          [&](Machine& involved) { destroy_rack_of(script, involved); });
      return script.finish();
    });
    EXPECT_GT(counts["extents_repaired"], 0);
  }
}

TEST(Racks, ASyncThatHasReturnedSurvivesTheLedgerAndAnyRack) {
  with_many_seeds(std::vector(9, 1), [](const Scenario& scenario) {
    Script script(with_racks(scenario, "aaaaabbcc"), {create_and_fill, rewrite, read_all});
    script.run_to_epoch(2);
    for (Node& node : script.cluster.nodes) {
      if (node.machine.rack != "a") node.disk.faults.max_latency = 60ms;
    }
    script.run_until(
        [&] { return raw(script.cluster.oracle.last_seen_commit().stamp.epoch) == 2; });
    destroy_rack_of(script, script.machine(0));
    script.faults.cut_all_power(1ms);
    script.faults.lose_ledger({});
    return script.finish();
  });
}

TEST(Racks, ASyncWaitsForAThirdDiskAlthoughTwoAreAQuorum) {
  with_many_seeds(std::vector(5, 1), [](const Scenario& scenario) {
    Script script(with_racks(scenario, "abccc"), {create_and_fill, rewrite, read_all});
    script.run_to_epoch(1);
    script.moments.at(Moment::commit, 0, [&](Machine&) {
      for (const size_t index : {2, 3, 4})
        script.faults.pause(script.machine(index).nodes, script.timeout() / 8);
    });
    script.run_to_epoch(2);
    script.cluster.world.run_for(script.timeout() / 10);
    EXPECT_EQ(script.cluster.oracle.last_seen_commit().stamp.epoch, Epoch{1});
    return script.finish();
  });
}

TEST(Racks, NothingIsCommittedInOneOfTwoWhileTheOtherIsBrieflyAway) {
  with_many_seeds(std::vector(5, 1), [](const Scenario& scenario) {
    Script script(with_racks(scenario, "aaabb"),
                  {create_and_fill, computing_for(1s), rewrite, read_all});
    script.run_until([&] { return script.attempts[{"m4/0", 1}] == 1; });
    for (const size_t away : {3, 4})
      script.faults.pause(script.machine(away).nodes, 8 * script.timeout());
    script.cluster.world.run_for(8 * script.timeout());
    EXPECT_EQ(script.cluster.oracle.last_commit().stamp.epoch, Epoch{1});
    return script.finish();
  });
}

TEST(Racks, NorIfItsLastMachineIsAwayForLong) {
  with_many_seeds(std::vector(4, 1), [](const Scenario& scenario) {
    Script script(with_racks(scenario, "aaab"),
                  {create_and_fill, computing_for(1s), rewrite, read_all});
    script.run_until([&] { return script.attempts[{"m3/0", 1}] == 1; });
    const Duration absence = scenario.timeouts_of_patience * script.timeout() * 3 / 4;
    script.faults.pause(script.machine(3).nodes, absence);
    script.cluster.world.run_for(absence);
    EXPECT_EQ(script.cluster.oracle.last_commit().stamp.epoch, Epoch{1});
    auto counts = script.finish();
    EXPECT_GT(counts["generations_blocked"], 0);
    EXPECT_EQ(counts["extents_repaired"], 0);
    return counts;
  });
}

/// The first two racks lose the links between them, and both still reach the third.
void expect_one_side_to_go(const std::string& racks) {
  with_many_seeds(std::vector(racks.size(), 1), [&](const Scenario& scenario) {
    Script script(with_racks(scenario, racks),
                  {create_and_fill, computing_for(1s), read_all, rewrite, read_all});
    script.run_to_epoch(1);
    std::map<std::string, std::vector<MachineId>> in_rack;
    for (const Machine& machine : script.cluster.machines)
      in_rack[machine.rack].push_back(machine.id);
    const wire::LedgerRecord& ledger = script.cluster.oracle.ledger();
    script.faults.cut(in_rack["a"], in_rack["b"], kForEver);
    for (uint64_t epoch = 2; epoch <= 4; ++epoch) {
      const uint64_t before = ledger.commit_generation();
      script.run_to_epoch(epoch);
      EXPECT_LE(ledger.commit_generation(), before + 2) << racks;
    }
    auto counts = script.finish();
    EXPECT_EQ(counts["generations_blocked"], 0) << racks;
    return counts;
  });
}

TEST(Racks, OneOfTwoThatAreCutApartGoesAsAWhole) {
  for (const std::string racks : {"aabbcc", "ccaabb", "abcabcaa"}) expect_one_side_to_go(racks);
}

TEST(Racks, AStoreThatGetsThemLaterHasItsCopiesMoved) {
  with_many_seeds(std::vector(6, 1), [](const Scenario& scenario) {
    Script script(with_racks(scenario, ""),
                  {create_and_fill, computing_for(1s), computing_for(1s), read_all});
    script.run_to_epoch(1);
    EXPECT_FALSE(script.cluster.can_lose_a_rack());
    script.faults.cut_all_power(1ms);
    for (size_t index = 0; index < 6; ++index) script.machine(index).rack = "aaabbc"[index];
    script.run_to_epoch(2);
    EXPECT_TRUE(script.cluster.can_lose_a_rack());
    destroy_rack_of(script, script.machine(0));
    return script.finish();
  });
}

}  // namespace
}  // namespace epocharray::sim
