// Derived arrays: one copy, a checksum on every disk, and a remake of what is lost.
#include "base/run_list.h"
#include "sim/directed/script.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;

constexpr uint64_t kExtents = 10;
constexpr ArrayId kSource{2};

Task<> create_derived_from(ArrayId made_from, Client& client) {
  co_await create(client, kExtents * kExtentBytes);
  wire::Array array = client.arrays().at(kArray), source = array;
  source.set_id(raw(kSource));
  source.set_name("source");
  co_await client.edit(wire::Edit::CREATE, source);
  const Range own{client.rank_info().rank * kExtentBytes,
                  client.rank_info().rank * kExtentBytes + kBlockBytes};
  co_await client.put(kSource, own);
  array.mutable_derivation()->set_run(client.rank_info().run);
  array.mutable_derivation()->set_recipe(raw(kArray));
  array.mutable_derivation()->add_sources(raw(made_from));
  co_await client.edit(wire::Edit::DERIVE, array);
}

Task<> create_derived(Client& client) { return create_derived_from(kSource, client); }

bool has_lost(Client& client) {
  return client.worker().attempt() != nullptr && !client.worker().layout().lost().empty();
}

/// As in the public API, nothing is read while something is lost. The oracle compares every byte.
Task<> remake_or_read(Client& client) {
  return has_lost(client) ? client.remake(Client::Remade::alike) : read_all(client);
}

std::vector<Body> with_many(const Body& body, const Body& before = do_nothing) {
  std::vector<Body> bodies{create_derived, rewrite, before};
  bodies.insert(bodies.end(), 8, body);  // Each of three corrupt blocks may take two.
  bodies.emplace_back([](Client& client) {
    EXPECT_FALSE(has_lost(client));
    return read_all(client);
  });
  return bodies;
}

TEST(Derived, EachExtentHasOneCopyAndEveryWorkerHasItsChecksum) {
  const Body look = [](Client& client) -> Task<> {
    const Metadata& metadata = client.worker().metadata();
    uint64_t extents = 0;
    for_each_in(metadata.derived().checksums(), [&](uint64_t extent, uint32_t) {
      const Placement placement = metadata.map().at(ExtentId{extent});
      extents += placement && placement.backup == WorkerId::none ? 1 : 0;
    });
    EXPECT_EQ(extents, kExtents);
    co_return;
  };
  Script({.machines = {1, 2, 1}}, {create_derived, rewrite, look}).finish();
}

// With odd seeds a commit comes between the loss and the remake.
TEST(Derived, WhatALostMachineHadIsRemade) {
  auto counts = with_many_seeds({1, 1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario,
                  with_many(remake_or_read, scenario.seed % 2 == 1 ? do_nothing : remake_or_read));
    script.run_to_epoch(2);
    Machine& machine = script.machine(scenario.seed % 4);
    scenario.seed % 3 == 0 ? script.faults.wipe(machine, 50ms) : script.faults.destroy(machine);
    return script.finish();
  });
  EXPECT_GT(counts["sim.extents_remade"], 25);
  EXPECT_LT(counts["sim.extents_remade"], 25 * kExtents / 2);
}

TEST(Derived, ADrainMovesTheOnlyCopiesAndRemakesThoseThatAreCorrupt) {
  auto counts = with_many_seeds({1, 2, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, with_many(remake_or_read));
    script.run_to_epoch(2);
    const bool has_rot = scenario.seed % 3 == 0;
    if (has_rot) script.faults.rot_blocks(script.machine(1), 2);
    for (const size_t machine : {0, 1}) script.faults.drain(script.machine(machine));
    auto found = script.finish();
    EXPECT_TRUE(has_rot || found["sim.extents_remade"] + found["aborts"] == 0);
    return found;
  });
  EXPECT_EQ(counts["sim.machines_drained"], 2 * 25);
  EXPECT_GT(counts["sim.extents_remade"], 0);
}

TEST(Derived, AFaultAtAnyStepOfARemakeCostsNoByte) {
  with_many_seeds({1, 1, 1, 1, 1}, [](const Scenario& scenario) {
    constexpr std::array kMoments{Moment::claim, Moment::drain, Moment::prepare, Moment::commit,
                                  Moment::confirm};
    Script script(scenario, with_many(remake_or_read));
    script.run_to_epoch(2);
    script.faults.destroy(script.machine(4));
    script.run_to_epoch(3);
    script.moments.at(kMoments.at(scenario.seed % 5), 0, [&](Machine& machine) {
      scenario.seed % 2 == 0 ? script.faults.destroy(machine) : script.faults.cut_all_power(100ms);
    });
    return script.finish();
  });
}

TEST(Derived, ARemakeWithOtherBytesLosesTheWholeArray) {
  with_many_seeds({1, 1, 1, 1}, [](const Scenario& scenario) {
    bool was_all_lost = false;
    const Body round_otherwise = [&](Client& client) {
      was_all_lost |= has_more_than(client.worker().layout().lost(), kExtents - 1);
      return has_lost(client) ? client.remake(Client::Remade::otherwise) : read_all(client);
    };
    Script script(scenario, with_many(round_otherwise));
    script.run_to_epoch(2);
    script.faults.destroy(script.machine(scenario.seed % 4));
    auto counts = script.finish();
    EXPECT_TRUE(was_all_lost);
    return counts;
  });
}

TEST(Derived, AnUnfinishedArrayFromAnInputTakesTheRemadeExtentsAlone) {
  with_many_seeds({1, 1, 1, 1}, [](const Scenario& scenario) {
    bool was_any_lost = false;
    const Body complete_extents = [&](Client& client) {
      EXPECT_FALSE(has_more_than(client.worker().layout().lost(), kExtents - 1));
      was_any_lost |= has_lost(client);
      return has_lost(client) ? client.remake(Client::Remade::otherwise) : read_all(client);
    };
    std::vector<Body> bodies = with_many(complete_extents);
    bodies.front() = std::bind_front(create_derived_from, Catalogue::kInput);
    Script script(scenario, bodies);
    script.run_to_epoch(2);
    script.faults.destroy(script.machine(scenario.seed % 4));
    auto counts = script.finish();
    EXPECT_TRUE(was_any_lost);
    return counts;
  });
}

TEST(Derived, ACorruptBlockOfTheOnlyCopyIsRemade) {
  auto counts = with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    Script script(scenario, with_many(remake_or_read));
    script.run_to_epoch(2);
    script.faults.rot_blocks(script.machine(scenario.seed % 3), 3);
    script.faults.cut_all_power(100ms);  // This empties the caches.
    auto found = script.finish();
    EXPECT_FALSE(script.was_told(ErrorKind::data_unavailable));
    return found;
  });
  EXPECT_GT(counts["sim.extents_remade"], 20);
}

}  // namespace
}  // namespace epocharray::sim
