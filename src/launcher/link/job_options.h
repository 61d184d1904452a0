// What a user asks of the launcher.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/settings.h"
#include "launcher/link/host_resources.h"
#include "monitoring/status/monitor_options.h"

namespace epocharray {

constexpr int kMaxWorkers = 60'000;  // A WorkerId has 16 bits.
constexpr int kMaxThreads = 1024;

struct JobOptions {
  /// What each worker runs: a program, looked for in PATH, and its arguments.
  std::vector<std::string> program;
  /// Those words of `program` that tell this job from another. If empty, all of them do.
  std::vector<std::string> command;
  /// If not 0, --resume compares only so many words of the command. The program checks the rest.
  size_t words_to_resume = 0;
  /// Variables and files in which this launch may differ from its job or its run.
  std::vector<std::string> may_differ;
  /// The store. If empty, a temporary one that is removed afterwards.
  std::string folder;

  /// If these are not given, a store keeps its shape, and a new one gets the defaults.
  std::optional<int> workers;
  std::optional<int> machines;
  int default_workers = 4;
  int default_machines = 4;

  /// What all workers have in common. If `threads` is 0, each gets an equal share of the host's
  /// cores.
  Settings worker;
  /// Replace `worker.cache_bytes` by an equal share of what HostShare allows.
  bool fits_cache_to_host = false;
  /// With that: how much each worker can use, however few its threads are.
  uint64_t wanted_cache_bytes = 0;
  /// How often each worker may be restarted.
  int max_restarts = 3;
  /// First replace the store's ledger by one that is made from the workers' disks.
  bool rebuild_ledger = false;
  /// On several hosts: make a new store even if some hosts have not said that they are empty.
  bool may_be_new = false;
  /// On several hosts: take part even if this host has been drained.
  bool rejoins = false;
  /// This launcher runs only one host's part of the job.
  bool is_on_several_hosts = false;
  /// Those of --hosts.
  std::vector<std::string> hosts;
  /// Pass the workers' output on without their names, and show only progress while all goes well.
  bool quiet = false;
  /// If not, the caller takes the result from the job's outcome.
  bool prints_result = true;
  /// Say how many workers, threads and bytes of cache there are, even if quiet.
  bool announces_resources = false;
  monitoring::MonitorOptions monitor;
};

/// Throws UsageError, naming the option, if no job could run like this.
void check_options(const JobOptions& options);

/// Throws UsageError, naming the option, unless least <= value <= most.
void check_range(const char* option, int value, int least, int most);

/// Whether the user has given --run, and no option that says which run to take up.
bool asks_only_by_name(const Settings& given);

/// `options.worker`, made ready for one launch of `workers_here` workers on this host.
Settings settings_for_launch(const JobOptions& options, int workers_here);

/// Reads "128MiB", "4 GB", "1.5G" (a bare letter is binary) or "4096". Throws UsageError.
uint64_t parse_size(std::string_view text);
std::string format_size(uint64_t bytes);

}  // namespace epocharray
