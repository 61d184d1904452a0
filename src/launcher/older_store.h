// Holds a store of 0.2.0 or 0.3.0 to its folder of checkpoints, until a job has recorded that.
#pragma once

#include <filesystem>
#include <vector>

#include "base/settings.h"

namespace epocharray {

/// Throws UsageError if the job could change such a store without consulting that folder, or would
/// read it although its run has gone on there. `folder` is the launcher's.
void check_older_store(const std::filesystem::path& folder, const std::vector<Settings>& workers);

}  // namespace epocharray
