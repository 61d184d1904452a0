// What every file format is reduced to: rows of fixed size, made of named columns.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "epocharray/job.hpp"

namespace epocharray::trees {

struct Column {
  std::string name;                  ///< Empty in a plain array, and for padding.
  std::string type;                  ///< Of one element, as NumPy spells it: "<f8".
  std::vector<std::uint64_t> shape;  ///< Of one row's value; empty for a scalar.

  std::uint64_t element_bytes() const;
  std::uint64_t bytes() const;
  bool is_padding() const { return name.empty() && type[1] == 'V'; }
  friend bool operator==(const Column&, const Column&) = default;
};

/// A row holds its columns in order, with nothing between them.
using Columns = std::vector<Column>;
std::uint64_t row_bytes(const Columns& columns);
/// Copies consecutive values of `value_bytes` each to their place, `offset`, in each of `rows`.
void interleave(std::span<const std::byte> values, std::uint64_t value_bytes, std::uint64_t offset,
                std::span<std::byte> rows);

/// Random access to the rows of a file or an array. Thread-safe.
class TableReader {
 public:
  /// One flag for each column.
  using Wanted = std::vector<bool>;

  virtual ~TableReader() = default;

  /// Throws UsageError if the rows can't be read. Columns that are not wanted may be left unfilled.
  virtual void read(const Wanted& wanted, std::uint64_t first_row,
                    std::span<std::byte> into) const = 0;
  void read_all(std::uint64_t first_row, std::span<std::byte> into) const {
    read(Wanted(columns.size(), true), first_row, into);
  }

  /// The same for single rows, in ascending order.
  virtual void pick(const Wanted& wanted, std::span<const std::uint64_t> picked,
                    std::span<std::byte> into) const {
    const std::uint64_t bytes = row_bytes(columns);
    for (std::size_t i = 0; i < picked.size(); ++i) {
      read(wanted, picked[i], into.subspan(i * bytes, bytes));
    }
  }

  /// Throws UsageError if its files have changed since the run first opened them. Every worker
  /// calls it after its last read of a phase, so that no commit holds rows of another version.
  virtual void check_unchanged() const {}

  std::string origin;  ///< For messages.
  std::uint64_t rows = 0;
  Columns columns;
  /// What the file has that fits in no row of fixed size, such as lists of varying length.
  std::vector<std::string> left_out;
  /// For a column whose type was inferred to be text: where its first value is that is no number.
  std::map<std::string, std::string> first_text;
  /// Where the rows lie, for a format in which one file can point to others.
  std::set<std::string> files;
};

/// "snap.hdf5:PartType1", taken apart. The rows of several files follow one another.
struct Location {
  std::vector<std::string> paths;
  std::string part;  ///< Which of a file's tables. Empty leaves the choice to the format.
};

/// Where a column lies in an output file: row r's value is at `offset + r * stride`. A format
/// writes only its own structure, and then all workers fill in the values side by side.
struct Placement {
  std::uint64_t offset = 0;
  std::uint64_t stride = 0;  ///< 0 for a column that is not stored.
};

/// For a file that has whole rows, one after another, from `offset` on.
std::vector<Placement> places_in_rows(std::uint64_t offset, const Columns& columns);

/// Checks that several formats share.
void check_has_no_part(const Location& location);
void check_not_truncated(const std::string& origin, std::uint64_t data_bytes,
                         std::uint64_t row_bytes, std::uint64_t rows);

/// To add a format, write these functions and list them in formats.cc. Their errors are
/// UsageErrors that name the file.
struct Format {
  std::vector<std::string_view> extensions;
  /// Collective.
  std::shared_ptr<const TableReader> (*open)(Job& job, const Location& location);
  /// Makes the file at its full size, and returns the place of each column.
  std::vector<Placement> (*create)(const std::string& path, std::uint64_t rows, const Columns&);
  /// Optional: turns rows into the file's representation, of the same size.
  void (*encode)(const Columns& columns, std::span<std::byte> rows) = nullptr;
  /// Only for a format whose rows vary in size, and so have no places. Collective. Fills the file
  /// that `create` made, durably.
  void (*write)(Job& job, const TableReader& table, const std::string& path) = nullptr;
};

/// By the path's extension. Null if that is unknown.
const Format* find_format(std::string_view path);
/// Throws UsageError instead, which lists the extensions that would do.
const Format& format_of(const std::string& path);

/// Collective. Opens "PATH" or "PATH:PART". Wildcards in the path make one table of many files.
/// Throws UsageError if the run that this one continues saw the files otherwise.
std::shared_ptr<const TableReader> open_file(Job& job, const std::string& path_and_part);

}  // namespace epocharray::trees
