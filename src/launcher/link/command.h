// What tells one job's command from another's.
#pragma once

#include <filesystem>

#include "launcher/link/job_options.h"

namespace epocharray {

/// All of it but `inputs`.
Command describe_command(const JobOptions& options);

/// A value for Command::inputs. It leaves out the variables of the environment that are expected to
/// differ between hosts, such as those whose value is `host`.
uint64_t digest_of_inputs(const JobOptions& options, const std::string& host);

/// A job may be stopped before any of its workers has reached the ledger. Its --resume must not
/// then take the finished run before it for its own. So a launcher that is to begin a run notes
/// that in its `folder`, and one that resumes gets `Settings::launch_to_resume` from there.
void note_start(const std::filesystem::path& folder, const JobOptions& options,
                std::vector<Settings>& workers);
/// Removes that note, once the command has succeeded.
void forget_start(const std::filesystem::path& folder, const JobOptions& options);

}  // namespace epocharray
