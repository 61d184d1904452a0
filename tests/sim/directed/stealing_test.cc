// Thieves in jobs whose machines are many, or slow to answer.
#include "sim/directed/script.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kItemsPerMachine = 24;
constexpr Duration kItemTime = 500ms;

/// Runs one loop, and returns when each machine has ended its last item, from the loop's beginning.
std::vector<Duration> ends_of_loop(int machines, const std::function<Duration(int)>& item_time,
                                   const std::function<void(Script&)>& trouble) {
  std::vector<Duration> ends(machines);
  const Body loop = [&](Client& client) -> Task<> {
    const Time began = client.loop().now();
    const int machine = client.rank_info().machine;
    co_await client.open_loop(machines * kItemsPerMachine, nullptr);
    for (;;) {
      const std::optional<uint64_t> item = co_await client.take_item();
      if (!item) co_return;
      co_await sleep(client.loop(), item_time(machine));
      ends[machine] = client.loop().now() - began;
    }
  };
  Scenario scenario;
  scenario.machines.assign(machines, 1);
  scenario.failure_timeout = 20s;
  Script script(scenario, {do_nothing, loop, do_nothing});
  script.run_to_epoch(1);
  trouble(script);
  EXPECT_EQ(script.finish()["aborts"], 0);
  return ends;
}

// Each thief sees only a few others, and gives up for good once those have nothing.
TEST(Stealing, InALargeJobTheItemsOfAStuckMachineSpreadAtOnce) {
  const auto item_time = [](int machine) -> Duration {
    return machine == 7 ? 30s : kItemTime + machine % 5 * 2ms;
  };
  std::vector<Duration> ends = ends_of_loop(64, item_time, [](Script&) {});
  ends.erase(ends.begin() + 7);
  EXPECT_LT(std::ranges::max(ends), (kItemsPerMachine + 4) * kItemTime);
}

TEST(Stealing, AThiefThatHasFoundItemsDoesNotWaitForTheSlowestAnswer) {
  const auto item_time = [](int machine) -> Duration { return machine == 0 ? 1ms : kItemTime; };
  const std::vector<Duration> ends = ends_of_loop(8, item_time, [](Script& script) {
    script.cluster.links.set_extra_delay(script.machine(7).id, 300ms);
  });
  // The quick machine needs some twenty steals to take nearly all items.
  EXPECT_LT(ends[0], 5 * kItemTime);
}

TEST(Stealing, AThiefReadsItsVictimsExtentsFromTheirBackups) {
  static constexpr uint64_t kMachines = 8, kEach = 6;
  const auto extent = [](uint64_t item) {
    return Range{item * kExtentBytes, (item + 1) * kExtentBytes};
  };
  const Body fill = [=](Client& client) -> Task<> {
    co_await create(client, kMachines * kEach * kExtentBytes);
    for (uint64_t item = 0; item < kEach; ++item)
      co_await client.put(kArray, extent(client.rank_info().rank * kEach + item));
  };
  const Body loop = [=](Client& client) -> Task<> {
    co_await client.open_loop(kMachines * kEach, nullptr);
    for (;;) {
      const std::optional<uint64_t> item = co_await client.take_item();
      if (!item) co_return;
      co_await client.read(kArray, extent(*item));
      co_await sleep(client.loop(), client.rank_info().rank == 3 ? 20 * kItemTime : kItemTime);
    }
  };
  Scenario scenario;
  scenario.machines.assign(kMachines, 1);
  Script script(scenario, {fill, loop, do_nothing});
  std::map<std::string, uint64_t> counts = script.finish();
  EXPECT_GE(counts["items_from_other_machines"], kEach - 1);
  EXPECT_GE(counts["owners_avoided"], 2 * kExtentBlocks);
}

/// Worker 1 reads a piece of each block of the extents that worker 0 owns.
struct StolenPieces {
  static constexpr uint64_t kExtents = 14;

  static Task<> fill(Client& client) {
    co_await create(client, 8 * kExtents * kExtentBytes);
    const Range own{0, kExtents * kExtentBytes};
    if (client.rank_info().rank == 0) co_await client.put(kArray, own);
  }

  Task<> read(Client& client) {
    if (client.rank_info().rank != 1) co_return;
    std::vector<Range> pieces;
    for (uint64_t at = 0; at < kExtents * kExtentBytes; at += kBlockBytes)
      pieces.push_back({at, at + 8});
    co_await sleep(client.loop(), 200ms);
    const Time began = client.loop().now();
    co_await client.get_scattered(kArray, std::move(pieces));
    time = client.loop().now() - began;
  }

  Duration time{};
  Script script{Scenario{.machines = std::vector(8, 1), .failure_timeout = 20s},
                {fill, [this](Client& client) { return read(client); }, do_nothing}};
};

TEST(Stealing, ThePiecesOfOneOwnerAreReadFromItsBackupsToo) {
  StolenPieces pieces;
  EXPECT_GT(pieces.script.finish()["owners_avoided"], StolenPieces::kExtents * kExtentBlocks / 2);
}

TEST(Stealing, PiecesComeFromTheOtherReplicaIfOneStalls) {
  StolenPieces pieces;
  pieces.script.run_to_epoch(1);
  pieces.script.cluster.world.run_for(100ms);
  pieces.script.faults.pause(pieces.script.machine(4).nodes, 5s);
  EXPECT_GT(pieces.script.finish()["slow_parts"], 0);
  EXPECT_LT(pieces.time, 2s);
}

}  // namespace
}  // namespace epocharray::sim
