// Opens the files that a user names, as a table that notices if they change. Every worker reads its
// own part, so on several hosts a file must be at the same path on each.
#pragma once

#include "dataflow/tables/table.h"

namespace epocharray::dataflow {

/// Collective. Opens "PATH" or "PATH:PART". Wildcards in the path make one table of many files.
/// Throws UsageError if this is a resumed run, and the files have changed since the run began.
///
/// If the datasets of an HDF5 group differ in length, those among `key_columns` tell the table's
/// length, and datasets of another are left out. So are the lines of separators alone that end a
/// text table, unless it `keeps_empty_rows`.
std::shared_ptr<const TableReader> open_file(Job& job, const std::string& path_and_part,
                                             const std::vector<std::string>& key_columns = {},
                                             bool keeps_empty_rows = false);

}  // namespace epocharray::dataflow
