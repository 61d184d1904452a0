// Jobs whose machines change their speeds. No machine is taken out, so only the weights help.
#include <gmock/gmock.h>

#include "sim/directed/script.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;
using Counts = std::map<std::string, uint64_t>;

constexpr uint64_t kLinkBytesPerS = 1'000'000;
constexpr uint64_t kSlowdown = 8;
constexpr uint64_t kItemsPerMachine = 20;

/// In each pass, each item reads an extent that the pass before has written, and writes a new one.
class Passes {
 public:
  Passes(int machines, uint64_t passes, Scenario scenario = {})
      : items_(machines * kItemsPerMachine), passes_(passes) {
    scenario.machines.assign(machines, 1);
    scenario.failure_timeout = 5s;
    scenario.keeps_sick_machines = true;
    std::vector<Body> bodies(passes, [this](Client& client) { return run_pass(client); });
    bodies.emplace_back([this](Client& client) { return read_the_same(client); });
    bodies.emplace_back(do_nothing);
    script.emplace(scenario, std::move(bodies));
    slow_down([](int) { return false; });
  }

  void slow_down(const std::function<bool(int)>& is_slow) {
    for (const Machine& machine : script->cluster.machines) {
      script->cluster.links.sickness(machine.id).bytes_per_s =
          kLinkBytesPerS / (is_slow(static_cast<int>(machine.id)) ? kSlowdown : 1);
    }
  }

  /// One machine in eleven is slow, and every 20 s those are others. Returns the job's seconds.
  double run(bool has_slow_machines) {
    World& world = script->cluster.world;
    const auto is_over = [&] { return script->cluster.is_finished() || !script->errors.empty(); };
    for (int turn = 0; turn < 50 && !is_over(); ++turn) {
      slow_down([=](int machine) { return has_slow_machines && (machine + 3 * turn) % 11 == 5; });
      world.run_until(is_over, 20s);
    }
    const double seconds = world.now() / 1.0s;
    counts = script->finish();
    EXPECT_THAT(script->errors, testing::IsEmpty());
    return seconds;
  }

  std::optional<Script> script;
  bool steals_in_last_pass = true;
  bool ends_with_stampede = false;
  Counts counts;
  /// By machine, in the last pass.
  std::map<int, uint64_t> items_run;

 private:
  Range extent(uint64_t pass, uint64_t item) const {
    const uint64_t begin = (pass * items_ + item) * kExtentBytes;
    return {begin, begin + kExtentBytes};
  }

  Task<> read_the_same(Client& client) {
    for (uint64_t item = 0; ends_with_stampede && item < 4; ++item)
      co_await client.read(kArray, extent(0, item));
  }

  Task<> run_pass(Client& client) {
    const uint64_t pass = client.phases_passed();
    if (pass == 0) co_await create(client, passes_ * items_ * kExtentBytes);
    co_await client.open_loop(items_, nullptr);
    const bool steals = steals_in_last_pass || pass + 1 < passes_;
    for (uint64_t taken = 0; steals || taken < kItemsPerMachine; ++taken) {
      for (bool may_begin = false; !may_begin;) may_begin = co_await client.wait_for_thieves();
      const std::optional<uint64_t> item = co_await client.take_item();
      if (!item) co_return;
      if (pass > 0) co_await client.read(kArray, extent(pass - 1, *item));
      co_await sleep(client.loop(), 500ms);
      co_await client.put(kArray, extent(pass, *item));
      if (pass + 1 == passes_) ++items_run[client.rank_info().machine];
    }
  }

  const uint64_t items_;
  const uint64_t passes_;
};

void compare_with_equal_machines(int machines) {
  Passes equal(machines, 5);
  const double equal_s = equal.run(false);
  equal.script.reset();
  Passes changing(machines, 5);
  const double changing_s = changing.run(true);
  std::printf("%d machines: %.1f s if equal, and %.1f s if not\n", machines, equal_s, changing_s);
  EXPECT_EQ(equal.counts["machines_found_slow"], 0);
  EXPECT_GT(changing.counts["machines_found_slow"], machines / 11);
  EXPECT_GT(changing.counts["owners_avoided"], equal.counts["owners_avoided"]);
  const double capacity = 1 - (1 - 1.0 / kSlowdown) / 11;
  EXPECT_LT(changing_s * capacity / equal_s, 1.5);
}

TEST(Weights, MachinesOfChangingSpeedAmong44CostLittle) { compare_with_equal_machines(44); }

// Too long for the suite, with ten minutes and 20 GB. tests/README.md says how to run it.
TEST(Weights, DISABLED_MachinesOfChangingSpeedAmong400CostLittle) {
  compare_with_equal_machines(400);
}

TEST(Weights, SlowMachinesLeaveTheirItemsToOthersAndDoNotWaitForEachOther) {
  Passes passes(8, 3);
  passes.slow_down([](int machine) { return machine == 3 || machine == 4; });
  passes.script->finish();
  EXPECT_LE(passes.items_run[3] + passes.items_run[4], kItemsPerMachine / 2);
}

// As when they have used up their quotas.
TEST(Weights, ASlowMachineRunsItsItemsOnceItsThievesHaveStopped) {
  Passes passes(8, 2);
  passes.steals_in_last_pass = false;
  passes.slow_down([](int machine) { return machine == 3; });
  EXPECT_GT(passes.script->finish()["machines_found_slow"], 0);
  EXPECT_EQ(passes.items_run[3], kItemsPerMachine);
}

// The other disks alone could not hold all copies.
TEST(Weights, ASlowMachineTakesCopiesBeforeAnyDiskIsFull) {
  const uint64_t even_share_bytes = 2 * 6 * kItemsPerMachine * kExtentBytes;
  Passes passes(4, 6, {.disk_bytes = even_share_bytes * 125 / 100});
  passes.slow_down([](int machine) { return machine == 3; });
  passes.script->cluster.world.run_until([&] { return passes.script->cluster.is_finished(); }, 1h);
  EXPECT_GT(passes.script->finish()["machines_found_slow"], 0);
  EXPECT_THAT(passes.script->errors, testing::IsEmpty());
}

TEST(Weights, ADiskThatFillsAheadGetsFewerBackupsFarBelowItsQuota) {
  constexpr uint64_t kMachines = 8, kExtentsEach = 200, kMostEach = kExtentsEach * 14 / 10;
  Scenario scenario{.disk_bytes = 100 * kMostEach * kExtentBytes};
  scenario.machines.assign(kMachines, 1);
  const Body write = [](Client& client) -> Task<> {
    const uint64_t rank = client.rank_info().rank, count = rank == 3 ? kMostEach : kExtentsEach;
    for (uint64_t extent = rank * kMostEach; extent < rank * kMostEach + count; ++extent) {
      const Range bytes{extent * kExtentBytes, (extent + 1) * kExtentBytes};
      co_await client.put(kArray, bytes);
      co_await sleep(client.loop(), Duration(40s) / count);
    }
  };
  const Body create_empty = [](Client& client) {
    return create(client, kMachines * kMostEach * kExtentBytes);
  };
  Script script(scenario, {create_empty, write, do_nothing, do_nothing, do_nothing});
  script.run_to_epoch(3);
  Worker& fullest = *script.machine(3).nodes[0]->process->worker();
  const auto held = double(fullest.layout().held(fullest.generation_state()->self()));
  EXPECT_GE(held, kMostEach);
  EXPECT_LT(held, 1.1 * 2 * (kMostEach + (kMachines - 1) * kExtentsEach) / kMachines);
  script.finish();
}

// Each extent is placed while its writer's disk is still quick.
TEST(Weights, ExtentsLeaveTheirWritersOwnSlowDisk) {
  constexpr uint64_t kExtentsEach = 60;
  Scenario scenario;
  scenario.machines.assign(6, 1);
  scenario.failure_timeout = 5s;
  const Body write = [](Client& client) -> Task<> {
    const uint64_t first = client.rank_info().rank * kExtentsEach;
    for (const Range blocks : {Range{0, 1}, Range{1, kExtentBlocks}}) {
      for (uint64_t extent = first; extent < first + kExtentsEach; ++extent) {
        const uint64_t at = extent * kExtentBytes;
        const Range bytes{at + blocks.begin * kBlockBytes, at + blocks.end * kBlockBytes};
        co_await client.put(kArray, bytes);
        if (blocks.begin > 0) co_await sleep(client.loop(), 200ms);
      }
    }
  };
  const Body create_empty = [](Client& client) {
    return create(client, 6 * kExtentsEach * kExtentBytes);
  };
  Script script(scenario, {create_empty, write, read_all, do_nothing});
  script.run_to_epoch(1);
  script.cluster.world.run_for(500ms);
  Node& slow = *script.machine(3).nodes[0];
  slow.disk.faults.max_latency = 1500ms;
  const Counters& counters = slow.process->context.counters;
  script.run_until([&] { return counters[Counter::replicas_abandoned] > 0; });
  slow.disk.faults.max_latency = 1ms;
  EXPECT_EQ(script.finish()["aborts"], 0);
}

TEST(Weights, NoBlockIsRelayedThroughASlowMachine) {
  Passes passes(16, 2);
  passes.ends_with_stampede = true;
  passes.slow_down([](int machine) { return machine % 8 == 1; });
  passes.script->run_to_epoch(2);
  const auto sent_by_slow = [&] {
    return passes.script->machine(1).nodes[0]->process->context.counters[Counter::blocks_sent];
  };
  const uint64_t before = sent_by_slow();
  passes.script->run_to_epoch(3);
  EXPECT_LT(sent_by_slow() - before, kExtentBlocks / 2);
  Counts counts = passes.script->finish();
  EXPECT_GT(counts["tree_fetches"] + counts["redirects"], 4 * kExtentBlocks);
}

TEST(Weights, OnlyAMachineOfLowWeightGetsTheWholeFailureTimeout) {
  for (const bool is_slow : {false, true}) {
    Passes passes(8, 3, {.adapts_timeouts = true});
    passes.slow_down([=](int machine) { return is_slow && machine == 3; });
    passes.script->run_to_epoch(1);
    passes.script->faults.freeze(passes.script->machine(3), 4s);
    EXPECT_EQ(passes.script->finish()["early_suspicions"] > 0, !is_slow);
  }
}

}  // namespace
}  // namespace epocharray::sim
