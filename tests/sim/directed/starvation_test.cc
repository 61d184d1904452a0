// Jobs with default timeouts, some of whose machines are starved by their hypervisors.
#include <gmock/gmock.h>

#include "sim/directed/script.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;

Script with_defaults(size_t machines, uint64_t seed, std::vector<Body> bodies) {
  bodies.insert(bodies.begin(), do_nothing);
  bodies.emplace_back(do_nothing);
  return {{.seed = seed,
           .machines = std::vector<int>(machines, 1),
           .failure_timeout = Settings().failure_timeout,
           .adapts_timeouts = true,
           .network_latency = 1ms,
           .needs_quorums = true},
          std::move(bodies)};
}

/// Every 30 s another machine in eleven is starved. It gets a quarter of its time in turns of
/// 20 ms. One second in fifteen it instead stands still, for anything from 0.1 to 3 s.
void starve_in_turns(Script& script, Duration duration) {
  World& world = script.cluster.world;
  Random random(script.cluster.scenario.seed);
  std::vector<Duration> busy_until(script.cluster.machines.size());
  for (const Duration began = world.now(); world.now() < began + duration; world.run_for(20ms)) {
    const auto turn = static_cast<size_t>((world.now() - began) / 30s);
    for (size_t index = (5 + 3 * turn) % 11; index < busy_until.size(); index += 11) {
      if (world.now() < busy_until[index]) continue;
      const Duration pause = random.below(750) == 0 ? random.between(100ms, 3s) : 15ms;
      script.faults.freeze(script.machine(index), pause);
      busy_until[index] = world.now() + pause + 1ms;
    }
  }
}

uint64_t rollbacks(Script& script, const std::function<void()>& play) {
  script.run_to_epoch(1);
  const uint64_t generation = script.cluster.oracle.ledger().generation();
  play();
  return script.cluster.oracle.ledger().generation() - generation;
}

Duration time_to_give_up(Script& script, Machine& machine) {
  const uint64_t generation = script.cluster.oracle.ledger().generation();
  const Duration began = script.cluster.world.now();
  script.faults.destroy(machine);
  script.run_until([&] { return script.cluster.oracle.ledger().generation() > generation; });
  return script.cluster.world.now() - began;
}

void play_starved(size_t machines, uint64_t seed) {
  Script script = with_defaults(machines, seed, std::vector<Body>(5, computing_for(30s)));
  EXPECT_EQ(rollbacks(script, [&] { starve_in_turns(script, 120s); }), 0);
  const Duration time = time_to_give_up(script, script.machine(7));
  std::printf("a lost machine is given up after %.1f s\n", double(time / 1.0s));
  EXPECT_LT(time, 6s);
  script.finish();
}

TEST(Starvation, CostsAJobOf44MachinesNoRollback) { play_starved(44, 1); }

// Too long for the suite. Run it with --gtest_also_run_disabled_tests.
TEST(Starvation, DISABLED_CostsAJobOf400MachinesNoRollback) { play_starved(400, 1); }

TEST(Starvation, APauseOfOneMachineMakesTheWatchersOfAllPatient) {
  Script script = with_defaults(16, 1, {computing_for(12s)});
  const auto pause_two = [&] {
    for (const auto& [machine, pause] : {std::pair(5, 600ms), {8, 1700ms}}) {
      script.cluster.world.run_for(2s);
      script.faults.freeze(script.machine(machine), pause);
      script.cluster.world.run_for(pause + 1s);
    }
  };
  EXPECT_EQ(rollbacks(script, pause_two), 0);
  script.finish();
}

TEST(Starvation, AMachineWhoseKernelAnswersIsGivenUpEarlyOnlyOnceThatStops) {
  Script script = with_defaults(4, 1, {computing_for(20s)});
  const auto pause = [&] {
    script.cluster.world.run_for(1s);
    script.faults.pause(script.machine(2).nodes, 4500ms);
    script.cluster.world.run_for(3s);
  };
  EXPECT_EQ(rollbacks(script, pause), 0);
  EXPECT_LT(time_to_give_up(script, script.machine(2)), 1s);
  script.finish();
}

TEST(Starvation, HalfAMinuteOfWorkIsNotGivenUpForAPauseOfThreeSeconds) {
  Script script = with_defaults(4, 1, {computing_for(40s), computing_for(10s)});
  const auto pause_late = [&] {
    script.cluster.world.run_for(33s);
    script.faults.freeze(script.machine(2), 3s);
    script.run_to_epoch(2);
  };
  EXPECT_EQ(rollbacks(script, pause_late), 0);
  script.finish();
}

TEST(Starvation, AJobThatHasJustSavedStillGivesALostMachineUpWithinASecond) {
  Script script = with_defaults(16, 1, {computing_for(40s), computing_for(10s)});
  script.run_to_epoch(2);
  script.cluster.world.run_for(1s);
  EXPECT_LT(time_to_give_up(script, script.machine(7)), 1s);
  script.finish();
}

}  // namespace
}  // namespace epocharray::sim
