// `epocharray generate lpt`: its options, and its report.
#pragma once

#include "task_program.h"
#include "trees/tasks/initial_conditions.h"

namespace epocharray::cli {

/// Adds the options that only `lpt` takes.
void add_lpt_options(CLI::App& app, trees::LptTask& task, bool& json);
/// Throws UsageError if one is missing although `is_lpt`, or is given although not.
void check_lpt_options(const CLI::App& app, bool is_lpt);
Report generate_lpt(Job& job, trees::LptTask task);

}  // namespace epocharray::cli
