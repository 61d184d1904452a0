#include "dataflow/formats/csv_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <fmt/format.h>

#include <bit>
#include <charconv>
#include <cmath>
#include <cstring>

namespace epocharray::dataflow::csv {
namespace {

constexpr std::uint64_t kBytesPerExtension = 16 << 10;
/// U+2212, as in tables that were copied from a paper or a web page.
constexpr std::string_view kMinusSign = "\xE2\x88\x92";

bool is_blank(char c) { return c == ' ' || c == '\t' || c == '\r'; }

/// What Excel and its like write for a cell whose formula has no value.
bool is_error_of_spreadsheet(std::string_view field) {
  constexpr std::string_view kErrors[] = {"#N/A",  "#DIV/0!", "#VALUE!", "#REF!",  "#NAME?",
                                          "#NUM!", "#NULL!",  "#SPILL!", "#CALC!", "#ERROR!"};
  return field.starts_with('#') && std::ranges::count(kErrors, field) > 0;
}

bool is_comment(std::string_view line, const Dialect& dialect) {
  while (line.starts_with(' ') || (line.starts_with('\t') && dialect.separator != '\t'))
    line.remove_prefix(1);
  if (!line.starts_with('#')) return false;
  line = line.substr(0, line.find_first_of(dialect.tab_is_space ? " \t" : ",;\t"));
  while (is_blank(line.back())) line.remove_suffix(1);
  return !is_error_of_spreadsheet(line);
}

template <class T>
std::optional<T> number_in(std::string_view field) {
  std::string respelled;
  if (field.starts_with(kMinusSign)) field = respelled.append("-").append(without_sign(field));
  if (field.starts_with('+') && !field.starts_with("+-")) field.remove_prefix(1);
  T value{};
  const auto [end, error] = std::from_chars(field.data(), field.data() + field.size(), value);
  if (error != std::errc() || end != field.data() + field.size()) return std::nullopt;
  return value;
}

/// Whether this is an integer whose digits a double would change, as it would a long id's. A round
/// number, such as a mass in grams, keeps all that it has.
bool loses_digits_as_double(std::string_view field) {
  field = without_sign(field);
  if (!std::ranges::all_of(field, [](char c) { return c >= '0' && c <= '9'; })) return false;
  field.remove_prefix(std::min(field.find_first_not_of('0'), field.size()));
  const std::size_t digits = field.find_last_not_of('0') + 1;
  if (digits <= std::numeric_limits<double>::digits10) return false;
  // A double is printed with all of its digits, or with up to 17 and then zeros.
  const double value = number_in<double>(field).value_or(0);
  std::string rounded = fmt::format("{:.{}e}", value, digits - 1);
  rounded.erase(1, 1);
  return !rounded.starts_with(field.substr(0, digits));
}

template <class T>
bool store(std::optional<T> number, std::span<std::byte> value) {
  if (number) std::memcpy(value.data(), &*number, sizeof(T));
  return number.has_value();
}

/// Unquotes, in place, the field whose opening quote is at `at`, and moves `at` past the field.
/// Within it, `escape` stands before a quote. Returns nothing if no quote closes the field.
std::optional<std::string_view> unquote(char*& at, const char* end, char escape) {
  char *const start = at++, *to = start;
  for (; at < end; *to++ = *at++) {
    if (*at == escape && at + 1 < end && at[1] == '"') {
      ++at;
    } else if (*at == '"') {
      ++at;
      return std::string_view(start, to);
    }
  }
  return std::nullopt;
}

/// Whether each quote of the line that opens a field is closed at the end of that field, and no
/// other quote is left over, if `escape` stands before those within.
bool has_sound_quotes(std::string line, char escape) {
  const char* const end = line.data() + line.size();
  for (char* at = line.data(); (at = std::find(at, &line[line.size()], '"')) < end;) {
    if ((at > line.data() && !is_blank(at[-1])) || !unquote(at, end, escape)) return false;
    if (at < end && !is_blank(*at)) return false;
  }
  return true;
}

/// CSV doubles a quote within quotes. R's write.table, which separates fields by blanks or tabs,
/// puts a backslash before it. That is believed only of a line that is malformed otherwise.
char escape_in(std::string_view line, const Dialect& dialect) {
  const bool may_be_from_r =
      (dialect.tab_is_space || dialect.separator == '\t') && line.find("\\\"") != line.npos;
  return may_be_from_r && !has_sound_quotes(std::string(line), '"') &&
                 has_sound_quotes(std::string(line), '\\')
             ? '\\'
             : '"';
}

}  // namespace

std::string read_text(const InputFile& file, Range range, char line_end) {
  std::string text(range.size(), '\0');
  file.read(range.begin, std::as_writable_bytes(std::span(text)));
  if (line_end != '\n') std::ranges::replace(text, line_end, '\n');
  return text;
}

std::string read_lines(const InputFile& file, Range range, char line_end) {
  const std::uint64_t size = file.size();
  const std::uint64_t first = range.begin - (range.begin > 0);  // Does a line end just before?
  std::string text = read_text(file, {first, range.end}, line_end);
  const std::size_t before = range.begin > 0 ? text.find('\n') : 0;
  if (before == std::string::npos || text.empty()) return {};

  std::size_t newline = text.find('\n', text.size() - 1);
  while (newline == std::string::npos && first + text.size() < size) {
    const std::size_t had = text.size();
    if (first + had > range.end + kMaxLineBytes) {
      throw UsageError(fmt::format("{}: the line at byte {} is longer than {} bytes", file.path(),
                                   range.end, kMaxLineBytes));
    }
    text +=
        read_text(file, {first + had, std::min(first + had + kBytesPerExtension, size)}, line_end);
    newline = text.find('\n', had);
  }
  if (newline != std::string::npos) text.resize(newline + 1);
  text.erase(0, before + (range.begin > 0));
  return text;
}

char* Lines::take_line(char* at) {
  const std::string_view text(rest_.data(), rest_.size());
  const std::size_t length = std::min(text.find('\n', at - rest_.data()), text.size());
  char* const end = rest_.data() + length;
  rest_ = rest_.subspan(std::min(length + 1, text.size()));
  return end;
}

bool Lines::next() {
  while (!rest_.empty()) {
    char *const start = rest_.data(), *const end = take_line(start);
    ++count_;
    if (is_comment({start, end}, *dialect_)) {
      note_comment(start, end);
    } else if (!is_empty({start, end})) {
      const auto is_filler = [&](char c) { return c == dialect_->separator || is_blank(c); };
      start_ = start;
      has_only_separators_ = std::all_of(start, end, is_filler);
      split(start, end, dialect_->quotes_span_lines);
      return true;
    }
  }
  return false;
}

bool Lines::is_empty(std::string_view line) const {
  if (!std::ranges::all_of(line, is_blank)) return false;
  const std::size_t tabs = std::ranges::count(line, '\t');
  return dialect_->separator != '\t' || tabs == 0 || tabs + 1 != dialect_->fields_in_row;
}

void Lines::note_comment(char* at, char* end) {
  at = std::find(at, end, '#');
  if (dialect_->fields_in_row == 0 || doubtful_comment_ > 0 || at + 1 == end || is_blank(at[1]))
    return;
  split(at, end, false);
  if (fields_.size() == dialect_->fields_in_row) doubtful_comment_ = count_;
}

void Lines::split(char* at, char* end, bool may_span_lines) {
  const char separator = dialect_->separator;
  const auto is_separator = [&](char c) {
    return c == separator || (c == '\t' && dialect_->tab_is_space);
  };
  const auto is_padding = [&](char c) { return is_blank(c) && !is_separator(c); };
  const auto is_leading = [&](char c) { return is_blank(c) && (c != '\t' || separator != '\t'); };
  while (separator == ' ' && is_blank(end[-1])) --end;
  const char escape = escape_in({at, end}, *dialect_);
  fields_.clear();
  for (std::size_t index = 0;; ++at, ++index) {
    at = std::find_if_not(at, end, is_leading);
    if (at < end && *at == '"') {
      const std::optional<std::string_view> field =
          unquote(at, may_span_lines ? rest_.data() + rest_.size() : end, escape);
      if (!field) return fields_.clear();
      if (at > end) {
        count_ += std::ranges::count(*field, '\n');
        end = take_line(at);
      }
      at = std::find_if_not(at, end, is_padding);
      if (at < end && !is_separator(*at)) return fields_.clear();
      add_field(index, *field);
    } else {
      char* const start = at;
      at = dialect_->tab_is_space ? std::find_if(at, end, is_separator)
                                  : std::find(at, end, separator);
      std::string_view field(start, at);
      while (!field.empty() && is_blank(field.back())) field.remove_suffix(1);
      add_field(index, field);
    }
    if (at == end) return;
  }
}

void Lines::add_field(std::size_t index, std::string_view field) {
  const std::size_t length =
      index < dialect_->list_lengths.size() ? dialect_->list_lengths[index] : 0;
  if (length > 0 && field.empty()) return fields_.resize(fields_.size() + length, field);
  if (length == 0 || !field.starts_with('[') || !field.ends_with(']'))
    return fields_.push_back(field);
  field = field.substr(1, field.size() - 2);
  for (std::size_t comma = 0; comma != std::string_view::npos; field.remove_prefix(comma + 1)) {
    comma = field.find(',');
    fields_.push_back(field.substr(0, comma));
  }
}

void Evidence::add(std::string_view field) {
  width = std::max(width, std::ssize(field));
  if (has_text != 0 && has_number != 0) return;
  const auto note_integer = [&](std::uint64_t magnitude, std::uint64_t bits) {
    has_number = 1;
    integer_bits = std::max<std::int64_t>(integer_bits, std::bit_width(bits));
    const int zeros = std::countl_zero(magnitude) + std::countr_zero(magnitude);
    if (64 - zeros > std::numeric_limits<double>::digits) has_inexact_integer = 1;
  };
  if (const auto natural = number_in<std::uint64_t>(field)) {
    note_integer(*natural, *natural);
  } else if (const auto negative = number_in<std::int64_t>(field)) {
    has_negative = 1;
    note_integer(-static_cast<std::uint64_t>(*negative), *negative < 0 ? ~*negative : 0);
  } else if (is_number(field)) {
    has_number = has_real = 1;
    if (loses_digits_as_double(field)) has_inexact_integer = 1;
  } else {
    (has_no_value(field) ? has_gap : has_text) = 1;
  }
}

std::string Evidence::type() const {
  const bool is_whole = has_text == 0 && has_real == 0 && has_gap == 0;
  if (is_whole && integer_bits < 64) return "<i8";
  if (is_whole && has_negative == 0) return "<u8";
  if (has_text == 0 && has_inexact_integer == 0) return "<f8";
  return fmt::format("|S{}", width);
}

bool is_letter(char c) { return absl::ascii_isalpha(c) || !absl::ascii_isascii(c); }

std::string_view without_sign(std::string_view field) {
  if (field.starts_with(kMinusSign)) return field.substr(kMinusSign.size());
  return field.substr(field.starts_with('+') || field.starts_with('-') ? 1 : 0);
}

bool is_missing(std::string_view field) {
  return field.empty() || field == "null" || is_error_of_spreadsheet(field);
}

bool is_word_for_missing(std::string_view field) {
  constexpr std::string_view kWords[] = {"NA", "N/A", "n/a", "<NA>", "None", "NULL", "\\N", "--"};
  return std::ranges::count(kWords, field) > 0;
}

bool is_label_of_totals(std::string_view field) {
  if (field.ends_with(':')) field.remove_suffix(1);
  return std::ranges::any_of(std::array{"total", "totals", "grand total", "sum", "mean", "average"},
                             [&](const char* label) {
                               return absl::EqualsIgnoreCase({field.data(), field.size()}, label);
                             });
}

bool has_no_value(std::string_view field) {
  return is_missing(field) || is_word_for_missing(field);
}

std::string with_decimal_point(std::string_view field) {
  std::string text(field);
  std::ranges::replace(text, ',', '.');
  return text;
}

Commas commas_in(std::string_view field) {
  if (has_no_value(field)) return kNoComma;
  if (field.find('.') != std::string_view::npos || field.ends_with(',') ||
      !is_number(with_decimal_point(field)))
    return kPointOrText;
  field = without_sign(field);
  const std::size_t comma = field.find(',');
  if (comma == std::string_view::npos) return kNoComma;
  const bool may_be_thousands =
      comma >= 1 && comma <= 3 && field.size() == comma + 4 && !field.starts_with('0');
  return may_be_thousands ? kDoubtfulComma : kDecimalComma;
}

bool is_number(std::string_view field) { return number_in<double>(field).has_value(); }

bool is_plain_number(std::string_view field) {
  const auto is_shortest = [&](auto number) {
    return number && fmt::format("{}", *number) == field;
  };
  // As in Evidence, an integer comes first. So "-0" is no double.
  if (const auto integer = number_in<std::int64_t>(field)) return is_shortest(integer);
  return is_shortest(number_in<std::uint64_t>(field)) || is_shortest(number_in<double>(field));
}

bool parse(std::string_view field, char kind, std::span<std::byte> value) {
  switch (kind) {
    case 'b':
      value[0] = std::byte{field == "1"};
      return field == "0" || field == "1";
    case 'i':
      return store(number_in<std::int64_t>(field), value);
    case 'u':
      return store(number_in<std::uint64_t>(field), value);
    case 'f':
      return store(number_in<double>(field), value) ||
             (has_no_value(field) && store<double>(NAN, value));
    default:
      std::ranges::copy(std::as_bytes(std::span(field.substr(0, value.size()))), value.begin());
      return field.size() <= value.size();
  }
}

}  // namespace epocharray::dataflow::csv
