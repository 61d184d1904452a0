// What has become of the recent launches in a launcher's folder. The ledger can't know whether a
// program ran to its end after the last barrier, or was started and never got as far as joining.
#pragma once

#include <filesystem>

#include "launcher/link/job_options.h"

namespace epocharray {

/// Notes the launch of `workers`, and gives them what their settings tell of earlier ones.
/// Returns whether this very command has already run a named run to its end here.
bool note_start(const std::filesystem::path& folder, const std::vector<std::string>& program,
                std::vector<Settings>& workers);

/// The launches that the folder knows of, oldest first.
std::vector<EarlierLaunch> launches_in(const std::filesystem::path& folder);

/// Adds to `worker` what it has left behind in another launcher's folder on this host, if there is
/// one. A study's loop may take another --dir in each turn.
void recall_starts(const std::filesystem::path& folder, Settings& worker);

/// 0 if the folder has had none.
uint64_t last_launch(const std::filesystem::path& folder);

/// For a launch whose exit code will be 0. `job` is the last generation of its job, if it knows.
void note_success(const std::filesystem::path& folder, const Settings& worker, uint64_t job);

}  // namespace epocharray
