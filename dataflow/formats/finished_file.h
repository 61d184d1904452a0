// What a resumed run does about an output that it finished before it was stopped.
#pragma once

#include "dataflow/formats/file_checksum.h"
#include "epocharray/job.hpp"

namespace epocharray::dataflow {

/// The same for every spelling of an output's name. An output replaces a link, and not its target.
std::string path_of_output(const std::string& name);

// The checks throw a UsageError that ends in `remedy`. They look only in a job that has not
// committed yet, since a finished output may be moved while its job goes on. They pass over the
// files that EPOCHARRAY_CHANGED_OUTPUTS names.

void check_still_exists(const Job& job, const std::string& name, const std::string& remedy);

/// Collective. The workers read the file between them once their replay is over, unless this is
/// called again for that name: the run may have written it several times. Nothing is read while
/// `partial_path` exists, since the file is then yet to get its name.
void expect_contents(Job& job, const std::string& name, FileContents contents,
                     const std::string& remedy, const std::string& partial_path = {});
/// Collective. Takes that back.
void expect_any_contents(Job& job, const std::string& name);

}  // namespace epocharray::dataflow
