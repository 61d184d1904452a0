// For commands whose work is done by the workers of a job. Such a command runs in two roles: as
// the launcher that its user started, and as each of the workers that this launcher starts.
#pragma once

#include "commands.h"
#include "epocharray/job.hpp"
#include "launcher/link/job_options.h"

namespace epocharray::cli {

/// What a command starts when its user says nothing. Zeros are filled in to suit this host.
struct ClusterDefaults {
  int workers = 0;
  int machines = 0;
  uint64_t cache_bytes = 0;
  int threads = 0;
  uint32_t block_bytes = 0;  ///< 0 is the store's own.
  /// The command looks at a store that exists, so --dir must name one.
  bool needs_store = false;
  /// The command is a long computation: it gets workers for all cores, and prints how many it has.
  bool takes_whole_host = false;
  uint64_t wanted_cache_bytes = 0;  ///< As in JobOptions.
  /// For a command that is such a computation only with some arguments. It is asked after parsing.
  bool (*is_long)(const CLI::App& app) = nullptr;
};

/// Adds --workers, --machines, --cache, --dir and the like. The action calls `worker_main` if this
/// process is a worker already. Otherwise it starts a local cluster whose workers run this same
/// command line, on a temporary store if there is no --dir.
Action worker_program(CLI::App& app, const ClusterDefaults& defaults, Action worker_main);

/// If the program is one of epocharray's commands, leaves the options of a job out of
/// `options.command`. It is then the same command with or without `run`, --resume or --cache.
void name_command(JobOptions& options);

/// Makes `option` require --dir, because its result would be lost with a temporary store. Call it
/// after `worker_program`.
void require_dir_for(CLI::App& app, CLI::Option* option);

/// Throws UsageError unless the folder holds a store for one host.
void require_store(const std::string& folder);

/// Whether --dir is CKPT[@EPOCH]. A job's worker would ignore that and read the job's store, so
/// there this throws UsageError instead of saying yes.
bool is_checkpoint_to_read(const std::string& folder);

/// Prints a line at once, if this is the job's first worker.
void print_once(const Job& job, const std::string& line);

/// Adds the same options as `worker_program`, for a command that starts its own LocalCluster. They
/// are complete, with this process's command line as the program, once parsing is over.
std::shared_ptr<JobOptions> add_job_options(CLI::App& app, const ClusterDefaults& defaults);

}  // namespace epocharray::cli
