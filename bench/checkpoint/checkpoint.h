// What checkpoints cost, beside plain writes and reads of as many bytes in the same folder.
#pragma once

#include "bench/array/benchmarks.h"
#include "launcher/link/job_options.h"

namespace epocharray::bench {

struct CheckpointOptions {
  uint64_t seed = 1;
  double array_over_cache = 1.8;
};

/// Runs one job that writes checkpoints, and one that restores the last and checks every word.
Figures checkpoint_costs(JobOptions cluster);
/// The program of both jobs.
Figures checkpoint_worker(const CheckpointOptions& options);

}  // namespace epocharray::bench
