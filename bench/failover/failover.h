// What losing a machine with its disk costs the main job.
#pragma once

#include <filesystem>

#include "bench/job/main_job.h"
#include "launcher/link/job_options.h"

namespace epocharray::bench {

/// Runs the main job twice on local clusters: clean, and with its last machine lost for good
/// halfway through the second gravity step. The machine first falls silent, as a real one would, so
/// the others get no reset to hurry them. `cluster.program` must end up in `failover_worker`, given
/// the path that is appended to it.
nlohmann::ordered_json failover(JobOptions cluster);

/// The main job, with the first worker noting in `timeline` when things happen.
nlohmann::ordered_json failover_worker(Job& job, MainJobOptions options,
                                       const std::filesystem::path& timeline);

}  // namespace epocharray::bench
