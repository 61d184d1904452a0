#include "dataflow/formats/csv_top.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

namespace epocharray::dataflow::csv {
namespace {

using Field = Top::Field;
using Line = Top::Line;

constexpr std::size_t kRowsToJudge = 100;

/// Some programs that quote no other number quote "nan" and "inf".
bool is_finite_number(const Field& field) {
  return field.is_number && field.text.find_first_of("nN") == std::string::npos;
}

/// Such as a date, or an angle in degrees, minutes and seconds.
bool is_made_of_numbers(const Field& field) {
  return std::ranges::any_of(field.text, absl::ascii_isdigit) &&
         field.text.find_first_not_of("0123456789+-.,:/ \t") == std::string::npos;
}

/// Also such as "<1e-3", "(3.5)" or "1.0D+03".
bool begins_as_a_number(std::string_view text) {
  const std::size_t digit = without_sign(text).find_first_of("0123456789");
  return digit != text.npos && std::ranges::none_of(without_sign(text).substr(0, digit), is_letter);
}

/// Such as "2MASS_J", "1st" or "3d_x", but not "1D3" or "3.6um".
bool is_numbered_word(std::string_view text) {
  const std::string_view word =
      text.substr(std::min(text.find_first_not_of("0123456789"), text.size()));
  return word.size() > 1 && is_letter(word[0]) && (is_letter(word[1]) || word[1] == '_');
}

/// Whether a line below the first has such a field in that column.
bool has_below(const Top& top, std::size_t column, auto is_such) {
  return std::ranges::any_of(std::span(top.lines).subspan(1), [&](const Line& line) {
    return line.fields.size() == top.columns() && std::invoke(is_such, line.fields[column]);
  });
}

/// R's write.table quotes the names of the rows and columns, and has no name above the former.
bool lacks_first_name(std::span<const Line> lines) {
  const auto has_name_of_row = [&](const Line& line) {
    return line.fields.size() == lines[0].fields.size() + 1 && line.fields[0].is_quoted;
  };
  return lines.size() > 1 && lines[0].fields.size() > 1 &&
         std::ranges::all_of(lines[0].fields, &Field::is_quoted) &&
         std::ranges::all_of(lines.subspan(1), has_name_of_row);
}

/// Returns no names unless this line of a comment has one word for each column.
std::vector<std::string> names_in_line(std::string line, const Top& top) {
  const std::size_t count = top.columns();
  if (count < 2) return {};
  line.erase(0, line.find_first_not_of("# \t"));
  std::ranges::replace(line, '\r', ' ');
  std::ranges::replace(line, '\t', ',');
  if (top.dialect.separator == ';') std::ranges::replace(line, ';', ',');
  const char separator = line.find(',') != std::string::npos ? ',' : ' ';
  std::vector<std::string> names = absl::StrSplit(line, separator, absl::SkipWhitespace());
  for (std::string& name : names) {
    absl::StripAsciiWhitespace(&name);
    const bool has_unit = name.ends_with(']') || name.ends_with(')');
    if (is_missing(name) || is_number(name) || (name.find(' ') != std::string::npos && !has_unit))
      return {};
  }
  const bool are_distinct = std::set(names.begin(), names.end()).size() == names.size();
  return names.size() == count && are_distinct ? names : std::vector<std::string>();
}

}  // namespace

Top::Top(std::string_view text, Dialect dialect) : dialect(std::move(dialect)) {
  std::string unquoted(text);
  Lines source(unquoted, this->dialect);
  while (lines.size() <= kRowsToJudge && source.next()) {
    if (lines.empty()) comments = text.substr(0, source.start() - unquoted.data());
    lines.push_back({.number = source.count(), .end = text.size() - source.bytes_left()});
    for (const std::string_view field : source.fields()) {
      const bool has_decimal_comma = this->dialect.separator != ',' && !has_no_value(field) &&
                                     commas_in(field) != kPointOrText;
      lines.back().fields.push_back({std::string(field),
                                     text.substr(field.data() - unquoted.data()).starts_with('"'),
                                     is_number(field) || has_decimal_comma});
    }
  }
  if (lacks_first_name(lines)) lines[0].fields.insert(lines[0].fields.begin(), {.is_quoted = true});
}

bool Top::fits() const {
  const auto agrees = [&](const Line& line) { return line.fields.size() == columns(); };
  return columns() > 1 && std::ranges::all_of(lines, agrees);
}

// Text above a column of numbers must be a name. So must a quoted number above bare ones, in a line
// that is quoted throughout, since no program quotes one row alone. Otherwise the line is a row if
// it has a number, or a missing value above a column of numbers. An empty first field does not
// count as a missing value, since pandas and R leave the name of their index column empty.
bool Top::starts_with_names() const {
  if (lines.empty()) return false;
  const std::vector<Field>& first = lines[0].fields;
  const bool is_all_quoted = std::ranges::all_of(first, &Field::is_quoted);
  const bool has_any_number = std::ranges::any_of(first, &Field::is_number);
  bool any_text = false, any_value = has_any_number;
  for (std::size_t i = 0; i < first.size(); ++i) {
    bool has_number = false, has_text = false, has_quotes = false;  // Below the line.
    for (const Line& line : std::span(lines).subspan(1)) {
      if (line.fields.size() != first.size()) break;
      const Field& field = line.fields[i];
      has_number |= field.is_number;
      has_text |= field.is_text();
      has_quotes |= is_finite_number(field) && field.is_quoted;
    }
    const bool heads_numbers = has_number && !has_text;
    const bool is_marked = is_all_quoted && is_finite_number(first[i]) && !has_quotes;
    const bool is_text =
        first[i].is_text() || (!has_any_number && is_word_for_missing(first[i].text));
    if ((is_text || is_marked) && heads_numbers) return true;
    any_text |= is_text && !is_made_of_numbers(first[i]);
    const bool heads_index = i == 0 && first[i].text.empty();
    any_value |= heads_numbers && !heads_index;
  }
  return any_text && !any_value;
}

bool Top::may_start_with_gaps() const {
  const auto has_number = [](const Line& line) {
    return std::ranges::any_of(line.fields, &Field::is_number);
  };
  if (std::ranges::none_of(lines, has_number)) return false;
  Top filled = *this;
  for (Field& field : filled.lines[0].fields) {
    if (!field.is_quoted && is_word_for_missing(field.text))
      field = {.text = "0", .is_number = true};
  }
  return !filled.starts_with_names();
}

bool Top::may_start_with_values() const {
  const std::vector<Field>& first = lines[0].fields;
  const bool has_number = std::ranges::any_of(first, &Field::is_number);
  int values = 0, names = 0;
  for (std::size_t i = 0; i < first.size(); ++i) {
    const std::string& text = first[i].text;
    const bool is_word = is_numbered_word(text) && !has_below(*this, i, &Field::is_text);
    if (!first[i].is_quoted && begins_as_a_number(text) && !is_word) {
      ++values;
    } else if (first[i].is_quoted || std::ranges::any_of(text, is_letter)) {
      // Beside a number, text above text may as well be a row's.
      names += has_number && has_below(*this, i, &Field::is_text) ? 0 : 1;
    }
  }
  return values > names;
}

bool Top::may_start_with_title() const {
  const std::vector<Field>& first = lines[0].fields;
  const auto is_empty = [](const Field& field) { return field.text.empty() && !field.is_quoted; };
  return first.size() > 1 && std::all_of(first.begin() + 1, first.end(), is_empty) &&
         has_below(*this, first.size() - 1, &Field::is_number);
}

std::vector<std::string> Top::names_in_comments() const {
  const std::vector<std::string> all = absl::StrSplit(comments, '\n');
  std::vector<std::string> names;
  for (std::size_t end = all.size(); end > 0 && names.empty(); --end) {
    if (end == all.size() || absl::StripAsciiWhitespace(all[end]).empty())
      names = names_in_line(all[end - 1], *this);
  }
  for (const std::string& line : all) {
    const std::vector<std::string> others = names_in_line(line, *this);
    if (!others.empty() && !std::ranges::equal(names, others, absl::EqualsIgnoreCase)) return {};
  }
  return names;
}

}  // namespace epocharray::dataflow::csv
