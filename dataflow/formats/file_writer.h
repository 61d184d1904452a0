// Writing rows into the places that a format has made for them.
#pragma once

#include "dataflow/formats/partial_file.h"
#include "dataflow/tables/file.h"

namespace epocharray::dataflow {

/// One thread's access to an output file.
class FileWriter {
 public:
  /// The alignment that direct I/O needs, in bytes. A multiple of this many rows is aligned too,
  /// whatever the size of a row.
  static constexpr std::uint64_t kAlignment = 4096;
  /// Enough rows for a few megabytes. It is a multiple of kAlignment, unless the rows are too large
  /// for that.
  static std::uint64_t rows_per_write(std::uint64_t row_bytes);

  /// With `is_direct`, aligned writes bypass the page cache, if the file system allows that. Writes
  /// through the page cache hold the file's lock, so many threads are no faster than one, and the
  /// disk idles until the kernel starts to write them back. The places of `columns` start at
  /// `first_place` among those of the file. All that is written is added to `written`.
  FileWriter(const PartialFile& partial, FileChecksum& written, const Columns& columns,
             bool is_direct, std::size_t first_place = 0);

  /// `rows` are in the file's representation already.
  void write(std::uint64_t first_row, std::span<const std::byte> rows);
  /// The rows count as written only once this has returned.
  void close();

 private:
  std::span<std::byte> aligned_room(std::uint64_t bytes);
  void write_at(std::uint64_t offset, std::span<const std::byte> aligned_bytes) const;

  std::span<const Placement> places_;
  FileChecksum& written_;
  const Columns& columns_;
  std::optional<File> buffered_;
  std::unique_ptr<File> direct_;
  std::vector<std::byte> room_;
};

}  // namespace epocharray::dataflow
