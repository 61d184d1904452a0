#include <gtest/gtest.h>

#include "sim/sim_disk.h"
#include "sim/world.h"
#include "unit/storage/store/workload.h"

namespace epocharray::store {
namespace {

using namespace std::chrono_literals;
using Status = Workload::Status;

Status simulate_life(sim::SimDisk& disk, Model& model, const Workload::Plan& plan) {
  sim::World world(plan.seed);
  Loop& loop = world.new_loop();
  const Workload workload(loop, disk.attach(loop), model, plan);
  EXPECT_TRUE(world.run_until([&] { return workload.status() != Status::running; }, 1h));
  return workload.status();
}

void expect_rare_paths_reached(const Model::Coverage& reached) {
  EXPECT_GT(reached.checkpoints, 0);
  EXPECT_GT(reached.seals, 0);
  EXPECT_GT(reached.seals_under_way_at_prepare, 0);
  EXPECT_GT(reached.reads_across_commits, 0);
  EXPECT_GT(reached.found_prepared_and_committed, 0);
  EXPECT_GT(reached.found_prepared_and_aborted, 0);
}

void lose_power_after_every_request(bool compresses) {
  Model::Coverage reached;
  for (uint64_t seed = 0; seed < 3; ++seed) {
    Status status = Status::crashed;
    for (uint64_t point = 0; status == Status::crashed && !testing::Test::HasFailure(); ++point) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", request " << point);
      sim::SimDisk disk(seed);
      Model model{.coverage = reached};
      status = simulate_life(disk, model, {seed, 20, point, 1 << 30, compresses});
      disk.lose_power();
      EXPECT_EQ(simulate_life(disk, model, {point, 2}), Status::finished);
      reached = model.coverage;
    }
  }
  expect_rare_paths_reached(reached);
}

TEST(StoreCrash, PowerLossAfterEveryRequest) { lose_power_after_every_request(false); }
TEST(StoreCrash, PowerLossAfterEveryRequestOfCompressedBlocks) {
  lose_power_after_every_request(true);
}

/// Many short lives on one disk, so that crashes also strike during recovery, and a power loss can
/// take away what an earlier process had written but not synced.
Model live_many_lives(sim::SimDisk& disk, uint64_t seed, uint64_t quota_bytes, Model::Coverage sum,
                      bool compresses = false, bool is_sparse = false) {
  sim::Random random(seed);
  Model model{.coverage = sum};
  for (int life = 0; life < 25 && !testing::Test::HasFailure(); ++life) {
    SCOPED_TRACE(testing::Message() << "seed " << seed << ", life " << life);
    const uint64_t requests = random.below(random.pick({10, 60, 300})) * (is_sparse ? 4 : 1);
    simulate_life(disk, model, {random.bits(), 30, requests, quota_bytes, compresses, is_sparse});
    if (random.percent(50)) disk.lose_power();
  }
  return model;
}

TEST(StoreCrash, CrashUponCrash) {
  Model::Coverage reached;
  uint64_t torn_writes = 0;
  for (uint64_t seed = 0; seed < 150; ++seed) {
    sim::SimDisk disk(seed);
    reached = live_many_lives(disk, seed, 1 << 30, reached).coverage;
    torn_writes += disk.counts.torn_writes;
  }
  expect_rare_paths_reached(reached);
  EXPECT_GT(torn_writes, 0);
}

TEST(StoreCrash, WithDeltas) {
  Model::Coverage reached;
  for (uint64_t seed = 0; seed < 48; ++seed) {
    sim::SimDisk disk(seed);
    if (seed % 3 == 1) disk.faults.capacity_bytes = 560 << 10;
    if (seed % 3 == 2) disk.faults.write_error_chance = disk.faults.sync_error_chance = 0.005;
    reached = live_many_lives(disk, seed, 1 << 30, reached, seed % 2 == 0, true).coverage;
  }
  expect_rare_paths_reached(reached);
  EXPECT_GT(reached.deltas, 0);
  EXPECT_GT(reached.heals, 0);
  EXPECT_GT(reached.refusals, 0);
}

TEST(StoreCrash, WithDeltasThatAreMergedToMakeRoom) {
  Model::Coverage reached;
  for (uint64_t seed = 0; seed < 24; ++seed) {
    sim::SimDisk disk(seed);
    reached = live_many_lives(disk, seed, 560 << 10, reached, seed % 2 == 0, true).coverage;
  }
  EXPECT_GT(reached.deltas, 0);
  EXPECT_GT(reached.refusals, 0);
}

TEST(StoreCrash, WithATightQuota) {
  constexpr uint64_t kQuotaBytes = 560 << 10;
  Model::Coverage reached;
  for (uint64_t seed = 0; seed < 60; ++seed) {
    sim::SimDisk disk(seed);
    reached = live_many_lives(disk, seed, kQuotaBytes, reached).coverage;
    EXPECT_LE(disk.allocated_bytes(), kQuotaBytes);
  }
  expect_rare_paths_reached(reached);
  EXPECT_GT(reached.refusals, 0);
}

TEST(StoreCrash, WithCompressedBlocksAndLittleRoom) {
  constexpr uint64_t kRoomBytes = 440 << 10;
  Model::Coverage reached;
  for (uint64_t seed = 0; seed < 120; ++seed) {
    sim::SimDisk disk(seed);
    const bool is_quota = seed % 2 == 0;
    if (!is_quota) disk.faults.capacity_bytes = kRoomBytes;
    reached = live_many_lives(disk, seed, is_quota ? kRoomBytes : 1 << 30, reached, true).coverage;
    EXPECT_LE(disk.allocated_bytes(), kRoomBytes);
  }
  expect_rare_paths_reached(reached);
  EXPECT_GT(reached.refusals, 0);
}

TEST(StoreCrash, WithAFullFileSystem) {
  Model::Coverage reached;
  for (uint64_t seed = 0; seed < 60; ++seed) {
    sim::SimDisk disk(seed);
    disk.faults.capacity_bytes = 560 << 10;
    reached = live_many_lives(disk, seed, 1 << 30, reached).coverage;
  }
  expect_rare_paths_reached(reached);
  EXPECT_GT(reached.refusals, 0);
}

TEST(StoreCrash, WithFailingWritesAndSyncs) {
  Model::Coverage reached;
  uint64_t errors = 0;
  for (uint64_t seed = 0; seed < 60; ++seed) {
    sim::SimDisk disk(seed);
    disk.faults.write_error_chance = 0.01;
    disk.faults.sync_error_chance = 0.03;
    reached = live_many_lives(disk, seed, 1 << 30, reached).coverage;
    errors += disk.counts.errors;
  }
  expect_rare_paths_reached(reached);
  EXPECT_GT(errors, 0);
}

}  // namespace
}  // namespace epocharray::store
