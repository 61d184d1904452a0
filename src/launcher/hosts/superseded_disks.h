// A host may still have its part of an earlier allocation's store, which can't be opened without
// that allocation's other hosts. If the job's checkpoint has all that the part has, the host can do
// without it. These block.
#pragma once

#include <filesystem>
#include <vector>

#include "base/settings.h"
#include "ledger/agent/ledger_env.h"

namespace epocharray {

/// Whether the job would go on from a checkpoint that descends from every commit on these disks.
/// `ledger` is the last that the host has joined.
bool are_superseded_by_checkpoint(const std::vector<Settings>& workers, uint64_t ledger);

/// The store of the latest job that has run with this job's folder of checkpoints, or 0. It may
/// have saved more than any checkpoint shows.
uint64_t read_latest_store(const Settings& job);
/// Only warns if it fails.
void note_latest_store(const Settings& job, uint64_t store);
/// Why no job may save anything on `store`, since that note would go on naming another. Or empty.
std::string why_store_cannot_be_noted(const Settings& job, uint64_t store);

/// As in LauncherStatus.
CommitHistory history_of(const std::vector<Settings>& workers);

/// It erases nothing. Throws std::system_error.
void set_disks_aside(const std::vector<Settings>& workers);

/// Whether this worker's folder was set aside so, and nothing shows yet that the checkpoint can be
/// read: neither a commit of its host, nor a job that runs without this worker.
bool awaits_restore(const std::filesystem::path& old_folder);

}  // namespace epocharray
