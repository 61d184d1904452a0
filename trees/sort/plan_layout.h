// Choosing the Layout of a set of points, from the size of the cluster.
#pragma once

#include "dataflow/passes/layout.h"
#include "epocharray/job.hpp"
#include "trees/dataflow.h"

namespace epocharray::trees {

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

/// Throws UsageError if the caches are too small to sort so many points.
Layout layout_for(const ClusterSize& cluster, std::uint64_t points);
/// Collective: a small phase. The same for this job's workers.
Layout plan_layout(Job& job, const std::string& name, std::uint64_t points);

}  // namespace epocharray::trees
