// What comes before the rows of a text table: comments, names, and perhaps units.
#pragma once

#include "dataflow/formats/csv_text.h"

namespace epocharray::dataflow::csv {

inline constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
/// Begins a comment that names columns whose text would be changed if it were read as numbers, as
/// "007" would, or has a newline. It is written only where quotes can't mark them: see `is_word`.
inline constexpr std::string_view kTextColumns = "# epocharray reads as text: ";

struct Head {
  Dialect dialect;
  Columns columns;          ///< Without types.
  std::string comments;     ///< The lines before the names.
  Range data;               ///< The bytes of the file after the head.
  std::uint64_t lines = 0;  ///< How many lines the head has.
  /// The columns that are marked as text, by quotes or by kTextColumns.
  std::vector<std::string> text_columns;
  /// Whether its quoted fields may hold newlines: see Dialect.
  bool may_span_lines = false;
  bool has_unread_names = false;  ///< See TableHeader.
};

/// Whether the first line, after any comments, holds names rather than values.
bool starts_with_names(std::string_view text, const Dialect& dialect = {});

/// Whether this is a name that no program needs to quote. If it is quoted all the same, and so is
/// the value below it, while another such name is bare, then its column is text.
bool is_word(std::string_view name);

/// Knows ECSV by its first line. For other files, see `find_separator`.
Head read_head(const InputFile& file);

}  // namespace epocharray::dataflow::csv
