// What `epocharray verify` does: checks every copy of every block.
#pragma once

#include <filesystem>

#include "base/settings.h"
#include "inspection/findings.h"

namespace epocharray {

/// Audits the store in a launcher's --dir on one host, which it leaves untouched. Throws UsageError
/// if a job is running there.
Findings audit_folder(const std::filesystem::path& store_folder);

/// For one worker of a job, in which each checks its own disk and all get the same findings. With
/// `repair`, a corrupt copy is first replaced from the other one.
Findings audit_as_worker(const Settings& worker, bool repair);

}  // namespace epocharray
