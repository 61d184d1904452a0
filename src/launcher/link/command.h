// What tells one job's command from another's.
#pragma once

#include "launcher/link/job_options.h"

namespace epocharray {

Command describe_command(const JobOptions& options);

/// It leaves out the variables that a login or a batch system sets, and the files that follow an
/// option such as `--output`. A variable whose value is `host` may differ, and one whose value is
/// the --dir may be absent.
Inputs describe_inputs(const JobOptions& options, const std::string& host);

/// This process's own words, as it was started.
std::vector<std::string> arguments_of_process();

/// For a worker of a named run, whose launcher has only the words after `--`. Makes the command and
/// the files those of `program`, the words of the process that the wrappers have started.
void leave_out_wrappers(Settings& worker, std::vector<std::string> program);

}  // namespace epocharray
