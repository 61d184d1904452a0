// What tells one job's command from another's.
#pragma once

#include <filesystem>

#include "launcher/link/job_options.h"

namespace epocharray {

/// The name under which an input is shown, and is given to --may-differ.
std::string name_of_input(std::string text);

/// The arguments that may name an input. An option's value is the next word, or follows `=`, as in
/// `--in=FILE` and `in=FILE`.
std::vector<std::string> paths_in(const std::vector<std::string>& words);

/// The system's programs and libraries may be updated under any job.
bool is_of_system(const std::filesystem::path& file);
/// The file that the PATH leads to.
std::filesystem::path find_program(const std::string& name);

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

/// The files of a program's modules, by the names under which it imports them.
using Modules = std::map<std::string, std::string>;

/// Adds the files that a worker's code comes from, as far as its launcher has not seen them.
void add_modules(Inputs& inputs, const Modules& modules);

}  // namespace epocharray
