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

/// For a store on one host: whether the job is to restore a checkpoint that has all of that store's
/// work, and may lack the room for that beside it.
bool is_in_the_way_of_restore(const std::vector<Settings>& workers);

/// It erases nothing. But a disk whose work the checkpoint has, or the run has given up, is marked
/// so that the restore may free it. Throws std::system_error.
void set_disks_aside(const std::vector<Settings>& workers);

/// Whether this worker's folder was set aside so, and nothing shows yet that the checkpoint can be
/// read: neither a commit of its host, nor a job that runs without this worker.
bool awaits_restore(const std::filesystem::path& old_folder);

}  // namespace epocharray
