// What a file format has to provide, and how to find a file's format.
#pragma once

#include "dataflow/tables/table.h"

namespace epocharray::dataflow {

class PartialFile;

/// "snap.hdf5:PartType1", taken apart. The rows of several files follow one another.
struct Location {
  std::vector<std::string> paths;
  std::string part;  ///< Which of a file's tables. Empty leaves the choice to the format.
  std::vector<std::string> key_columns;  ///< See open_file.
  bool keeps_empty_rows = false;         ///< See open_file.
  /// Whether phases check a snapshot's ids, and the checksums of Rice's tiles. A run that 0.3 or
  /// older began has no such phases to replay.
  bool checks_contents = true;
};

/// An output of at least this size has its data on a boundary of pages, if its format allows that.
/// It can then be written with direct I/O.
inline constexpr std::uint64_t kLargeFileBytes = 64 << 20;
inline constexpr std::uint64_t kPageBytes = 4096;

/// For a file that has whole rows, one after another, from `offset` on.
std::vector<Placement> places_in_rows(std::uint64_t offset, const Columns& columns);

/// In the order of `ls -v`, which puts part.10 after part.9.
void sort_by_numbers(std::vector<std::string>& paths);

/// Checks that several formats share.
void check_has_no_part(const Location& location);
/// Throws UsageError if the column has `fields`, which only .npy can hold.
void check_has_no_fields(const Column& column, const std::string& path);
void check_not_truncated(const std::string& origin, std::uint64_t data_bytes,
                         std::uint64_t row_bytes, std::uint64_t rows);

/// To add a format, write these functions and list them in format.cc. Their errors are
/// UsageErrors that name the file.
struct Format {
  std::vector<std::string_view> extensions;
  /// Collective.
  std::shared_ptr<const TableReader> (*open)(Job& job, const Location& location);
  /// Makes the file at its full size, and returns the place of each column. Null for a format that
  /// is only read.
  std::vector<Placement> (*create)(const std::string& path, std::uint64_t rows, const Columns&,
                                   const TableHeader&) = nullptr;
  /// Optional: turns rows into the file's representation, of the same size.
  void (*encode)(const Columns& columns, std::span<std::byte> rows) = nullptr;
  /// Only for a format whose rows vary in size, and so have no places. Collective. Fills the file
  /// that `create` made, durably.
  void (*write)(Job& job, const TableReader& table, const PartialFile& file) = nullptr;
  /// False for a format that has only annotation_comment to record units and null values in.
  bool has_keywords = false;
  /// Only for a format that holds several tables. Like `create`, but adds a table to a file that
  /// `create` has made.
  std::vector<Placement> (*add_table)(const std::string& path, const std::string& name,
                                      std::uint64_t rows, const Columns&,
                                      const TableHeader&) = nullptr;
};

/// By the path's extension. Null if that is unknown.
const Format* find_format(std::string_view path);
enum class Use { input, output };
/// Like `find_format`, but throws a UsageError that lists the extensions which are possible for
/// `use`.
const Format& format_of(const std::string& path, Use use = Use::output);

}  // namespace epocharray::dataflow
