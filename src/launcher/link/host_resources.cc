#include "launcher/link/host_resources.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <string>

namespace epocharray {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMiB = 1 << 20;
/// journal/defaults.md has the measurements behind these.
constexpr int kThreadsPerWorker = 2;
constexpr int kLeastWorkers = 2;
constexpr int kMostWorkers = 64;
constexpr uint64_t kMemoryOverCaches = 4;
constexpr uint64_t kLeastCacheBytes = 32 * kMiB;
constexpr uint64_t kLeastCacheBytesPerThread = 16 * kMiB;
constexpr uint64_t kMostCacheBytesPerThread = 128 * kMiB;

template <class T>
void tighten(std::optional<T>& limit, T value) {
  limit = std::min(limit.value_or(value), value);
}

/// An absent limit is "max" in cgroups version 2, which fails to parse as a number. In version 1 it
/// is -1 or a huge number.
void read_limits(const fs::path& cgroup, CgroupLimits& limits) {
  double quota_us = 0, period_us = 0;
  const bool has_quota = std::ifstream(cgroup / "cpu.max") >> quota_us >> period_us ||
                         (std::ifstream(cgroup / "cpu.cfs_quota_us") >> quota_us &&
                          std::ifstream(cgroup / "cpu.cfs_period_us") >> period_us);
  if (has_quota && quota_us > 0 && period_us > 0) tighten(limits.cores, quota_us / period_us);
  for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
    if (uint64_t bytes = 0; std::ifstream(cgroup / name) >> bytes)
      tighten(limits.memory_bytes, bytes);
  }
}

}  // namespace

// Each line is "ID:CONTROLLERS:PATH". In a container, that cgroup may be mounted as the top of the
// hierarchy, and the path may not exist. Reading the top and every ancestor covers both cases.
CgroupLimits cgroup_limits(const fs::path& root) {
  CgroupLimits limits;
  std::ifstream cgroups(root / "proc/self/cgroup");
  for (std::string id, controllers, path; std::getline(cgroups, id, ':') &&
                                          std::getline(cgroups, controllers, ':') &&
                                          std::getline(cgroups, path);) {
    fs::path cgroup = root / "sys/fs/cgroup" / controllers;
    read_limits(cgroup, limits);
    for (const fs::path& name : fs::path(path).relative_path()) read_limits(cgroup /= name, limits);
  }
  return limits;
}

int usable_cores() {
  cpu_set_t set;
  const int cores = sched_getaffinity(0, sizeof set, &set) == 0
                        ? CPU_COUNT(&set)
                        : int(sysconf(_SC_NPROCESSORS_ONLN));
  return std::max(1,
                  int(std::ceil(std::min<double>(cores, cgroup_limits().cores.value_or(cores)))));
}

uint64_t usable_memory_bytes() {
  const uint64_t physical = uint64_t(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  return std::min(physical, cgroup_limits().memory_bytes.value_or(physical));
}

int HostShare::workers(int threads, uint64_t cache_bytes) const {
  const uint64_t affordable =
      memory_bytes / kMemoryOverCaches / std::max(cache_bytes, kLeastCacheBytes);
  const int wanted =
      int(std::min<uint64_t>(cores / (threads > 0 ? threads : kThreadsPerWorker), affordable));
  return std::clamp(wanted, kLeastWorkers, kMostWorkers);
}

int HostShare::threads(int workers) const {
  const uint64_t affordable =
      memory_bytes / kMemoryOverCaches / workers / kLeastCacheBytesPerThread;
  return std::max(1, int(std::min<uint64_t>((cores + workers / 2) / workers, affordable)));
}

uint64_t HostShare::cache_bytes(int workers, int threads, uint64_t wanted_bytes) const {
  const uint64_t share = memory_bytes / kMemoryOverCaches / workers / kMiB * kMiB;
  return std::clamp(share, kLeastCacheBytes,
                    std::max(threads * kMostCacheBytesPerThread, wanted_bytes));
}

}  // namespace epocharray
