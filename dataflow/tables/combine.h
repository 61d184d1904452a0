// Tables that are made of other tables.
#pragma once

#include "dataflow/tables/table.h"

namespace epocharray::dataflow {

/// Maps the row numbers of a table to its consecutive ranges, such as files or chunks, some of
/// which may be empty.
class RowRanges {
 public:
  void add(std::uint64_t rows) { starts_.push_back(starts_.back() + rows); }
  std::uint64_t rows() const { return starts_.back(); }
  std::uint64_t rows_of(std::size_t range) const { return starts_[range + 1] - starts_[range]; }

  using Read = std::function<void(std::size_t range, std::uint64_t first_row_in_range,
                                  std::span<std::byte> into)>;
  /// Splits a read of the whole table into reads of single ranges.
  void read(std::uint64_t first_row, std::uint64_t row_bytes, std::span<std::byte> into,
            const Read& read_range) const;

 private:
  std::vector<std::uint64_t> starts_{0};
};

/// Adds what the header of one more part says. Throws UsageError if the two contradict each other.
void merge_header(const std::string& origin, TableHeader header, TableReader& whole);
/// For an integer of a part that was copied to a `joined` column with another null: gives a missing
/// one that null, or NaN in a float64. Returns false if a true value is the same as that null.
bool join_null(const Column& own, const std::byte* from, const Column& joined, std::byte* to);

/// Adds the units and null values of one more file to `whole`, which is a table of several files
/// with the same columns. Throws UsageError if their headers contradict each other, or if their
/// null values differ.
void merge_annotations(const TableReader& file, TableReader& whole);

/// May return null for a file that adds no rows.
using OpenOne = std::function<std::shared_ptr<const TableReader>(const std::string& path)>;

/// Is shown each file that adds columns or rows, once and in order, while they are joined.
using SeeOne = std::function<void(const std::string& path, const TableReader& file)>;

/// The rows of all the files, which must have the same columns, but for the widths of text.
/// Only a few files are open at a time: one for each of the `threads` that read.
std::shared_ptr<const TableReader> concatenate(int threads, std::vector<std::string> paths,
                                               OpenOne open, const SeeOne& see = nullptr);

/// Only those columns, in that order, and then their masks.
std::shared_ptr<const TableReader> select_columns(std::shared_ptr<const TableReader> table,
                                                  const std::vector<std::string>& names);

}  // namespace epocharray::dataflow
