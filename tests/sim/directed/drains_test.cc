// Drains. The Cluster checks each one's end against the disks, and then wipes the machine.
#include "ledger/record/drains.h"
#include "sim/directed/script.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;

Task<> create_many_extents(Client& client) {
  co_await create(client, 20 * kExtentBytes);
  co_await rewrite(client);
}

/// Each worker changes part of a block in every extent, so the new replicas need the old bytes.
Task<> read_and_touch(Client& client) {
  co_await read_all(client);
  const uint64_t first = client.rank_info().rank * kBlockBytes;
  for (uint64_t begin = first; begin < whole_array(client).end; begin += kExtentBytes) {
    const Range some{begin, begin + 100};
    co_await client.put(kArray, some);
  }
}

std::vector<Body> steps_of(const Body& body, size_t count = 4) {
  std::vector<Body> bodies(count + 2, body);
  bodies.front() = create_many_extents;
  bodies.back() = read_all;
  return bodies;
}

Scenario on_hosts(Scenario scenario) {
  scenario.needs_quorums = true;
  return scenario;
}

wire::Drain drain_of(Script& script, const char* machine) {
  const wire::Drain* drain = find_drain(script.cluster.oracle.ledger(), machine);
  return drain == nullptr ? wire::Drain() : *drain;
}

TEST(Drains, ACopyThatHasRottedOnTheMachineThatStaysComesFromTheLeaver) {
  auto counts = with_many_seeds({1, 1, 1, 1}, [](const Scenario& scenario) {
    Script script(on_hosts(scenario), steps_of(computing_for(1s)));
    script.run_to_epoch(1);
    script.faults.rot_blocks(script.machine(0), 50);
    script.faults.drain(script.machine(3));
    auto one = script.finish();
    EXPECT_FALSE(script.was_told(ErrorKind::data_unavailable));
    return one;
  });
  EXPECT_GT(counts["third_copies_asked"], 0);
}

// Three of five leave, the root among them, so many extents lose both of their holders.
TEST(Drains, MostMachinesLeaveAtOnceWithNoAbort) {
  auto counts = with_many_seeds({2, 1, 1, 2, 1}, [](const Scenario& scenario) {
    Script script(on_hosts(scenario),
                  steps_of(scenario.seed % 2 == 0 ? rewrite : read_and_touch, 2));
    script.run_to_epoch(1);
    for (const size_t machine : {0, 1, 2}) script.faults.drain(script.machine(machine));
    return script.finish();
  });
  EXPECT_EQ(counts["sim.machines_drained"], 3 * 25);
  EXPECT_GT(counts["third_copies_asked"], 0);
  EXPECT_EQ(counts["aborts"] + counts["fenced"] + counts["prepares_dropped"], 0);
  EXPECT_EQ(counts["old_lease_waits"], 0);
}

TEST(Drains, AFaultAtAnyStepLosesNothing) {
  constexpr std::array kMoments{Moment::block_report, Moment::repair, Moment::prepare,
                                Moment::commit, Moment::view_change_finish};
  auto counts = with_many_seeds({1, 1, 1, 1, 1}, [&](const Scenario& scenario) {
    Script script(on_hosts(scenario), steps_of(do_nothing));
    script.run_to_epoch(1);
    for (const size_t machine : {0, 1}) script.faults.drain(script.machine(machine));
    script.run_until([&] { return drain_of(script, "m0").state() == wire::Drain::MOVING; });
    script.moments.at(kMoments.at(scenario.seed % 5), 0, [&](Machine&) {
      const uint64_t fault = scenario.seed / 5 % 5;
      if (fault == 0) script.faults.destroy(script.machine(0));
      if (fault == 1) script.faults.destroy(script.machine(2));
      if (fault == 2) script.faults.cut_power(script.machine(1), 50ms);
      if (fault >= 3) script.faults.cut_all_power(100ms);
      if (fault == 4) script.faults.lose_ledger(2s);
    });
    return script.finish();
  });
  EXPECT_GE(counts["sim.machines_drained"], 2 * 20);  // A new ledger knows of no request.
}

// The disks know that the leavers are drained, but the ledger has not yet let them go.
TEST(Drains, LeaversAreNoWitnessesOfAnOpening) {
  auto counts = with_many_seeds({1, 1, 1, 1}, [](const Scenario& scenario) {
    Script script(on_hosts(scenario), steps_of(rewrite));
    script.run_to_epoch(1);
    for (const size_t machine : {2, 3}) script.faults.drain(script.machine(machine));
    const Node& stayer = *script.machine(0).nodes.front();
    script.run_until([&] {
      return script.cluster.oracle.ledger().commit_epoch() >= 3 &&
             summarize(stayer.disk, stayer.name).ledger().drained_size() == 2;
    });
    const bool is_in_time = !script.machine(2).is_gone;
    script.faults.lose_ledger(1s);
    auto own = script.finish();
    own["losses_in_time"] = is_in_time;
    return own;
  });
  EXPECT_GT(counts["losses_in_time"], 0);
  EXPECT_EQ(counts["sim.machines_drained"], 2 * 25);
}

TEST(Drains, TheLastTwoMachinesStay) {
  Script script(on_hosts({}), steps_of(rewrite));
  script.run_to_epoch(1);
  script.faults.drain(script.machine(0));
  script.faults.drain(script.machine(1));
  EXPECT_EQ(drain_of(script, "m1").state(), wire::Drain::REFUSED);
  EXPECT_EQ(script.finish()["sim.machines_drained"], 1);
}

TEST(Drains, OneIsRefusedOnceALossMakesTheMachineNeeded) {
  Script script(on_hosts({}), steps_of(rewrite));
  script.run_to_epoch(1);
  script.faults.drain(script.machine(0));
  script.moments.at(Moment::repair, 0, [&](Machine&) { script.faults.destroy(script.machine(1)); });
  EXPECT_EQ(script.finish()["sim.machines_drained"], 0);
  EXPECT_EQ(drain_of(script, "m0").state(), wire::Drain::REFUSED);
}

// Two machines would have room for the copies, but not to rewrite them.
TEST(Drains, OneIsRefusedBeforeAnyCopyIfTheJobWouldRunOutOfDisk) {
  Script script(on_hosts({.machines = {1, 1, 1, 1}, .disk_bytes = 34 * kExtentBytes}),
                steps_of(rewrite));
  script.run_to_epoch(1);
  for (const size_t machine : {0, 1}) script.faults.drain(script.machine(machine));
  auto counts = script.finish();
  EXPECT_EQ(counts["sim.machines_drained"] + counts["extents_repaired"], 0);
  EXPECT_TRUE(drain_of(script, "m0").refusal().starts_with("too little disk"));
  EXPECT_FALSE(script.was_told(ErrorKind::out_of_disk));
}

TEST(Drains, AMachineThatLeftForNowRejoinsOnlyWhenItIsTold) {
  Script script(on_hosts({}), steps_of(computing_for(1s), 8));
  const auto members = [&] { return script.cluster.oracle.ledger().members_size(); };
  script.run_to_epoch(1);
  script.cluster.change_ledger([](auto& record) { ask_to_drain(record, "m1", Leave::for_now); });
  script.run_to_epoch(6);
  EXPECT_EQ(members(), 2);
  script.cluster.change_ledger([](auto& record) { end_drain(record, "m1"); });
  script.run_to_epoch(9);
  EXPECT_EQ(members(), 3);
  script.finish();
}

}  // namespace
}  // namespace epocharray::sim
