// NumPy's .npy files, versions 1 to 3. The first dimension counts the rows.
#pragma once

#include "dataflow/formats/format.h"

namespace epocharray::dataflow {

std::shared_ptr<const TableReader> open_npy(Job& job, const Location& location);
/// Several columns, or a named one, make an array of records.
std::vector<Placement> create_npy(const std::string& path, std::uint64_t rows, const Columns&,
                                  const TableHeader&);

}  // namespace epocharray::dataflow
