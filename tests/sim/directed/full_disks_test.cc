// Another program fills a machine's disk, and never frees it. The job must finish on the others.
#include "sim/directed/script.h"

namespace epocharray::sim {
namespace {

constexpr uint64_t kExtents = 24;

/// Writes `bytes` of each extent. Unless that is all of them, the extent stays with its replicas.
Task<> write_each_extent(Client& client, uint64_t bytes) {
  const Worker::RankInfo rank_info = client.rank_info();
  for (uint64_t extent = 0; extent < kExtents; ++extent) {
    if (std::cmp_not_equal((extent + client.phases_passed()) % rank_info.size, rank_info.rank))
      continue;
    const Range range{extent * kExtentBytes, extent * kExtentBytes + bytes};
    co_await client.put(kArray, range);
  }
}

struct Job : Script {
  Job(const Scenario& scenario, uint64_t bytes)
      : Script(scenario, std::vector<Body>(5, [bytes](Client& client) -> Task<> {
                 const bool is_first = client.phases_passed() == 0;
                 if (is_first) co_await create(client, kExtents * kExtentBytes);
                 if (client.phases_passed() == 4) co_return co_await read_all(client);
                 co_await write_each_extent(client, is_first ? kExtentBytes : bytes);
               })) {}

  /// Leaves each of the machine's workers so much, beside what its files have.
  void fill(size_t index, uint64_t free_bytes) {
    for (Node* node : machine(index).nodes)
      node->disk.faults.capacity_bytes = node->disk.allocated_bytes() + free_bytes;
  }

  std::map<std::string, uint64_t> finish_with_room() {
    run_until([&] { return cluster.is_finished() || was_told(ErrorKind::out_of_disk); });
    for (const Error& error : errors) {
      if (error.kind() != ErrorKind::out_of_disk) continue;
      ADD_FAILURE() << error.what();
      return {};
    }
    return finish();
  }
};

TEST(FullDisks, OneNeverEndsTheJob) {
  uint64_t exclusions = 0, extents_repaired = 0;
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    Random random(scramble(seed));
    Scenario scenario{.seed = seed, .needs_quorums = true};
    scenario.machines.resize(3 + random.below(3));
    for (int& workers : scenario.machines) workers = random.pick<int>({1, 1, 1, 2, 2, 10});
    if (scenario.machines.size() > 3 && random.percent(30)) scenario.racks = "ab";
    SCOPED_TRACE(scenario.describe());
    Job job(scenario, random.pick<uint64_t>({kExtentBytes, kExtentBytes - 1, kBlockBytes / 2}));
    job.run_to_epoch(random.below(3));
    job.cluster.world.run_for(std::chrono::milliseconds(random.below(10)));
    job.fill(random.below(scenario.machines.size()), random.pick<uint64_t>({0, kExtentBytes}));
    auto counts = job.finish_with_room();
    exclusions += counts["exclusions"];
    extents_repaired += counts["extents_repaired"];
  }
  EXPECT_GT(exclusions, 0);
  EXPECT_GT(extents_repaired, 0);
}

TEST(FullDisks, NorDoTwoOfFour) {
  with_many_seeds({2, 2, 2, 2}, [](const Scenario& scenario) {
    Job job(scenario, kExtentBytes - 1);
    job.run_to_epoch(1);
    for (const size_t machine : {0, 2}) job.fill(machine, scenario.seed % 2 * kExtentBytes);
    return job.finish_with_room();
  });
}

TEST(FullDisks, NorDoesOneThatHoldsTheOnlyCopiesAfterALoss) {
  with_many_seeds({2, 2, 2, 2}, [](const Scenario& scenario) {
    Job job(scenario, kExtentBytes - 1);
    job.run_to_epoch(1);
    job.fill(0, scenario.seed % 2 * kExtentBytes);
    job.faults.destroy(job.machine(1));
    return job.finish_with_room();
  });
}

TEST(FullDisks, TheWorkersOfAMachineAreSparedTogether) {
  with_many_seeds({10, 1, 1}, [](const Scenario& scenario) {
    Job job(scenario, kExtentBytes - 1);
    job.run_to_epoch(1);
    job.fill(0, kExtentBytes / 2);
    auto counts = job.finish_with_room();
    EXPECT_LE(job.attempts[std::pair(job.cluster.nodes.back().name, 1)], 3);
    return counts;
  });
}

}  // namespace
}  // namespace epocharray::sim
