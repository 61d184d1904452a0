// What losing a machine with its disk costs the main job.
#pragma once

#include <filesystem>

#include "bench/job/main_job.h"
#include "launcher/link/job_options.h"

namespace epocharray::bench {

/// Runs the main job twice on local clusters: clean, and with its last machine lost for good
/// halfway through `stage_of_loss`. The machine first falls silent, as a real one would, so
/// no TCP reset tells the others of the loss early. The timeline's path is appended to
/// `cluster.program`, and that program must pass it to `failover_worker`.
nlohmann::ordered_json failover(JobOptions cluster, const std::string& stage_of_loss);

/// The main job, with the first worker noting in `timeline` when things happen.
nlohmann::ordered_json failover_worker(Job& job, MainJobOptions options,
                                       const std::filesystem::path& timeline);

}  // namespace epocharray::bench
