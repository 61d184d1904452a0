// *Par* is a reference time for the main job, computed from nanoflann's rate in memory and from the
// disk's speed. Apart from the generator of the points, it measures no code of epocharray.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

namespace epocharray::bench {

struct ParOptions {
  uint64_t seed = 1;
  // The job for which par is computed.
  uint64_t points = 60'397'977;
  int compute_threads = 16;
  int hosts = 1;
  double network_mb_per_s = 0;  ///< What each host can send while all do. 0 on one host.
  // How this host is measured.
  uint64_t max_points_in_memory = 64'000'000;
  uint64_t disk_bytes = uint64_t{4} << 30;
  std::filesystem::path folder = std::filesystem::temp_directory_path();
};

/// Measures this host, and takes the job's other hosts to be like it.
nlohmann::ordered_json measure_par(const ParOptions& options);

/// Queries per second and thread, for the 8 nearest neighbours of the main job's points, which are
/// sorted along a Morton curve and all in memory. Sorting and building the tree are not timed.
double nanoflann_points_per_core_s(uint64_t points, uint64_t seed, int threads);

struct DiskLimit {
  double write_mb_per_s = 0;  ///< Long direct writes over a written file, and its sync.
  double read_mb_per_s = 0;   ///< Direct reads of 64 KiB, at random places.
};
/// For hosts without fio. It uses a nameless file of `bytes` in `folder`.
DiskLimit measure_disk(const std::filesystem::path& folder, uint64_t bytes);
/// How fast the disk takes a new file of that size just now, in MB/s: one round, and no warm-up.
double probe_disk(const std::filesystem::path& folder, uint64_t bytes);

}  // namespace epocharray::bench
