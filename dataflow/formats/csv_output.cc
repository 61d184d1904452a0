#include <fcntl.h>
#include <fmt/compile.h>
#include <fmt/format.h>

#include <cstring>
#include <numeric>

#include "dataflow/formats/csv.h"
#include "dataflow/formats/csv_head.h"
#include "dataflow/formats/partial_file.h"
#include "dataflow/tables/annotations.h"
#include "dataflow/tables/file.h"
#include "dataflow/tables/numbers.h"

namespace epocharray::dataflow {
namespace {

constexpr std::uint64_t kMinChunkBytes = 512 << 10;
/// The lengths of all chunks must fit in one sync's results.
constexpr std::uint64_t kMaxChunks = 1 << 16;
/// The reader must find the first row in the head of the file, to see its quotes.
constexpr std::uint64_t kMaxMarkedNamesBytes = 64 << 10;

/// Returns the end of the digits, which take less than kMostDigits.
using PrintNumber = char* (*)(const std::byte* element, char* digits);
constexpr std::size_t kMostDigits = 32;

/// Prints enough digits to read the same number back. A whole float gets ".0", so that it is not
/// read back as an integer.
template <class Type>
char* print_number(const std::byte* element, char* digits) {
  const auto number = Type::load(element);
  char* const end = fmt::format_to(digits, FMT_COMPILE("{}"), number);
  if constexpr (std::is_floating_point_v<decltype(number)>) {
    const auto marks_float = [](char c) { return c == '.' || c == 'e' || c == 'n'; };
    if (std::none_of(digits, end, marks_float)) return std::copy_n(".0", 2, end);
  }
  return end;
}

void print_quoted(std::string_view field, std::string& text) {
  text += '"';
  for (const char c : field) text.append(c == '"' ? 2 : 1, c);
  text += '"';
}

void print_field(std::string_view field, std::string& text) {
  if (field.empty() || field.find_first_of(",\"\n\r\t #") != std::string_view::npos)
    return print_quoted(field, text);
  text += field;
}

std::string_view text_in(std::span<const std::byte> element) {
  const std::string_view padded(reinterpret_cast<const char*>(element.data()), element.size());
  return padded.substr(0, padded.find_last_not_of('\0') + 1);
}

/// One column of the file: a column of the table, or one element of it.
struct Field {
  std::string name;
  std::uint64_t offset;
  std::uint64_t bytes;
  PrintNumber print_number;  ///< Null for text.
  const Column* column;
  /// The digits of a null value that no comment records. Such a field is left empty.
  std::string null;
  /// Whether its name and all of its values are quoted, to mark it as text.
  bool is_marked = false;
};

PrintNumber printer_for(const Column& column, const std::string& path) {
  check_has_no_fields(column, path);
  if (column.type[1] == 'S') return nullptr;
  const PrintNumber print =
      for_number_type(column.type == "|b1" ? "|u1" : column.type,
                      []<class Type>(Type) -> PrintNumber { return print_number<Type>; });
  if (print != nullptr) return print;
  throw UsageError(fmt::format("{}: the {} of column '{}' can't be written as CSV", path,
                               column.type, column.name));
}

std::string digits_of_null(const Column& column) {
  if (!column.null) return "";
  return column.type[1] == 'u' ? std::to_string(std::uint64_t(*column.null))
                               : std::to_string(*column.null);
}

std::vector<Field> fields_of(const Columns& columns, const TableHeader& header,
                             const std::string& path) {
  const bool has_comment = !annotation_comment(header, columns, /*has_empty_fields=*/true).empty();
  std::vector<Field> fields;
  for (std::uint64_t end = 0; const Column& column : columns) {
    const std::uint64_t start = std::exchange(end, end + column.bytes());
    if (column.is_padding() && columns.size() > 1) continue;
    const std::uint64_t bytes = column.element_bytes();
    for (std::uint64_t index = 0; start + index * bytes < end; ++index) {
      const std::string name = column.name.empty()    ? fmt::format("col{}", fields.size() + 1)
                               : column.shape.empty() ? column.name
                                                      : fmt::format("{}_{}", column.name, index);
      fields.push_back({name, start + index * bytes, bytes, printer_for(column, path), &column,
                        has_comment ? "" : digits_of_null(column)});
    }
  }
  return fields;
}

/// The comment with the annotations, as a whole line, or an empty string.
std::string comment_for(const TableHeader& header, const std::vector<Field>& fields) {
  Columns columns;
  for (const Field& field : fields) columns.emplace_back(*field.column).name = field.name;
  const std::string comment = annotation_comment(header, columns, /*has_empty_fields=*/true);
  return comment.empty() ? "" : comment + '\n';
}

/// Names that would be taken for a row, as `name,2019` would, are all quoted. Throws UsageError if
/// that does not help.
std::string line_of_names(const std::vector<Field>& fields, std::uint64_t rows,
                          const std::string& path) {
  for (const auto print : {print_field, print_quoted}) {
    std::string line, row;
    for (const Field& field : fields) {
      (field.is_marked ? print_quoted : print)(field.name, line);
      line += ',';
      row += field.column->type[1] == 'S' ? "a," : field.null.empty() ? "1," : "\"\",";
    }
    line.back() = row.back() = '\n';
    const char* rivals_of_comma = fields.size() == 1 ? "; \t" : ";";
    if (!line.starts_with('"') && line.find_first_of(rivals_of_comma) != std::string::npos)
      continue;
    const csv::Top top(rows > 0 ? line + row : line, {});
    if (top.starts_with_names() && !top.may_start_with_values())
      return csv::separator_in_hint(line) ? '\n' + line : line;  // Only a first line is a hint.
  }
  throw UsageError(path +
                   ": the names of the columns would be read back as a row, since some look like "
                   "values. Write .npy, .h5 or .fits instead");
}

/// Finds the columns of text that would not be read back as they are, unless they are marked.
class Readings {
 public:
  explicit Readings(std::size_t fields) : kinds_(fields), integers_(fields), reals_(fields) {}
  /// Of all that `contribute` was called for.
  Readings(std::size_t fields, const Results& results)
      : kinds_(results.integers("readings")),
        integers_(results.integers("integers")),
        reals_(results.integers("reals")) {
    for (auto* each : {&kinds_, &integers_, &reals_}) each->resize(fields);
  }

  void add(std::size_t field, std::string_view text) {
    const auto raise = [&](std::vector<std::int64_t>& all, std::int64_t to) {
      all[field] = std::max(all[field], to);
    };
    if (text.empty()) return raise(reals_, kEmpty);
    if (text.find('\n') != std::string_view::npos || csv::is_label_of_totals(text))
      return raise(kinds_, kMisleadingText);
    if (!csv::is_plain_number(text))
      return raise(kinds_, csv::is_number(text) || csv::has_no_value(text) ? kOtherNumbers : kText);
    csv::Evidence number;
    number.add(text);
    if (number.has_real != 0) return raise(reals_, kReal);
    raise(integers_, number.has_inexact_integer != 0 ? kLong : kShort);
  }

  void contribute(Phase& phase) const {
    const auto reduce = [&](const char* name, const std::vector<std::int64_t>& values) {
      if (std::ranges::max(values) > 0) phase.reduce(name, Reduce::max, values);
    };
    reduce("readings", kinds_);
    reduce("integers", integers_);
    reduce("reals", reals_);
  }

  /// Among reals, "12" would become 12.0, and "" NaN. But a long integer keeps those as text.
  bool needs_mark(std::size_t field) const {
    if (kinds_[field] != kPlainNumbers) return kinds_[field] != kText;
    return integers_[field] != kLong &&
           (reals_[field] == kEmpty || (reals_[field] == kReal && integers_[field] == kShort));
  }

 private:
  // In each of these, the greatest over a column's values counts.
  enum Kind { kPlainNumbers, kOtherNumbers, kText, kMisleadingText };
  enum Integer { kShort = 1, kLong };
  enum Real { kReal = 1, kEmpty };

  std::vector<std::int64_t> kinds_, integers_, reals_;
};

/// Marks the text that needs it, where the line of `names` allows that.
/// Returns whether it marked any.
bool mark_text(std::vector<Field>& fields, const Readings& readings, const std::string& names) {
  bool has_bare_name = false, has_marked = false;
  for (std::size_t i = 0; i < fields.size(); ++i)
    has_bare_name |= !readings.needs_mark(i) && csv::is_word(fields[i].name);
  const bool may_be_all_quoted = names.starts_with('"') && names.ends_with("\"\n");
  if (!has_bare_name || may_be_all_quoted || names.size() > kMaxMarkedNamesBytes) return false;
  for (std::size_t i = 0; i < fields.size(); ++i) {
    if (!readings.needs_mark(i) || !csv::is_word(fields[i].name)) continue;
    fields[i].is_marked = has_marked = true;
  }
  return has_marked;
}

/// Names the text that quotes could not mark. A whole line, or an empty string.
std::string comment_on_text(const std::vector<Field>& fields, const Readings& readings) {
  std::string line;
  for (std::size_t i = 0; i < fields.size(); ++i) {
    if (!readings.needs_mark(i) || fields[i].is_marked) continue;
    line += line.empty() ? csv::kTextColumns : ",";
    print_field(fields[i].name, line);
  }
  return line.empty() ? "" : line + '\n';
}

/// The first row comes with the `head`. Adds the text to `readings`, unless that is null.
std::string text_of(const TableReader& table, const std::vector<Field>& fields,
                    const std::string& head, Range range, Readings* readings) {
  std::string text = range.begin == 0 ? head : "";
  const std::uint64_t bytes = row_bytes(table.columns);
  std::vector<std::byte> rows(range.size() * bytes);
  if (!rows.empty()) table.read_all(range.begin, rows);
  // Appending a short number to a string costs as much as printing it, so numbers are collected.
  std::vector<char> numbers(fields.size() * kMostDigits);
  for (std::uint64_t row = 0; row < rows.size(); row += bytes) {
    char* end = numbers.data();
    for (const Field& field : fields) {
      const std::byte* element = &rows[row + field.offset];
      if (field.print_number != nullptr) {
        char* const start = std::exchange(end, field.print_number(element, end));
        if (std::string_view(start, end) == field.null) end = std::fill_n(start, 2, '"');
      } else {
        text.append(numbers.data(), std::exchange(end, numbers.data()));
        const std::string_view value = text_in({element, field.bytes});
        if (!field.is_marked && readings != nullptr) readings->add(&field - fields.data(), value);
        (field.is_marked ? print_quoted : print_field)(value, text);
      }
      *end++ = &field == &fields.back() ? '\n' : ',';
    }
    text.append(numbers.data(), end);
  }
  return text;
}

}  // namespace

std::vector<Placement> create_csv(const std::string& path, std::uint64_t rows,
                                  const Columns& columns, const TableHeader& header) {
  line_of_names(fields_of(columns, header, path), rows, path);
  const File empty(path, O_WRONLY | O_CREAT | O_TRUNC);
  return {};
}

void write_csv(Job& job, const TableReader& table, const PartialFile& partial) {
  std::vector<Field> fields = fields_of(table.columns, table.header, partial.path());
  const std::string annotations = comment_for(table.header, fields);
  std::string names = line_of_names(fields, table.rows, partial.path());
  const std::uint64_t step =
      std::max(kMinChunkBytes / row_bytes(table.columns), table.rows / kMaxChunks) + 1;
  const std::uint64_t chunks = table.rows / step + 1;
  const auto text_of_chunk = [&](std::uint64_t chunk, Readings* readings = nullptr) {
    return text_of(table, fields, chunk == 0 ? annotations + names : "",
                   {chunk * step, std::min((chunk + 1) * step, table.rows)}, readings);
  };

  const auto measure = [&](Phase& phase) {
    phase.for_each(chunks, [&](std::uint64_t chunk) {
      Readings readings(fields.size());
      phase.gather<std::uint64_t>("bytes", chunk, text_of_chunk(chunk, &readings).size());
      readings.contribute(phase);
    });
  };
  Results measured = job.phase("measure the output", measure);
  const Readings readings(fields.size(), measured);
  if (mark_text(fields, readings, names)) {
    names = line_of_names(fields, table.rows, partial.path());
    measured = job.phase("measure the output with its quotes", measure);
  }
  const std::vector<std::uint64_t> sizes = measured.gathered<std::uint64_t>("bytes");
  std::vector<std::uint64_t> offsets = sizes;
  const std::string comment = comment_on_text(fields, readings);
  offsets.at(0) += comment.size();
  std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), std::uint64_t{0});

  const auto write = [&](Phase&, std::uint64_t chunk, FileChecksum& written) {
    std::string text = text_of_chunk(chunk);
    // An older version may have measured it. Any other size would damage the rows beside it.
    if (text.size() != sizes[chunk]) refuse_other_columns(partial.path());
    if (chunk == 0) text.insert(0, comment);
    written.add(offsets[chunk], std::as_bytes(std::span(text)));
    if (partial.wants_only_checksum()) return;
    File file(partial.path(), O_WRONLY);
    file.share_among_hosts();
    file.write(offsets[chunk], std::as_bytes(std::span(text)));
    file.close();
  };
  partial.fill("write the output", Schedule::even(chunks, 1, 1), write);
}

}  // namespace epocharray::dataflow
