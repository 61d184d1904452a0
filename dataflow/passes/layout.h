// How the work on a set of records is divided among machines and threads. The names say "points",
// because the tree codes are the main user, but the records may be of any type.
#pragma once

#include <algorithm>
#include <optional>

#include "dataflow/passes/integers.h"
#include "epocharray/job.hpp"

namespace epocharray::dataflow {

/// These sizes are chosen once, when the records are loaded, from the size that the cluster has
/// then. So all later phases agree on them, even if workers have been lost since.
struct Layout {
  std::uint64_t points = 0;
  /// There is a shard for each machine, or one for each worker if a machine's workers don't share
  /// their blocks. schedule.h explains shards.
  std::uint64_t shards = 1;
  std::uint64_t machines = 1;
  std::uint64_t workers = shards;
  std::uint64_t threads_per_shard = 1;
  /// The memory that each thread may take out of the cache to sort in.
  std::uint64_t thread_bytes = 0;
  /// A bucket is a box of space whose points one thread sorts in memory.
  std::uint64_t buckets = 1;
  std::uint64_t max_bucket_points = 0;
  /// A partition is a box of space with an equal share of the buckets. Each machine, or some of its
  /// shards, has `partition_waves` consecutive partitions.
  std::uint64_t partitions = 1;
  std::uint64_t partition_waves = 1;
  /// The size of an item of a sweep. A power of two, so that items are whole blocks or extents.
  std::uint64_t item_points = 1;
  /// One point in this many is sampled to choose the buckets, and to choose the partitions.
  std::uint64_t sample_stride = 1;
  std::uint64_t partition_sample_stride = 1;
  /// How many rows of the input were left out. The points' ids then have gaps.
  std::uint64_t skipped_rows = 0;

  std::uint64_t rows() const { return points + skipped_rows; }
  std::uint64_t threads() const { return shards * threads_per_shard; }
  /// Whether records of this size are too many for a pass to find those of the last one cached.
  bool exceeds_caches(std::uint64_t record_bytes) const {
    return points * record_bytes > 2 * thread_bytes * threads();
  }
  std::uint64_t items() const { return ceil_div(points, item_points); }
  /// The points of an item.
  Range item(std::uint64_t index) const {
    return {index * item_points, std::min((index + 1) * item_points, points)};
  }
};

struct ClusterSize {
  std::uint64_t workers = 1;
  std::uint64_t machines = 1;
  std::uint64_t threads = 1;  ///< Of all workers together.
  /// The least that any worker, and any thread, may take out of its cache.
  std::uint64_t worker_bytes = 0;
  std::uint64_t thread_bytes = 0;
  std::uint64_t block_bytes = 0;
  /// Whether every machine has equally many workers, and they can read each other's blocks.
  bool machines_act_as_one = false;
};

/// Collective. Runs a small phase named "plan NAME", so that a replay gets the same sizes.
ClusterSize measure_cluster(Job& job, const std::string& name);
/// The same as part of another phase, in whose body every worker calls `count_worker`. There is no
/// size if they did not.
void count_worker(Job& job, Phase& phase);
std::optional<ClusterSize> cluster_size_in(const Job& job, const Results& results);

/// A layout that suffices for passes and shuffles over `points` records. It plans no buckets: for a
/// tree, see trees/sort/plan_layout.h.
Layout basic_layout(const ClusterSize& cluster, std::uint64_t points);

}  // namespace epocharray::dataflow
