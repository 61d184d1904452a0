// Finds the folder of checkpoints of a store that 0.2.0 or 0.3.0 has used. Those releases record it
// nowhere but in the status of the last job.
#pragma once

#include <filesystem>
#include <string>

namespace epocharray::monitoring {

/// Empty if that status names none. `folder` is a launcher's.
std::string older_checkpoint_folder(const std::filesystem::path& folder);
/// Saves that name, for the time after the status is replaced. Throws std::system_error.
void keep_older_checkpoint_folder(const std::filesystem::path& folder);
/// Throws std::system_error.
void forget_older_checkpoint_folder(const std::filesystem::path& folder);

}  // namespace epocharray::monitoring
