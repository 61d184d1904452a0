// Making the empty datasets of an HDF5 output, for the workers to fill. Call these under `lock()`.
#pragma once

#include "dataflow/formats/hdf5_library.h"

namespace epocharray::dataflow::hdf5 {

/// `bytes` is the size of all data. If it reaches kLargeFileBytes, every dataset that has at least
/// `rows` bytes starts on a page boundary, for direct I/O.
Handle create_file(const std::string& path, std::uint64_t rows, std::uint64_t bytes);
/// A contiguous dataset in `group`, with the column's unit and null value.
Placement add_dataset(hid_t group, const std::string& path, std::uint64_t rows,
                      const Column& column);
/// As h5py stores a `str`. Empty text adds nothing.
void add_text_attribute(hid_t object, const char* name, const std::string& text,
                        const std::string& failure);

}  // namespace epocharray::dataflow::hdf5
