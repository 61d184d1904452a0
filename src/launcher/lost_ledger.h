// What a launcher does when a store's ledger is gone: it tells the operator how to go on, and with
// --rebuild-ledger it makes a new ledger from the workers' disks (recovery/reopen/reopen.h).
#pragma once

#include <filesystem>

#include "launcher/link/job_options.h"
#include "recovery/reopen/reopen.h"

namespace epocharray {

/// Parts of messages, by which `with_advice` knows them. The second comes before a list of hosts.
constexpr const char* kLedgerOutOfReach = "can't reach the ledger";
constexpr const char* kSilentMembers = "Too many of its members are silent, on";

/// Tells the operator to run this launcher's own command line with --rebuild-ledger, and with
/// --resume or --ask-after-epoch. It reads the workers' disks, and blocks.
std::string rebuild_advice(const JobOptions& options, const std::vector<Settings>& workers);

/// The same with --new, for when every host that answers is empty, but some hosts don't answer.
std::string new_store_advice(const JobOptions& options);

/// The command that moves a host's folder out of the way, with all that it holds.
std::string move_aside_command(const std::filesystem::path& folder);

/// Adds the command to run to the cause of a job's failure, if the cause is a lost or outdated
/// ledger, missing machines, a full disk or an unfinished run. The workers must have ended.
std::string with_advice(std::string cause, const JobOptions& options,
                        const std::vector<Settings>& workers);

/// For a job that can't get at its store: logs the command that goes back to its last checkpoint,
/// if it has one, and what that gives up. The workers must have ended.
void show_way_to_checkpoint(const JobOptions& options, const std::vector<Settings>& workers);

/// As `plan_reopening`, but every refusal is a UsageError that says that nothing was changed.
ReopenPlan plan_rebuild(std::span<const DiskSummary> disks, const Settings& settings);

/// For a store on one host, before its workers start. With `options.rebuild_ledger` it replaces the
/// ledger's folder. Otherwise it throws UsageError if the workers have data and the ledger is
/// empty, because a worker with an empty disk would otherwise begin a new store there.
void prepare_local_ledger(const JobOptions& options, const std::vector<Settings>& workers);

}  // namespace epocharray
