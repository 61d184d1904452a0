// HDF5 files. The parallel build of the library, and with it MPI, is not needed: every worker opens
// an input by itself, and of an output only the empty file is made through the library.
#pragma once

#include "dataflow/formats/format.h"

namespace epocharray::dataflow {

/// The part is a dataset, or a group whose datasets become the columns. One file of a GADGET or
/// SWIFT snapshot stands for all of them.
std::shared_ptr<const TableReader> open_hdf5(Job& job, const Location& location);
/// Like `open_hdf5`, but without a job. `threads` is how many threads will read the table.
std::shared_ptr<const TableReader> open_hdf5_alone(const Location& location, int threads = 1);

/// One contiguous dataset for each column. A column without a name becomes the dataset `data`.
std::vector<Placement> create_hdf5(const std::string& path, std::uint64_t rows, const Columns&,
                                   const TableHeader&);
/// Like `create_hdf5`, but puts the datasets in a new group `name` of an existing file.
std::vector<Placement> add_hdf5_table(const std::string& path, const std::string& name,
                                      std::uint64_t rows, const Columns&, const TableHeader&);

}  // namespace epocharray::dataflow
