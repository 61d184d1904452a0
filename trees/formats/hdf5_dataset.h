// Reading rows from an HDF5 dataset.
#pragma once

#include "trees/formats/hdf5_library.h"

namespace epocharray::trees::hdf5 {

/// One dataset as a table: its first dimension counts the rows. Call it under `lock()`.
class Dataset {
 public:
  /// `name` is from the file's root. `path` is the file's own.
  Dataset(hid_t file, const std::string& path, const std::string& name);

  std::uint64_t rows() const { return shape_.empty() ? 0 : shape_[0]; }
  /// One without a name, or one for each member of a compound; none if it can't be read as rows.
  const Columns& columns() const { return columns_; }
  const std::vector<std::string>& left_out() const { return left_out_; }
  /// Its own, which a link may have led to, and those that it takes values from.
  const std::vector<std::string>& files() const { return files_; }

  void read(std::uint64_t first_row, std::span<std::byte> into) const;

 private:
  void describe_members(hid_t compound);

  std::string origin_;
  Handle dataset_;
  std::vector<std::string> files_;
  std::vector<hsize_t> shape_;
  Columns columns_;
  std::vector<std::string> left_out_;
  std::optional<Handle> memory_type_;
};

}  // namespace epocharray::trees::hdf5
