// What comes before the rows of a text table: comments, names, and perhaps units and types.
#pragma once

#include "dataflow/formats/astropy.h"
#include "dataflow/formats/csv_top.h"

namespace epocharray::dataflow::csv {

inline constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
/// Begins a comment that names columns whose text would be changed if it were read as numbers, as
/// "007" would, or has a newline. It is written only where quotes can't mark them: see `is_word`.
inline constexpr std::string_view kTextColumns = "# epocharray reads as text: ";

/// What a file says that a column holds. Where files differ, the greatest counts.
enum class Declared : std::uint8_t { nothing, truth, integer, real, text };

/// Where a file's rows are.
struct Body {
  Range bytes;
  std::uint64_t lines_before = 0;
  char line_end = '\n';
  bool may_span_lines = false;  ///< Whether its quoted fields may hold newlines: see Dialect.
};

struct Head {
  Dialect dialect;
  Columns columns;                 ///< Without types. None if the file has only comments.
  std::vector<Declared> declared;  ///< For each column.
  std::string comments;            ///< The lines before the names.
  std::optional<AstropyDescription> ecsv;
  Body body;
  bool has_rows = false;
  bool has_unread_names = false;        ///< See TableHeader.
  std::string place_of_doubtful_names;  ///< See TableReader.
};

/// Whether this is a name that no program needs to quote. If it is quoted all the same, and so is
/// the value below it, while another such name is bare, then its column is text.
bool is_word(std::string_view name);

/// `text` is the first lines of a file of `size` bytes. A file that does not declare its separator
/// has that of `known`, if that is given: otherwise see `find_separator`. Throws UsageError.
Head parse_head(const std::string& path, std::string_view text, std::uint64_t size,
                const Dialect* known = nullptr);
Head read_head(const InputFile& file, const Dialect* known = nullptr);

/// A first line "sep=;" tells a spreadsheet the separator.
std::optional<char> separator_in_hint(std::string_view text);

}  // namespace epocharray::dataflow::csv
