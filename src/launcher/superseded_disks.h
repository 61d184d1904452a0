// A host may still have its part of an earlier allocation's store. The last head of the run's
// folder of checkpoints says whether that part is still needed. These block.
#pragma once

#include <filesystem>
#include <vector>

#include "base/settings.h"
#include "checkpoint/format/heads.h"
#include "ledger/agent/ledger_env.h"

namespace epocharray {

GoingBack going_back_by(const checkpoint::Head& head);

/// It consults the folder of --checkpoint, or else the one that the disks have recorded. One that
/// can't be read says nothing here, and the workers refuse to run without it.
DiskStanding standing_of(const std::vector<Settings>& workers);

/// Returns where they are now. It erases nothing. Throws std::system_error.
std::vector<std::filesystem::path> set_disks_aside(const std::vector<Settings>& workers);

/// Whether this worker's folder was set aside so, and nothing shows yet that the checkpoint can be
/// read: neither a commit of its host, nor a job that runs without this worker.
bool awaits_restore(const std::filesystem::path& old_folder);

}  // namespace epocharray
