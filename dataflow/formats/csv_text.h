// Lines, fields and values of CSV text.
#pragma once

#include <optional>

#include "dataflow/tables/input_file.h"
#include "dataflow/tables/table.h"

namespace epocharray::dataflow::csv {

inline constexpr std::uint64_t kMaxLineBytes = 16 << 20;

/// The bytes `range` of a file whose lines end in `line_end`, with a newline in place of each such.
std::string read_text(const InputFile& file, Range range, char line_end);
/// The whole lines that begin within those bytes.
std::string read_lines(const InputFile& file, Range range, char line_end);

struct Dialect {
  /// A run of spaces counts as one.
  char separator = ',';
  /// For each field of a line, the length of its list, or 0. It may be empty if all are 0. ECSV
  /// writes a vector as "[1,2,3]", or as nothing if it is missing. Either counts as three fields.
  std::vector<std::uint32_t> list_lengths;
  /// 0 until it is known. In a TSV file, a line of tabs with this many fields is a row.
  std::size_t fields_in_row = 0;
  /// Whether a quoted field may hold a newline. It is off unless the file marks its text as our
  /// outputs do, since two stray quotes would otherwise swallow the rows between them
  /// (journal/bugs/exported-csv-with-a-newline-is-not-read-back.md).
  bool quotes_span_lines = false;
  /// Whether a tab separates fields too, where a space does. In ECSV it is part of a field.
  bool tab_is_space = false;
};

/// Goes through lines, and passes over those that are blank or comments.
class Lines {
 public:
  /// Rewrites quoted fields in `text`, in place. `text` and `dialect` must outlive this object.
  Lines(std::span<char> text, const Dialect& dialect) : rest_(text), dialect_(&dialect) {}

  bool next();
  /// Without quotes, and without blanks around them. Empty if a quote is not closed properly.
  const std::vector<std::string_view>& fields() const { return fields_; }
  /// How many lines have been read, of all kinds.
  std::uint32_t count() const { return count_; }
  /// The number of the first comment so far that may as well be a row whose first field begins with
  /// '#', or 0.
  std::uint32_t doubtful_comment() const { return doubtful_comment_; }
  /// Whether the line has separators alone, as a spreadsheet's empty row has.
  bool has_only_separators() const { return has_only_separators_; }
  const char* start() const { return start_; }
  std::size_t bytes_left() const { return rest_.size(); }

 private:
  bool is_empty(std::string_view line) const;
  void note_comment(char* at, char* end);
  void split(char* at, char* end, bool may_span_lines);
  /// Takes the text up to the next newline from `at` on, and returns where that is.
  char* take_line(char* at);
  void add_field(std::size_t index, std::string_view field);

  std::span<char> rest_;
  const Dialect* dialect_;
  std::vector<std::string_view> fields_;
  std::uint32_t count_ = 0, doubtful_comment_ = 0;
  const char* start_ = nullptr;
  bool has_only_separators_ = false;
};

/// What has been seen in a column. Two Evidences are combined by taking the maximum of each member.
struct Evidence {
  std::int64_t width = 1;
  std::int64_t has_text = 0;
  std::int64_t has_number = 0;
  std::int64_t has_real = 0;
  std::int64_t has_gap = 0;  ///< A missing value.
  std::int64_t has_negative = 0;
  std::int64_t integer_bits = 0;
  std::int64_t has_inexact_integer = 0;  ///< One that a double would change.

  void add(std::string_view field);
  /// The first of int64, uint64, float64 and text that loses no digit of an integer.
  std::string type() const;
};

/// What a field tells of its column's decimal mark. The greatest over the column counts.
enum Commas : std::int64_t {
  kNoComma,        ///< "12", or no value.
  kDoubtfulComma,  ///< "1,234", whose comma may set off thousands.
  kDecimalComma,   ///< "1,5".
  kPointOrText,    ///< "1.5" or "Vega".
};
Commas commas_in(std::string_view field);
std::string with_decimal_point(std::string_view field);

/// Any byte beyond ASCII counts as one.
bool is_letter(char c);
std::string_view without_sign(std::string_view field);
bool is_missing(std::string_view field);
/// As R, astropy and databases write one. Unlike an empty field, it may also be a column's name.
bool is_word_for_missing(std::string_view field);
/// Whether the field is NaN in a column of numbers: either of the two above.
bool has_no_value(std::string_view field);
/// Such as "Total" or "Mean:".
bool is_label_of_totals(std::string_view field);
bool is_number(std::string_view field);
/// Whether the field is a number in its shortest form, which reading it as a number does not
/// change.
bool is_plain_number(std::string_view field);
/// Stores the field in `value`, which must be zeros. `kind` is the letter of the type that Evidence
/// chose. Returns false if the field does not fit it.
bool parse(std::string_view field, char kind, std::span<std::byte> value);

}  // namespace epocharray::dataflow::csv
