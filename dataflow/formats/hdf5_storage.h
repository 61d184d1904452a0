// Where the values of an HDF5 dataset lie: in its own file, in raw files, or in other datasets.
#pragma once

#include <set>

#include "dataflow/formats/hdf5_library.h"
#include "dataflow/tables/recent.h"

namespace epocharray::dataflow::hdf5 {

/// Whether a dataset's properties of creation have a fill value that its author chose.
bool has_own_fill_value(hid_t creation);

/// An open dataset. The library reads zeros in place of a virtual dataset's source that it can't
/// open, and beyond the end of a raw file. So this class checks raw files, and reads the sources
/// itself. Call it under `lock()`.
class Storage {
 public:
  /// Throws UsageError if a part of the dataset is missing or damaged. `origin` is for messages.
  /// `threads` is how many sources stay open, and `depth` how many virtual datasets led here.
  Storage(hid_t file, const std::string& name, std::string origin, int threads, int depth = 0);

  hid_t dataset() const { return *dataset_; }
  const std::vector<hsize_t>& shape() const { return shape_; }
  /// The file that holds the dataset, to which a link may have led, and all that hold its values.
  const std::set<std::string>& files() const { return files_; }
  /// Whether a pattern names its sources, so that it ends wherever they do.
  bool has_open_end() const { return has_open_end_; }
  /// The rows of a compressed chunk, or 0. Among several sources, the most.
  std::uint64_t compressed_chunk_rows() const { return compressed_chunk_rows_; }
  /// The memory that the library takes to inflate such a chunk.
  std::uint64_t inflate_bytes() const { return inflate_bytes_; }

  /// A refusal, if some of these values were never written, and have no fill value of the author's
  /// choice. The library would read them as zeros. Of a virtual dataset, all values count.
  std::optional<std::string> unwritten(hid_t in_file) const;

  /// As H5Dread. Throws UsageError, which begins with `failure`.
  void read(hid_t type, hid_t in_memory, hid_t in_file, void* into,
            const std::string& failure) const;

 private:
  /// A part of a virtual dataset, and the dataset that holds it.
  struct Source {
    std::string path, name;
    Handle here, there;
    Range rows;  ///< Which `here` lies within.
  };

  void measure_chunks(hid_t creation);
  void check_raw_files(hid_t creation);
  void add_mapping(hid_t creation, std::size_t index);
  void add_pattern(const std::string& file, const std::string& name, hid_t here, hid_t there);
  void add_source(const std::string& file, const std::string& name, Handle here, hid_t there);
  void check_has_no_gap(hid_t creation);
  std::optional<std::string> find_file(const std::string& name) const;
  std::shared_ptr<const Storage> open(const std::string& path, const std::string& name) const;

  std::string origin_;
  int depth_;
  Handle dataset_;
  std::string path_;
  std::vector<hsize_t> shape_;
  std::set<std::string> files_;
  std::uint64_t compressed_chunk_rows_ = 0, inflate_bytes_ = 0;
  bool is_virtual_ = false, has_gaps_ = false, has_open_end_ = false;
  std::vector<Source> sources_;
  std::optional<std::string> unwritten_;  // Of the first such source.
  std::unique_ptr<Recent<Storage>> open_sources_;
};

}  // namespace epocharray::dataflow::hdf5
