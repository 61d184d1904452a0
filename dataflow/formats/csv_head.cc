#include "dataflow/formats/csv_head.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <charconv>
#include <cmath>

#include "dataflow/formats/csv_separator.h"
#include "dataflow/tables/annotations.h"
#include "dataflow/tables/encoding.h"
#include "dataflow/tables/units.h"

namespace epocharray::dataflow::csv {
namespace {

using Field = Top::Field;
using Line = Top::Line;

/// Room for a long preamble of comments.
constexpr std::uint64_t kHeadBytes = 1 << 20;
constexpr std::uint32_t kMaxListLength = 1 << 12;
constexpr std::size_t kFewRows = 10;
/// Above this, every float64 is whole.
constexpr double kMostWholeNumber = 0x1p52;

/// Whether these are the numbers 0, 1, 2, ... that pandas writes above a plain array, perhaps after
/// the empty name of its index.
bool are_column_numbers(std::span<const Field> fields) {
  if (fields[0].text.empty()) fields = fields.subspan(1);
  for (std::size_t i = 0; i < fields.size(); ++i) {
    if (fields[i].text != std::to_string(i)) return false;
  }
  return !fields.empty();
}

/// NaN for a field that is no number.
double value_of(const Field& field) {
  double value = 0;
  return absl::SimpleAtod(absl::StrReplaceAll(field.text, {{",", "."}}), &value) ? value : NAN;
}

/// The first column, if it has another whole number in each row, as an index has. Otherwise
/// nothing.
std::vector<double> leading_numbers(std::span<const Line> rows) {
  std::vector<double> numbers;
  for (const Line& row : rows) {
    const double number =
        row.fields.size() == rows[0].fields.size() ? value_of(row.fields[0]) : NAN;
    if (!(number >= 0 && number < kMostWholeNumber) || number != std::floor(number) ||
        std::ranges::count(numbers, number) > 0)
      return {};
    numbers.push_back(number);
  }
  return numbers;
}

/// Whether the first of two or three columns may only number the rows, as R and pandas do by
/// default. It alone is quoted; or it has another whole number in each row, and those count up from
/// 0 or 1, or ascend over many rows, or stand beside fractions.
bool may_begin_with_row_numbers(std::span<const Line> rows) {
  const std::vector<Field>& first = rows[0].fields;
  if (first.size() < 2 || first.size() > 3 || !first[0].is_number) return false;
  if (first[0].is_quoted && !first[1].is_quoted) return true;
  const std::vector<double> numbers = leading_numbers(rows);
  const auto differs_only_in_x = [&](const Line& row) {
    return std::ranges::equal(std::span(row.fields).subspan(1), std::span(first).subspan(1), {},
                              &Field::text, &Field::text);
  };
  // Without their first column, the points of a line or of a lattice's edge would all coincide.
  if (numbers.empty() || (rows.size() > 1 && std::ranges::all_of(rows, differs_only_in_x)))
    return false;
  const bool are_many = rows.size() > kFewRows;
  const bool counts_up = rows.size() > 2 && numbers[0] <= 1 &&
                         numbers.back() - numbers[0] < static_cast<double>(rows.size());
  if (std::ranges::is_sorted(numbers) && (counts_up || are_many)) return true;

  const auto has_point = [](const Field& field) {
    return field.is_number && field.text.find_first_of(".,eE") != std::string::npos;
  };
  const bool has_bare_numbers =
      std::ranges::none_of(rows, [&](const Line& row) { return has_point(row.fields[0]); });
  const auto fractions_in = [&](std::size_t column) -> std::size_t {
    return std::ranges::count_if(rows, [&](const Line& row) {
      const Field& field = row.fields[column];
      return has_point(field) && (has_bare_numbers || std::fmod(value_of(field), 1) != 0);
    });
  };
  // A few points that were typed by hand may well have a whole x, and a fraction here and there.
  const auto [fewest, most] = std::minmax({fractions_in(1), fractions_in(first.size() - 1)});
  return are_many ? most > 0 : 2 * fewest > rows.size() || (most == rows.size() && most > 2);
}

/// How many lines that are not ours have letters, and so may say what the columns are.
std::int64_t count_remarks(const std::string& comments) {
  const std::vector<std::string> lines = absl::StrSplit(comments, '\n');
  return std::ranges::count_if(lines, [&](const std::string& line) {
    return !line.starts_with(kAnnotationComment) && !line.starts_with(kTextColumns) &&
           std::ranges::any_of(line, is_letter);
  });
}

std::optional<AstropyDescription> description_of_ecsv(const std::string& path,
                                                      const std::string& comments) {
  const std::vector<std::string> lines = absl::StrSplit(comments, '\n', absl::SkipWhitespace());
  std::string yaml;
  for (std::string_view line : lines) {
    line.remove_prefix(line.find('#') + 1);
    if (line.starts_with(' ')) line.remove_prefix(1);
    if (!yaml.empty() || line.starts_with("%ECSV")) yaml.append(line) += '\n';
  }
  return yaml.empty() ? std::nullopt : std::optional(AstropyDescription(yaml, path));
}

/// Takes the first line off `text`.
void skip_line(std::string_view& text, Body& body) {
  const std::size_t length = std::min(text.find('\n'), text.size() - 1) + 1;
  text.remove_prefix(length);
  body.bytes.begin += length;
  ++body.lines_before;
}

/// A spreadsheet saves the empty rows above a table as separators alone.
void skip_empty_rows_above_names(std::string_view& text, const Dialect& dialect, Body& body) {
  const std::string empty{dialect.separator, ' ', '\r', '\n'};
  const std::size_t end = text.rfind('\n', text.find_first_not_of(empty)) + 1;
  if (end == 0 || !Top(text.substr(end), dialect).starts_with_names()) return;
  for (const std::size_t rest = text.size() - end; text.size() > rest;) skip_line(text, body);
}

void check_starts_with_names(const Top& top, const std::string& place) {
  if (top.may_start_with_values()) {
    throw UsageError(place +
                     " may be names, or a row in which not all numbers can be read. If it is a "
                     "row, put a line of names above it. If not, put the names in quotes");
  }
  if (top.may_start_with_title()) {
    throw UsageError(place +
                     " may be a title. If it is, put # before it. If not, name its other columns");
  }
}

Columns named_by(const Line& line, bool is_named, const std::string& place) {
  Columns columns;
  std::set<std::string> seen;
  for (const Field& field : line.fields) {
    columns.push_back(
        {is_named && !field.text.empty() ? field.text : fmt::format("col{}", seen.size() + 1)});
    if (!seen.insert(columns.back().name).second)
      throw UsageError(fmt::format("{} has the name '{}' twice", place, columns.back().name));
  }
  return columns;
}

/// VizieR and astropy put a rule of dashes below the names, or below a line of units. Returns how
/// many of the lines belong to the head. "--" is no rule, but a missing value.
std::size_t take_units_and_rule(std::span<const Line> lines, Columns& columns) {
  const auto is_rule = [&](std::size_t index) {
    const auto is_dashes = [](const Field& field) {
      return !field.text.empty() && field.text.find_first_not_of('-') == std::string::npos;
    };
    const auto is_long = [](const Field& field) {
      return field.text.size() > 2 && !field.is_quoted;
    };
    return index < lines.size() && std::ranges::all_of(lines[index].fields, is_dashes) &&
           std::ranges::any_of(lines[index].fields, is_long);
  };
  if (is_rule(1)) return 2;
  if (!is_rule(2) || lines[1].fields.size() != columns.size() ||
      std::ranges::any_of(lines[1].fields, &Field::is_number))
    return 1;
  for (std::size_t i = 0; i < columns.size(); ++i)
    columns[i].unit = tidy_unit(lines[1].fields[i].text);
  return 3;
}

/// Finds the columns that kTextColumns or quotes mark: see `is_word`.
void take_marks_of_text(const Top& top, bool is_named, Head& head) {
  if (const std::size_t at = top.comments.find(kTextColumns); at != std::string::npos) {
    std::string names = top.comments.substr(at + kTextColumns.size());
    const Dialect commas;
    Lines lines(names, commas);
    lines.next();
    for (std::size_t i = 0; i < head.columns.size(); ++i) {
      if (std::ranges::count(lines.fields(), head.columns[i].name) > 0)
        head.declared[i] = Declared::text;
    }
  }
  const std::vector<Field>& names = top.lines[0].fields;
  const auto is_bare = [](const Field& name) { return is_word(name.text) && !name.is_quoted; };
  if (!is_named || std::ranges::none_of(names, is_bare) || top.lines.size() < 2 ||
      top.lines[1].fields.size() != names.size())
    return;
  for (std::size_t i = 0; i < names.size(); ++i) {
    if (is_word(names[i].text) && names[i].is_quoted && top.lines[1].fields[i].is_quoted)
      head.declared[i] = Declared::text;
  }
}

/// Whether `rows` begin with lines that have no number, and that alone make text of several columns
/// of numbers. Those are names below a title, or units.
bool begin_with_more_head(std::span<const Line> rows, const std::vector<Declared>& declared) {
  const auto is_ragged = [&](const Line& line) { return line.fields.size() != declared.size(); };
  rows = {rows.begin(), std::ranges::find_if(rows, is_ragged)};
  const auto first = std::ranges::find_if(
      rows, [](const Line& line) { return std::ranges::any_of(line.fields, &Field::is_number); });
  int spoiled = 0;
  for (std::size_t i = 0; first != rows.end() && i < declared.size(); ++i) {
    const auto has_text = [&](const Line& line) { return line.fields[i].is_text(); };
    const auto has_word = [&](const Line& line) {  // Unlike a limit, such as "<1e-3".
      return has_text(line) && std::ranges::any_of(line.fields[i].text.substr(0, 2), is_letter);
    };
    if (declared[i] == Declared::nothing && first->fields[i].is_number &&
        std::any_of(rows.begin(), first, has_word) && std::none_of(first, rows.end(), has_text))
      ++spoiled;
  }
  return spoiled > 1;
}

[[noreturn]] void refuse_more_head(const std::string& place) {
  throw UsageError(fmt::format(
      "{} has no number, but text above columns of numbers. If a title or units stand above or "
      "below the names, put # before those lines, and give a search the units with --units. If "
      "it is a row, begin the file with the line '{}NAME,NAME'",
      place, kTextColumns));
}

Declared declared_by(std::string_view type) {
  if (type.starts_with("str")) return Declared::text;
  if (type.starts_with("float")) return Declared::real;
  if (type.starts_with("int") || type.starts_with("uint")) return Declared::integer;
  return type.starts_with("bool") ? Declared::truth : Declared::nothing;
}

/// A column with the subtype "float64[3]" becomes three, named as `export` names a vector's parts.
void take_columns_of_ecsv(const std::vector<AstropyDescription::Item>& items,
                          const std::string& place, Head& head) {
  head.declared.clear();
  for (Column column : std::exchange(head.columns, {})) {
    const auto item = std::ranges::find(items, column.name, &AstropyDescription::Item::name);
    if (item == items.end()) {
      throw UsageError(fmt::format("{} has the name '{}', which the header of ECSV above it lacks",
                                   place, column.name));
    }
    const std::string_view subtype = item->subtype, shape = subtype.substr(subtype.find('[') + 1);
    std::uint32_t length = 0;
    const char* end = std::from_chars(shape.begin(), shape.end(), length).ptr;
    const bool is_list = length > 0 && length <= kMaxListLength &&
                         std::string_view(end, shape.end()) == "]" && !subtype.starts_with("str");
    column.unit = item->unit;
    head.dialect.list_lengths.push_back(is_list ? length : 0);
    if (!is_list) head.columns.push_back(column);
    for (std::uint32_t part = 0; is_list && part < length; ++part)
      head.columns.emplace_back(column).name += fmt::format("_{}", part);
    head.declared.resize(head.columns.size(), declared_by(is_list ? subtype : item->datatype));
  }
}

}  // namespace

std::optional<char> separator_in_hint(std::string_view text) {
  std::string line(text.substr(0, text.find('\n')));
  std::erase_if(line, [](char c) { return c == '"' || c == '\r'; });
  const bool is_hint = line.size() == 5 && absl::StartsWithIgnoreCase(line, "sep=");
  return is_hint ? std::optional(line.back()) : std::nullopt;
}

bool is_word(std::string_view name) {
  return !is_missing(name) && !is_number(name) && absl::ascii_isalpha(name[0]) &&
         std::ranges::all_of(name, [](char c) { return absl::ascii_isalnum(c) || c == '_'; });
}

Head parse_head(const std::string& path, std::string_view text, std::uint64_t size,
                const Dialect* known) {
  const bool is_whole = text.size() == size;
  Head head{
      .body = {.bytes = {text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0, size}}};
  Body& body = head.body;
  text.remove_prefix(body.bytes.begin);
  const std::optional<char> hint = separator_in_hint(text);
  if (hint) skip_line(text, body);
  head.ecsv = description_of_ecsv(path, Top(text, {}).comments);
  head.dialect = head.ecsv ? Dialect{head.ecsv->delimiter}
                 : hint    ? Dialect{*hint}
                 : known != nullptr
                     ? Dialect{.separator = known->separator, .tab_is_space = known->tab_is_space}
                     : find_separator(path, text);
  skip_empty_rows_above_names(text, head.dialect, body);
  if (const Top plain(text, head.dialect); plain.columns() == 0) {
    if (plain.lines.empty() && is_whole) return {};
    throw UsageError(path + ": it does not start with a line of names or of numbers");
  }

  Dialect spanning = head.dialect;  // The first rows tell whether that is allowed.
  spanning.quotes_span_lines = true;
  const Top top(text, spanning);
  const auto place = [&, skipped = body.lines_before](const Line& line) {
    return fmt::format("{}: line {}", path, skipped + line.number);
  };
  std::span<const Line> rows = top.lines;
  const bool is_named = head.ecsv || top.starts_with_names();
  if (is_named && !head.ecsv && top.may_start_with_gaps())
    head.place_of_doubtful_names = place(rows[0]);
  head.comments = top.comments;
  head.columns = named_by(rows[0], is_named, place(rows[0]));
  if (is_named) {
    const bool may_have_rule = !head.ecsv && head.dialect.separator != ',';
    const std::size_t taken = may_have_rule ? take_units_and_rule(rows, head.columns) : 1;
    body.bytes.begin += rows[taken - 1].end;
    body.lines_before += rows[taken - 1].number;
    rows = rows.subspan(taken);
  } else if (const auto names = top.names_in_comments(); !names.empty()) {
    for (std::size_t i = 0; i < names.size(); ++i) head.columns[i].name = names[i];
    body.bytes.begin += top.comments.size();
    body.lines_before += std::ranges::count(top.comments, '\n');
    head.has_unread_names =
        absl::EqualsIgnoreCase(names[0], "col1") && count_remarks(top.comments) > 1;
  } else if (are_column_numbers(rows[0].fields)) {
    throw UsageError(place(rows[0]) +
                     " may be a row, or the numbers that pandas gives to columns. If it is a row, "
                     "put a line of names above it. If not, put names in its place");
  } else {
    head.has_unread_names = count_remarks(top.comments) > 0 || may_begin_with_row_numbers(rows);
  }

  head.declared.resize(head.columns.size());
  if (head.ecsv) {
    take_columns_of_ecsv(head.ecsv->items, place(top.lines[0]), head);
  } else {
    take_marks_of_text(top, is_named, head);
    if (begin_with_more_head(rows, head.declared)) refuse_more_head(place(rows[0]));
    if (is_named) check_starts_with_names(top, place(top.lines[0]));
  }
  head.has_rows = !rows.empty() || !is_whole;
  body.may_span_lines = is_named && std::ranges::count(head.declared, Declared::text) > 0;
  head.dialect.fields_in_row = head.columns.size();
  return head;
}

Head read_head(const InputFile& file, const Dialect* known) {
  const Range first{0, std::min(kHeadBytes, file.size())};
  std::string raw = read_text(file, first, '\n');
  absl::StripTrailingAsciiWhitespace(&raw);
  const char line_end = absl::StrContains(raw, '\r') && !absl::StrContains(raw, '\n') ? '\r' : '\n';
  const std::string text = read_lines(file, first, line_end);
  check_is_utf8(file, text, 0);
  Head head = parse_head(file.path(), text, file.size(), known);
  head.body.line_end = line_end;
  return head;
}

}  // namespace epocharray::dataflow::csv
