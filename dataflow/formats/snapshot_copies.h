// Finds a file of a snapshot or catalogue that is a copy of another, however it was packed.
#pragma once

#include <functional>

#include "dataflow/tables/table.h"

namespace epocharray::dataflow::hdf5 {

/// Null if the file has no rows of that part.
using OpenPart = std::function<std::shared_ptr<const TableReader>(const std::string& part,
                                                                  const std::string& path)>;

/// Throws UsageError if two files have the same rows in the whole group that `part` is, or is in.
/// Only a group with positions is judged, since other values may well be the same. It reads rows,
/// so don't call it under `lock()`.
void check_rows_differ(const std::vector<std::string>& paths, const std::string& part,
                       const OpenPart& open);

}  // namespace epocharray::dataflow::hdf5
