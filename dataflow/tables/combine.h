// Tables that are made of other tables.
#pragma once

#include "dataflow/tables/table.h"

namespace epocharray::dataflow {

/// Row numbers of a table that is cut into consecutive pieces, some of which may be empty.
class RowRanges {
 public:
  void add(std::uint64_t rows) { starts_.push_back(starts_.back() + rows); }
  std::uint64_t rows() const { return starts_.back(); }
  std::uint64_t rows_of(std::size_t piece) const { return starts_[piece + 1] - starts_[piece]; }

  using Read = std::function<void(std::size_t piece, std::uint64_t first_row_in_piece,
                                  std::span<std::byte> into)>;
  /// Splits a read of the whole table into reads of pieces.
  void read(std::uint64_t first_row, std::uint64_t row_bytes, std::span<std::byte> into,
            const Read& read_piece) const;

 private:
  std::vector<std::uint64_t> starts_{0};
};

/// Adds the units and null values of one more file to those of a table of several, which has the
/// same columns. Throws UsageError if their headers or their null values contradict each other.
void merge_annotations(const TableReader& file, TableReader& whole);

/// May return null for a file that adds no rows.
using OpenOne = std::function<std::shared_ptr<const TableReader>(const std::string& path)>;

/// The rows of all the files, which must have the same columns. Only a few are open at a time: one
/// for each of the `threads` that read.
std::shared_ptr<const TableReader> concatenate(int threads, std::vector<std::string> paths,
                                               OpenOne open);

/// Only those columns, in that order.
std::shared_ptr<const TableReader> select_columns(std::shared_ptr<const TableReader> table,
                                                  const std::vector<std::string>& names);

}  // namespace epocharray::dataflow
