// CSV, ECSV and TSV, perhaps gzipped. Its rows vary in length, so reading and writing each take two
// parallel passes. The first pass finds where each chunk's rows belong, and the second reads or
// writes them.
#pragma once

#include "dataflow/formats/format.h"

namespace epocharray::dataflow {

/// Runs a phase that checks every line, and infers each column's type from all of its values.
std::shared_ptr<const TableReader> open_csv(Job& job, const Location& location);

/// Makes an empty file. Throws UsageError if the columns can't be written as text.
std::vector<Placement> create_csv(const std::string& path, std::uint64_t rows, const Columns&,
                                  const TableHeader&);
void write_csv(Job& job, const TableReader& table, const PartialFile& partial);

}  // namespace epocharray::dataflow
