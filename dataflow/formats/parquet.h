// Parquet files, and folders of them. Arrow's library reads and writes them, in other processes.
#pragma once

#include "dataflow/formats/format.h"

namespace epocharray::dataflow {

std::shared_ptr<const TableReader> open_parquet(Job& job, const Location& location);
std::vector<Placement> create_parquet(const std::string& path, std::uint64_t rows, const Columns&,
                                      const TableHeader&);
void write_parquet(Job& job, const TableReader& table, const PartialFile& partial);

/// The files that hold the rows of a HATS catalogue, in the order of their pixels, or else the
/// Parquet files that lie directly in the folder. Throws UsageError if there are none.
std::vector<std::string> parquet_files_in(const std::string& folder);

}  // namespace epocharray::dataflow
