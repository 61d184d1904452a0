// The main job: load, sort, the 8 nearest neighbours of every point, and three steps of gravity.
// Its wall time is the number by which the project is measured, so its work must never change.
#pragma once

#include <nlohmann/json.hpp>

#include "epocharray/job.hpp"

namespace epocharray::bench {

struct MainJobOptions {
  static constexpr int kSteps = 3;

  std::uint64_t seed = 1;
  std::uint64_t points = 0;  ///< 0 is the job's own: 1.8 times what the caches hold together.
  int steps = kSteps;        ///< With 0 it ends after the neighbours.
  bool unkind = false;       ///< See JobPoints.
  /// What the digest of the neighbours must be. By default the frozen one, if that is known.
  std::optional<std::uint64_t> neighbour_digest;
  bool keep = false;    ///< Leave the points in the store.
  std::string picture;  ///< If not empty, a PNG file to draw the moved points in, untimed.
  std::function<void(const std::string& stage)> on_stage;  ///< Called as each one starts.
  /// If set, one worker calls it before the first stage and after each, untimed, for the disk's
  /// rate in MB/s. That tells a disk that slows down under long writing from a job that does.
  std::function<double()> probe_disk;
};

/// Collective. Returns its figures, and in `ok` and `failures` what its checks found.
nlohmann::ordered_json run_main_job(Job& job, const MainJobOptions& options);

}  // namespace epocharray::bench
