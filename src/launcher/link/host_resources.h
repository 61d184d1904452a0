// How many cores and how much memory a process may use on this host, and the default numbers of
// workers, threads and cache bytes that follow from those.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

namespace epocharray {

struct CgroupLimits {
  std::optional<double> cores;
  std::optional<uint64_t> memory_bytes;
};
/// The tightest limits of this process's cgroups and their ancestors, of version 1 or 2. Tests
/// give another `root`.
CgroupLimits cgroup_limits(const std::filesystem::path& root = "/");

/// The cores that this process may run on, or as many as its cgroup's quota pays for.
int usable_cores();
/// The host's memory, or its cgroup's limit. It does not depend on what is free just now, so a run
/// that is resumed chooses the same caches again.
uint64_t usable_memory_bytes();

struct HostShare {
  int cores;
  uint64_t memory_bytes;

  /// How many workers a new store gets for a job that wants the whole host. The arguments are what
  /// the user has chosen for each worker, or 0.
  int workers(int threads = 0, uint64_t cache_bytes = 0) const;
  /// The threads of each worker: an equal share of the cores, unless memory is too short.
  int threads(int workers) const;
  /// The cache of each worker: an equal share of a quarter of the memory, or less if their threads
  /// would gain nothing from so much, and the program does not say that it can use `wanted_bytes`.
  uint64_t cache_bytes(int workers, int threads, uint64_t wanted_bytes = 0) const;
};

}  // namespace epocharray
