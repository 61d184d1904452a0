// The files that a checkpoint shares with the one before it. They may have rotted since they were
// written, and only the running job can write their data again.
#pragma once

#include "checkpoint/member.h"

namespace epocharray::checkpoint {

/// Leaves out the files that are known to be damaged, are missing, or have the wrong length.
Task<Manifest> with_whole_files(const Schedule& schedule, const Manifest& manifest);

/// Reads this member's share of the plan's `files_to_check` from the disk. It logs those that are
/// damaged or can't be read, and adds them to `found`.
Task<> check_own_share(Member& member, const Part& plan, Part& found);

}  // namespace epocharray::checkpoint
