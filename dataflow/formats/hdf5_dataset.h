// Reading rows from an HDF5 dataset.
#pragma once

#include "dataflow/formats/hdf5_storage.h"

namespace epocharray::dataflow::hdf5 {

/// One dataset as a table: its first dimension counts the rows. Call it under `lock()`.
class Dataset {
 public:
  /// `path` is the file's path, and `name` the dataset's path from the file's root. `threads` is
  /// how many threads will read the dataset, one at a time.
  Dataset(hid_t file, const std::string& path, const std::string& name, int threads = 1);

  std::uint64_t rows() const { return storage_.shape().empty() ? 0 : storage_.shape()[0]; }
  /// One nameless column, or a column for each member of a compound type. Empty if the dataset
  /// can't be read as rows.
  const Columns& columns() const { return columns_; }
  const std::vector<std::string>& left_out() const { return left_out_; }
  const std::set<std::string>& files() const { return storage_.files(); }

  void read(std::uint64_t first_row, std::span<std::byte> into) const;

 private:
  void describe_members(hid_t compound);
  void plan_windows(int threads);
  void read_from_file(std::uint64_t first_row, std::span<std::byte> into) const;

  std::string origin_;
  Storage storage_;
  Columns columns_;
  std::vector<std::string> left_out_;
  std::optional<Handle> memory_type_;
  /// Large compressed chunks are inflated once and kept, as a window of rows for each thread. The
  /// library's own cache would do for one file, but a virtual dataset has a separate cache for each
  /// source.
  std::uint64_t window_rows_ = 0;
  std::unique_ptr<Recent<std::vector<std::byte>>> windows_;
};

}  // namespace epocharray::dataflow::hdf5
