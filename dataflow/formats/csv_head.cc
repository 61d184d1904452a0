#include "dataflow/formats/csv_head.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <charconv>

#include "dataflow/formats/csv_separator.h"
#include "dataflow/tables/annotations.h"
#include "dataflow/tables/units.h"

namespace epocharray::dataflow::csv {
namespace {

/// Room for a long preamble of comments.
constexpr std::uint64_t kHeadBytes = 1 << 20;
constexpr std::uint32_t kRowsToJudgeNames = 100;
constexpr std::uint32_t kMaxListLength = 1 << 12;

bool is_text(std::string_view field) { return !is_missing(field) && !is_number(field); }

/// Some programs that quote no other number quote "nan" and "inf".
bool is_finite_number(std::string_view field) {
  return is_number(field) && field.find_first_of("nN") == std::string_view::npos;
}

/// Whether these are the numbers 0, 1, 2, ... that pandas writes above a plain array, perhaps after
/// the empty name of its index.
bool are_column_numbers(std::span<const std::string_view> fields) {
  if (fields[0].empty()) fields = fields.subspan(1);
  for (std::size_t i = 0; i < fields.size(); ++i) {
    if (fields[i] != std::to_string(i)) return false;
  }
  return !fields.empty();
}

/// The length of the comments at the start of `text`, with any blank lines above and among them.
std::size_t length_of_comments(std::string_view text) {
  std::size_t length = 0;
  for (std::size_t at = 0; at < text.size();) {
    const std::size_t end = std::min(text.find('\n', at), text.size() - 1) + 1;
    if (is_comment(text.substr(at))) {
      length = end;
    } else if (text.substr(at, end - at).find_first_not_of(" \t\r\n") != std::string_view::npos) {
      break;
    }
    at = end;
  }
  return length;
}

/// Returns no names unless this line of a comment has one word for each column.
std::vector<std::string> names_in_line(std::string line, const Head& head) {
  const std::size_t count = head.columns.size();
  if (count < 2) return {};
  line.erase(0, line.find_first_not_of('#'));
  std::ranges::replace(line, '\r', ' ');
  std::ranges::replace(line, '\t', ',');
  if (head.dialect.separator == ';') std::ranges::replace(line, ';', ',');
  const char separator = line.find(',') != std::string::npos ? ',' : ' ';
  std::vector<std::string> names = absl::StrSplit(line, separator, absl::SkipWhitespace());
  for (std::string& name : names) {
    absl::StripAsciiWhitespace(&name);
    const bool has_unit = name.ends_with(']') || name.ends_with(')');
    if (!is_text(name) || (name.find(' ') != std::string::npos && !has_unit)) return {};
  }
  const bool are_distinct = std::set(names.begin(), names.end()).size() == names.size();
  return names.size() == count && are_distinct ? names : std::vector<std::string>();
}

/// Whether the two give one name to different columns.
bool contradict(const std::vector<std::string>& names, const std::vector<std::string>& others) {
  for (std::size_t i = 0; i < std::min(names.size(), others.size()); ++i) {
    const auto is_same = [&](const std::string& name) {
      return absl::EqualsIgnoreCase(name, others[i]);
    };
    if (!is_same(names[i]) && std::ranges::any_of(names, is_same)) return true;
  }
  return false;
}

/// The names in the last line of a block of comments, as numpy.savetxt writes its header. Other
/// programs put the names first, and remarks below. So there are none if another line contradicts.
std::vector<std::string> names_in_comment(const Head& head) {
  const std::vector<std::string> lines = absl::StrSplit(head.comments, '\n');
  std::vector<std::string> names;
  for (std::size_t end = lines.size(); end > 0 && names.empty(); --end) {
    if (end == lines.size() || !is_comment(lines[end])) names = names_in_line(lines[end - 1], head);
  }
  for (const std::string& line : lines) {
    if (contradict(names, names_in_line(line, head))) return {};
  }
  return names;
}

/// Whether a line that is not ours has letters, and so may say what the columns are.
bool has_remarks(const std::string& comments) {
  const std::vector<std::string> lines = absl::StrSplit(comments, '\n');
  const auto is_letter = [](char c) { return absl::ascii_isalpha(c) || !absl::ascii_isascii(c); };
  return std::ranges::any_of(lines, [&](const std::string& line) {
    return !line.starts_with("# epocharray") && std::ranges::any_of(line, is_letter);
  });
}

char separator_of_ecsv(const std::string& comments) {
  const std::size_t at = comments.find("\n# delimiter:");
  return at < comments.size() && comments.find(',', at) < comments.find('\n', at + 1) ? ',' : ' ';
}

Columns named_by(const Lines& lines, bool is_named, const std::string& path) {
  Columns columns;
  std::set<std::string> seen;
  for (const std::string_view field : lines.fields()) {
    columns.push_back(
        {is_named && !field.empty() ? std::string(field) : fmt::format("col{}", seen.size() + 1)});
    if (!seen.insert(columns.back().name).second) {
      throw UsageError(fmt::format("{}: line {} has the name '{}' twice", path, lines.count(),
                                   columns.back().name));
    }
  }
  return columns;
}

/// VizieR puts a line of units and a line of dashes below the names. Moves `lines` past those.
/// `text` is what `lines` has yet to read.
void take_viziers_units(std::string_view text, Lines& lines, Head& head) {
  const std::vector<std::string> next = absl::StrSplit(std::string(text), absl::MaxSplits('\n', 2));
  const auto is_rule = [](const std::string& line) {
    return line.starts_with('-') && line.find("--") != std::string::npos &&
           line.find_first_not_of("-\t\r") == std::string::npos;
  };
  if (head.dialect.separator != '\t' || next.size() < 2 || !is_rule(next[1])) return;
  const std::vector<std::string> units = absl::StrSplit(next[0], '\t');
  for (std::size_t i = 0; i < std::min(units.size(), head.columns.size()); ++i)
    head.columns[i].unit = tidy_unit(units[i]);
  for (const std::uint32_t rule = lines.count() + 2; lines.count() < rule;) lines.next();
}

/// A column with the subtype "float64[3]" becomes three, named as `export` names a vector's parts.
void expand_lists(Head& head) {
  Columns expanded;
  const std::vector<std::string> subtypes =
      astropy_property(head.comments, head.columns, "subtype");
  for (std::size_t i = 0; i < subtypes.size(); ++i) {
    const std::string_view shape = std::string_view(subtypes[i]).substr(subtypes[i].find('[') + 1);
    std::uint32_t length = 0;
    const char* end = std::from_chars(shape.begin(), shape.end(), length).ptr;
    const bool is_list = length > 0 && length <= kMaxListLength &&
                         std::string_view(end, shape.end()) == "]" &&
                         !subtypes[i].starts_with("str");
    head.dialect.is_list.push_back(is_list);
    if (!is_list) expanded.push_back(head.columns[i]);
    for (std::uint32_t part = 0; is_list && part < length; ++part) {
      expanded.emplace_back(head.columns[i]).name += fmt::format("_{}", part);
    }
  }
  head.columns = std::move(expanded);
}

std::vector<std::string> text_columns_in_comment(std::string_view comments) {
  const std::size_t start = comments.find(kTextColumns);
  if (start == std::string_view::npos) return {};
  std::string names(comments.substr(start + kTextColumns.size()));
  const Dialect dialect;
  Lines lines(names, dialect);
  lines.next();
  return {lines.fields().begin(), lines.fields().end()};
}

/// `text` begins with the line of names. See `is_word`.
std::vector<std::string> text_columns_in_quotes(std::string_view text, const Dialect& dialect) {
  std::string unquoted(text);
  const auto is_quoted = [&](std::string_view field) {
    return text.substr(field.data() - unquoted.data()).starts_with('"');
  };
  Lines lines(unquoted, dialect);
  lines.next();
  const std::vector<std::string_view> names = lines.fields();
  const auto is_bare = [&](std::string_view name) { return is_word(name) && !is_quoted(name); };
  if (std::ranges::none_of(names, is_bare) || !lines.next() ||
      lines.fields().size() != names.size())
    return {};
  std::vector<std::string> marked;
  for (std::size_t i = 0; i < names.size(); ++i) {
    if (is_word(names[i]) && is_quoted(names[i]) && is_quoted(lines.fields()[i]))
      marked.emplace_back(names[i]);
  }
  return marked;
}

}  // namespace

// Text above a column of numbers must be a name. So must a quoted number above bare ones, in a line
// that is quoted throughout, since no program quotes one row alone. Otherwise the line is a row if
// it has a number, or a missing value above a column of numbers. An empty first field does not
// count as a missing value, since pandas and R leave the name of their index column empty.
bool starts_with_names(std::string_view text, const Dialect& dialect) {
  std::string unquoted(text);
  const auto is_quoted = [&](std::string_view field) {
    return text.substr(field.data() - unquoted.data()).starts_with('"');
  };
  Lines lines(unquoted, dialect);
  if (!lines.next()) return false;
  std::vector<std::string_view> first = lines.fields();
  std::vector<bool> has_number(first.size()), has_text(first.size());  // Below the line.
  std::vector<bool> has_quotes(first.size());
  for (std::uint32_t rows = 0;
       rows < kRowsToJudgeNames && lines.next() && lines.fields().size() == first.size(); ++rows) {
    for (std::size_t i = 0; i < first.size(); ++i) {
      const std::string_view field = lines.fields()[i];
      if (is_number(field)) has_number[i] = true;
      if (is_text(field)) has_text[i] = true;
      if (is_finite_number(field) && is_quoted(field)) has_quotes[i] = true;
    }
  }
  const bool is_all_quoted = std::ranges::all_of(first, is_quoted);
  if (std::ranges::any_of(first, is_number))
    std::ranges::replace_if(first, is_word_for_missing, "");
  bool any_text = false, any_value = false;
  for (std::size_t i = 0; i < first.size(); ++i) {
    const bool heads_numbers = has_number[i] && !has_text[i];
    const bool is_marked = is_all_quoted && is_finite_number(first[i]) && !has_quotes[i];
    if ((is_text(first[i]) || is_marked) && heads_numbers) return true;
    any_text |= is_text(first[i]);
    const bool heads_index = i == 0 && first[i].empty();
    any_value |= is_number(first[i]) || (heads_numbers && !heads_index);
  }
  return any_text && !any_value;
}

bool is_word(std::string_view name) {
  return is_text(name) && absl::ascii_isalpha(name[0]) &&
         std::ranges::all_of(name, [](char c) { return absl::ascii_isalnum(c) || c == '_'; });
}

Head read_head(const InputFile& file) {
  const std::string& path = file.path();
  std::string text = read_lines(file, {0, std::min(kHeadBytes, file.size())});
  if (text.find('\n') == std::string::npos && text.find('\r') < text.find_last_not_of('\r')) {
    throw UsageError(path + ": its lines end in CR alone; they must end in LF, or in CR and LF");
  }
  const std::size_t start = text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0;
  const std::size_t comments_end = start + length_of_comments(std::string_view(text).substr(start));
  Head head{.comments = text.substr(start, comments_end - start), .data = {start, file.size()}};
  const bool is_ecsv =
      absl::StartsWith(absl::StripLeadingAsciiWhitespace(head.comments), "# %ECSV");
  head.dialect = is_ecsv ? Dialect{separator_of_ecsv(head.comments)}
                         : find_separator(path, std::string_view(text).substr(start));
  const std::string original = text;  // `lines` rewrites quoted fields.
  Lines lines(std::span<char>{text}.subspan(start), head.dialect);
  if (!lines.next() || lines.fields().empty()) {
    throw UsageError(path + ": it does not start with a line of names or of numbers");
  }
  Dialect spanning = head.dialect;  // The first rows tell whether that is allowed.
  spanning.quotes_span_lines = true;
  const bool is_named =
      is_ecsv || starts_with_names(std::string_view(original).substr(start), spanning);
  head.columns = named_by(lines, is_named, path);
  head.text_columns = text_columns_in_comment(head.comments);
  if (is_named) {
    add_new_names(text_columns_in_quotes(std::string_view(original).substr(start), spanning),
                  head.text_columns);
    take_viziers_units(std::string_view(original).substr(text.size() - lines.bytes_left()), lines,
                       head);
    head.data.begin = text.size() - lines.bytes_left();
    head.lines = lines.count();
  } else if (const auto names = names_in_comment(head); !names.empty()) {
    for (std::size_t i = 0; i < names.size(); ++i) head.columns[i].name = names[i];
    head.data.begin = comments_end;
    head.lines = std::ranges::count(head.comments, '\n');
  } else if (are_column_numbers(lines.fields())) {
    throw UsageError(
        fmt::format("{}: line {} may be a row, or the numbers that pandas gives to columns. If it "
                    "is a row, put "
                    "a line of names above it. If not, put names in its place",
                    path, lines.count()));
  } else {
    head.has_unread_names = has_remarks(head.comments);
  }
  head.may_span_lines = is_named && !head.text_columns.empty();
  read_astropy_units(head.comments, head.columns);
  expand_lists(head);
  head.dialect.fields_in_row = head.columns.size();
  return head;
}

}  // namespace epocharray::dataflow::csv
