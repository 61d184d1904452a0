// The first lines of a text table, split in one way. All guesses about a file are made from these.
#pragma once

#include "dataflow/formats/csv_text.h"

namespace epocharray::dataflow::csv {

struct Top {
  struct Field {
    std::string text;
    bool is_quoted = false;
    bool is_number = false;  ///< Also with a decimal comma, unless commas separate the fields.

    bool is_text() const { return !is_number && !has_no_value(text); }
  };
  struct Line {
    std::vector<Field> fields;  ///< Empty if a quote is not closed.
    std::uint32_t number = 0;
    std::size_t end = 0;  ///< Where the next one begins.
  };

  Top(std::string_view text, Dialect dialect);

  std::size_t columns() const { return lines.empty() ? 0 : lines[0].fields.size(); }
  /// Whether all lines have equally many fields, and several.
  bool fits() const;
  /// Whether the first line holds names rather than values.
  bool starts_with_names() const;
  /// Whether only bare words such as NA make names of it, as in "foo,NA" above "bar,1".
  bool may_start_with_gaps() const;
  /// Whether the first line has more numbers, well or badly written, than names, as "1.5,?,3" has.
  bool may_start_with_values() const;
  /// Whether all but its first field are empty, although numbers stand below the last.
  bool may_start_with_title() const;
  /// The names in the last line of a block of comments, as numpy.savetxt writes its header. Other
  /// programs put the names first, and remarks below. So there are none if another line has a word
  /// for each column too.
  std::vector<std::string> names_in_comments() const;

  Dialect dialect;
  std::string comments;     ///< All that precedes the first of `lines`.
  std::vector<Line> lines;  ///< Without comments and blank lines.
};

}  // namespace epocharray::dataflow::csv
