// Reading rows from an HDF5 dataset.
#pragma once

#include "dataflow/formats/hdf5_storage.h"
#include "dataflow/formats/hdf5_windows.h"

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
  bool has_open_end() const { return storage_.has_open_end(); }
  const std::set<std::string>& files() const { return storage_.files(); }
  /// Why `read` will refuse, if that is known.
  const std::optional<std::string>& refusal() const { return refusal_; }

  /// Adds what a read of this dataset needs. It needs no lock.
  void add_need(Windows::Need& need) const;
  void read(std::uint64_t first_row, std::span<std::byte> into,
            const Windows::Grant& windows = {}) const;

 private:
  void describe_members(hid_t compound);
  void take_netcdf_attributes(hid_t file, Column& column);
  void read_from_file(std::uint64_t first_row, std::span<std::byte> into) const;

  std::string origin_;
  Storage storage_;
  Columns columns_;
  std::vector<std::string> left_out_;
  std::optional<Handle> memory_type_;
  std::optional<std::string> refusal_;
  std::vector<std::byte> missing_float_;  // The bytes of the value that is read as NaN, if any.
  std::uint64_t chunk_rows_ = 0;          // Of chunks that go through windows.
};

}  // namespace epocharray::dataflow::hdf5
