// Disks that are slow, full, hung or rotten.
#include <gmock/gmock.h>

#include "sim/directed/script.h"
#include "storage/store/replay.h"

namespace epocharray::sim {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

// A hedge lets the reader and the commit go on while the slow disk is still reading the old slot.
TEST(Disks, ASlotIsReusedUnderARead) {
  auto counts = with_many_seeds({1, 1, 1}, [](Scenario scenario) {
    scenario.keeps_sick_machines = true;
    scenario.failure_timeout = 5s;
    const Body body = [](Client& client) -> Task<> {
      co_await rewrite(client);
      const Range block{client.random().below(6) * kExtentBytes, 0};
      co_await client.read(kArray, Range{block.begin, block.begin + 8 * kBlockBytes});
    };
    Script script(scenario, {create_and_fill, body, body, body, body, read_all});
    script.machine(1).nodes[0]->disk.faults.max_latency = 200ms;
    return script.finish();
  });
  EXPECT_GT(counts["hedges_won"], 0);
  EXPECT_EQ(counts["corrupt_blocks"], 0);
  EXPECT_EQ(counts["aborts"], 0);
}

TEST(Disks, ASlotIsReusedUnderAnAbandonedWrite) {
  auto counts = with_many_seeds({1, 1, 1}, [](Scenario scenario) {
    scenario.failure_timeout = 5s;
    scenario.cache_blocks = 400;
    Script script(scenario,
                  {create_and_fill, rewrite, rewrite, rewrite, computing_for(3s), read_all});
    // By then there are spare slots, so a write need not wait for the file to grow.
    script.run_to_epoch(3);
    const SimDisk::Counts& done = script.machine(1).nodes[0]->disk.counts;
    script.run_until([&, enough = done.writes + 10] { return done.writes >= enough; });
    SimDisk::Faults& disk = script.machine(1).nodes[0]->disk.faults;
    script.faults.set<Duration>(disk.max_latency, 2s, disk.max_latency, 30ms);
    script.cluster.world.run_for(30ms);
    script.faults.abort_from_program(*script.machine(0).nodes[0]);
    return script.finish();
  });
  EXPECT_GT(counts["aborts"], 0);
}

TEST(Disks, AFullDiskLeavesRoomToDropAnArray) {
  with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    bool gives_up = false;
    const Body grow_or_drop = [&](Client& client) -> Task<> {
      wire::Array array = client.arrays().at(kArray);
      if (gives_up) co_return co_await client.edit(wire::Edit::DROP, array);
      array.set_size(array.size() * 20);
      co_await client.edit(wire::Edit::GROW, array);
      co_await rewrite(client);
    };
    Script script(scenario, {create_and_fill, grow_or_drop, do_nothing});
    script.run_to_epoch(1);
    for (Node& node : script.cluster.nodes) {
      node.disk.faults.capacity_bytes = node.disk.allocated_bytes();
    }
    script.run_until([&] { return script.was_told(ErrorKind::out_of_disk); });
    gives_up = true;
    auto counts = script.finish();
    EXPECT_THAT(script.cluster.oracle.last_commit().arrays, IsEmpty());
    return counts;
  });
}

// The aborted attempt's requests hang with all of its buffers, so no new one gets as far as the
// disk.
TEST(Disks, AWorkerExitsForAHungDiskThatNobodyWaitsFor) {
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

// A confirmation has no deadline of its own. It takes two writes and two syncs.
TEST(Disks, ASyncDoesNotWaitForADiskThatHangsWhileItConfirms) {
  for (const uint64_t requests : {0, 1, 2, 3}) {
    with_many_seeds({1, 1, 1}, [&](const Scenario& scenario) {
      Script script(scenario, {create_and_fill, rewrite, rewrite, computing_for(15s)});
      script.moments.at(Moment::commit, 1, [&](Machine&) {
        script.faults.set(script.machine(1).nodes[0]->disk.faults.requests_until_hang, requests,
                          SimDisk::kNever, 16s);
      });
      script.run_until([&] { return !script.moments.is_waiting(); });
      script.cluster.world.run_for(15s);
      EXPECT_EQ(script.cluster.oracle.last_commit().stamp.epoch, Epoch{3});
      return script.finish();
    });
  }
}

TEST(Disks, AWorkerThatDiesBetweenTheTwoRecordsOfACommitWritesTheSecondLater) {
  with_many_seeds({1, 1}, [](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, computing_for(1s), computing_for(1s)});
    Node& node = *script.machine(1).nodes[0];
    const auto replayed = [](const SimDisk& disk) {
      return store::replay({disk.contents("manifest.0"), disk.contents("manifest.1")}, "");
    };
    // The first view change after a commit writes a checkpoint, which would name the commit too.
    script.run_until([&] { return script.attempts.contains({node.name, 1}); });
    script.faults.abort_from_program(node);
    script.run_until([&] { return replayed(node.disk).committed.epoch == Epoch{2}; });
    script.faults.crash(node, 1ms);
    script.run_until([&] { return script.attempts.contains({node.name, 2}); });
    SimDisk rotten = node.disk;
    const store::ManifestPosition end = replayed(rotten).position;
    rotten.punch_hole(store::name_of(end.file), end.last_offset, kPageBytes);
    EXPECT_EQ(replayed(rotten).latest_named.epoch, Epoch{2});
    return script.finish();
  });
}

/// After the first sync that follows the damage, the other machine loses its disk.
void survives_a_second_loss(const std::function<void(Script&, Node&)>& damage) {
  for (const Body& meanwhile : {Body(do_nothing), Body(rewrite)}) {
    with_many_seeds({1, 1}, [&](const Scenario& scenario) {
      Script script(scenario, {create_and_fill, rewrite, meanwhile, computing_for(1s), read_all});
      script.run_to_epoch(1);
      script.faults.back_up(script.machine(0));
      script.run_to_epoch(2);
      damage(script, *script.machine(0).nodes[0]);
      script.run_to_epoch(3);
      script.faults.wipe(script.machine(1), 10ms);
      auto counts = script.finish();
      EXPECT_FALSE(script.was_told(ErrorKind::data_unavailable));
      return counts;
    });
  }
}

TEST(Disks, ALiveFolderThatIsRemovedIsNoCopy) {
  survives_a_second_loss(
      [](Script& script, Node& node) { script.faults.remove_files(node, node.disk.names()); });
}

TEST(Disks, ALiveFileThatIsTruncatedIsNoCopy) {
  for (const char* name : {"blocks", "manifest.0"}) {
    survives_a_second_loss(
        [&](Script& script, Node& node) { script.faults.truncate_file(node, name); });
  }
}

TEST(Disks, AnOldBlocksFileIsNoCopy) {
  for (const bool is_live : {false, true}) {
    survives_a_second_loss([&](Script& script, Node& node) {
      if (!is_live) script.faults.crash(node, 10ms);
      script.faults.overwrite_file(node, "blocks", *script.faults.backup_of(node));
    });
  }
}

TEST(Disks, ABlocksFileThatIsPutBackWithinAnEpochIsNoCopy) {
  with_many_seeds({1, 1}, [](const Scenario& scenario) {
    const Body write_and_wait = [](Client& client) -> Task<> {
      co_await sleep(client.loop(), 500ms);
      co_await rewrite(client);
      co_await sleep(client.loop(), 1s);
    };
    Script script(scenario, {create_and_fill, rewrite, rewrite, write_and_wait, read_all});
    Node& node = *script.machine(0).nodes[0];
    script.run_to_epoch(3);
    script.cluster.world.run_for(400ms);
    const SimDisk copy = node.disk;
    script.cluster.world.run_for(600ms);
    script.faults.overwrite_file(node, "blocks", copy);
    return script.finish();
  });
}

// As in seeds 2108489 and 2188165.
TEST(Disks, ASpareManifestFromBeforeARefillIsNoticed) {
  with_many_seeds({1, 1, 1}, [](Scenario scenario) {
    scenario.manifest_log_bytes = 32 << 10;
    std::vector<Body> bodies(14, computing_for(100ms));
    bodies.front() = create_and_fill;
    Script script(scenario, bodies);
    Node& node = *script.machine(1).nodes[0];
    script.run_until([&] { return node.disk.contents("manifest.1").starts_with("epch"); });
    const SimDisk old = node.disk;
    const uint64_t epoch = raw(script.cluster.oracle.last_commit().stamp.epoch);
    script.faults.wipe(script.machine(1), 10ms);
    script.run_to_epoch(epoch + 1);
    script.faults.overwrite_file(node, "manifest.1", old);
    return script.finish();
  });
}

/// Flips a bit in every copy of the array's second block.
void lose_second_block(Script& script) {
  script.cluster.world.run_for(500ms);
  for (Node& node : script.cluster.nodes) {
    const Store& store = node.process->worker()->durable_state().store();
    const BlockId block = block_at(kArray, 1);
    if (!store.holds(extent_of(block))) continue;
    node.machine.has_rot = true;
    node.disk.flip_bit("blocks", store.place_of(block).offset, 0);
  }
}

/// In the first extent, in so many places that the writer forgets which bytes it has written.
Task<> scatter_widely(Client& client) {
  co_await client.put(kArray, Range{0, 2});
  std::vector<uint64_t> indices;
  for (uint64_t index = 0; index < kExtentBytes; index += 2) indices.push_back(index);
  co_await client.scatter(kArray, indices);
  co_await sleep(client.loop(), 100ms);
}

/// Plays `body` on one worker, once the second block has no sound copy.
std::vector<Error> errors_after_losing_a_block(Scenario scenario, const Body& body) {
  scenario.cache_blocks = kMinCacheBlocks;
  bool is_over = false;
  const Body once_lost = [&](Client& client) -> Task<> {
    co_await sleep(client.loop(), 1s);
    if (client.rank_info().rank == 0 && !std::exchange(is_over, true)) co_await body(client);
  };
  Script script(scenario, {create_and_fill, do_nothing, once_lost, do_nothing});
  script.run_to_epoch(2);
  lose_second_block(script);
  script.finish();
  return script.errors;
}

// As in seed 2197641.
TEST(Disks, ALostBlockDoesNotReadAsZerosAfterAScatter) {
  const Body scatter_and_read = [](Client& client) -> Task<> {
    co_await scatter_widely(client);
    co_await client.read(kArray, Range{kBlockBytes, 2 * kBlockBytes});
  };
  for (const std::vector<int>& machines : {std::vector{1}, std::vector{1, 1, 1}}) {
    const std::vector<Error> errors =
        errors_after_losing_a_block({.seed = 1, .machines = machines}, scatter_and_read);
    ASSERT_FALSE(errors.empty());
    EXPECT_EQ(errors.front().kind(), ErrorKind::data_unavailable);
  }
}

TEST(Disks, ALostBlockCanBeWrittenWholeAfterAPartOfItWasMerged) {
  const Body write_twice = [](Client& client) -> Task<> {
    co_await scatter_widely(client);
    try {
      co_await client.read(kArray, Range{kBlockBytes, kBlockBytes + 1});  // It forces the merge.
    } catch (const DataUnavailable&) {
      client.count("test.refused");
    }
    co_await client.put(kArray, Range{kBlockBytes, 2 * kBlockBytes});
  };
  EXPECT_THAT(errors_after_losing_a_block({.seed = 1, .machines = {1, 1, 1}}, write_twice),
              IsEmpty());
}

// The extent moves to a machine that has no copy of it, and the first attempt is aborted late.
TEST(Disks, ALostBlockCanBeWrittenAgainAfterTheLossOfAMachine) {
  with_many_seeds({1, 1, 1}, [](const Scenario& scenario) {
    const Body mend = [](Client& client) -> Task<> {
      co_await sleep(client.loop(), 1s);
      if (client.rank_info().rank == 0)
        co_await client.put(kArray, Range{kBlockBytes, 2 * kBlockBytes});
    };
    Script script(scenario, {create_and_fill, do_nothing, mend, read_all});
    script.run_to_epoch(2);
    lose_second_block(script);
    script.faults.destroy(*std::ranges::find_if(script.cluster.machines, &Machine::has_rot));
    script.moments.at(Moment::prepare, 0,
                      [&](Machine& machine) { script.faults.cut_power(machine, 100ms); });
    auto counts = script.finish();
    EXPECT_FALSE(script.was_told(ErrorKind::data_unavailable));
    return counts;
  });
}

// A seed found this. The guard does not look for new damage in a file that is suspect.
TEST(Disks, AFileIsNoLongerSuspectOnceItsLostBlocksHaveBeenWrittenAgain) {
  const Body rewrite_later = [](Client& client) -> Task<> {
    co_await sleep(client.loop(), 1s);
    co_await rewrite(client);
  };
  Script script({.seed = 1, .machines = {1, 1}},
                {create_and_fill, do_nothing, rewrite_later, computing_for(1s), rewrite, read_all});
  script.run_to_epoch(2);
  lose_second_block(script);
  Node& node = *script.machine(0).nodes[0];
  script.faults.crash(node, 10ms);
  node.disk.punch_hole("blocks", 0, 2 * kPageBytes);  // Its labels.
  script.run_to_epoch(4);
  EXPECT_FALSE(node.process->worker()->durable_state().store().is_suspect());
  EXPECT_GT(script.finish()["suspect_disks"], 0);
}

/// One machine's copies rot while the machine with the other copies of some of them is away.
void rot_while_a_machine_is_away(Script& script, Duration away) {
  script.run_to_epoch(1);
  script.faults.rot_blocks(script.machine(0), 50);
  script.faults.cut_power(script.machine(1), away);
}

TEST(Disks, ACorruptBlockWaitsForItsOtherCopy) {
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

TEST(Disks, ASecondAbsenceInALongEpochIsWaitedForToo) {
  const Body long_epoch = [](Client& client) -> Task<> {
    co_await read_all(client);
    co_await sleep(client.loop(), 40s);
  };
  with_many_seeds({1, 1, 1}, [&](const Scenario& scenario) {
    Script script(scenario, {create_and_fill, long_epoch, read_all});
    rot_while_a_machine_is_away(script, 10s);
    script.cluster.world.run_for(35s);
    rot_while_a_machine_is_away(script, 10s);
    auto counts = script.finish();
    EXPECT_FALSE(script.was_told(ErrorKind::data_unavailable));
    return counts;
  });
}

Task<> write_most_of_each_block(Client& client) {
  if (client.rank_info().rank != 0) co_return;
  for (uint64_t begin = 0; begin < whole_array(client).end; begin += kBlockBytes) {
    const Range part{begin + 1, begin + kBlockBytes};
    co_await client.put(kArray, part);
  }
}

TEST(Disks, AMergeBeforeTheSyncWaitsForTheOtherCopyOfItsBase) {
  auto counts = with_many_seeds({1, 1, 1}, [](Scenario scenario) {
    scenario.disk_bytes = 4 << 20;  // The replicas' logs of parts overflow.
    Script script(scenario, {create_and_fill, write_most_of_each_block, read_all});
    rot_while_a_machine_is_away(script, 15s);
    auto counts = script.finish();
    EXPECT_FALSE(script.was_told(ErrorKind::data_unavailable));
    EXPECT_EQ(counts["exclusions"], 0);
    return counts;
  });
  EXPECT_GT(counts["corrupt_blocks"], 0);
}

constexpr uint64_t kExtentsOfEach = 40;

Task<> create_and_fill_slowly(Client& client) {
  co_await create(client, kExtentsOfEach * kExtentBytes * client.rank_info().size);
  for (uint64_t index = 0; index < kExtentsOfEach; ++index) {
    const uint64_t begin = (client.rank_info().rank * kExtentsOfEach + index) * kExtentBytes;
    const Range extent{begin, begin + kExtentBytes};
    co_await client.put(kArray, extent);
    co_await sleep(client.loop(), 3s);
  }
}

TEST(Disks, ADiskThatIsNearItsQuotaGetsNoBackupsWhileOthersHaveRoom) {
  Script script(
      {.machines = {1, 1, 1, 1, 1}, .first_disk_bytes = kExtentsOfEach * kExtentBytes * 3 / 2},
      {create_and_fill_slowly, do_nothing});
  script.run_until([&] {
    return !script.errors.empty() || raw(script.cluster.oracle.last_commit().stamp.epoch) > 0;
  });
  ASSERT_FALSE(script.was_told(ErrorKind::out_of_disk));
  script.finish();
}

TEST(Disks, ACorruptBlockWhoseOtherCopyStaysAwayIsReported) {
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

}  // namespace
}  // namespace epocharray::sim
