#include "dataflow/formats/csv_separator.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <functional>

namespace epocharray::dataflow::csv {
namespace {

bool has_field(const Top& top, const std::function<bool(const Top::Field&)>& is_such) {
  return std::ranges::any_of(
      top.lines, [&](const Top::Line& line) { return std::ranges::any_of(line.fields, is_such); });
}

bool has_numbers(const Top& top) { return has_field(top, &Top::Field::is_number); }

[[noreturn]] void refuse(const std::string& path, const char* one, const char* other) {
  throw UsageError(
      fmt::format("{}: its fields may be separated by {} or by {}. Begin it with a line of names "
                  "that has only one of the two",
                  path, one, other));
}

/// Both fit. They differ if some field between tabs has blanks, as "NGC 300" or "1 2 3" has.
const Top& tabs_or_blanks(const std::string& path, const Top& tabs, const Top& blanks,
                          bool is_tsv) {
  const auto joins_numbers = [](const Top::Field& field) {
    const std::vector<std::string> words = absl::StrSplit(with_decimal_point(field.text), ' ');
    return !field.is_quoted && std::ranges::count_if(words, is_number) > 1;
  };
  if (!has_field(tabs, joins_numbers)) return tabs;
  if (is_tsv && tabs.starts_with_names()) return tabs;
  const bool names_fit_tabs = !tabs.names_in_comments().empty();
  const bool names_fit_blanks = !blanks.names_in_comments().empty();
  if (names_fit_tabs != names_fit_blanks) return names_fit_tabs ? tabs : blanks;
  if (!has_numbers(tabs)) return blanks;
  if (!is_tsv) refuse(path, "tabs", "blanks");
  return tabs;
}

}  // namespace

Dialect find_separator(const std::string& path, std::string_view text) {
  const std::string name(without_gz(path));
  const bool is_tsv = absl::EndsWithIgnoreCase(name, ".tsv");
  const bool is_csv = absl::EndsWithIgnoreCase(name, ".csv");
  const Top commas(text, {','}), semicolons(text, {';'}), tabs(text, {'\t'});
  Top blanks(text, {.separator = ' ', .tab_is_space = true});
  // One column of text, such as "NGC 300", has blanks too.
  const auto has_two_numbers = [&](const Top::Line& line) {
    return line.fields.size() == blanks.columns() &&
           std::ranges::count_if(line.fields, &Top::Field::is_number) > 1;
  };
  const bool blanks_part_numbers = std::ranges::any_of(blanks.lines, has_two_numbers);
  if ((is_csv || is_tsv) && !blanks_part_numbers) blanks.lines.clear();

  const Top& spaced = !blanks.fits() ? tabs
                      : !tabs.fits() ? blanks
                                     : tabs_or_blanks(path, tabs, blanks, is_tsv);
  if (is_tsv && tabs.columns() > 1) return tabs.fits() ? spaced.dialect : tabs.dialect;
  if (commas.fits() && semicolons.fits()) refuse(path, "commas", "semicolons");
  const Top& marked = semicolons.fits() ? semicolons : commas;
  if (marked.fits() && spaced.fits()) {
    const auto is_cut_elsewhere = [&](const Top::Field& field) {  // As "45.1,+10" is.
      return absl::StrContains(field.text, marked.dialect.separator) &&
             std::ranges::any_of(field.text, absl::ascii_isdigit);
    };
    const bool blanks_explain_it =
        !is_csv && blanks_part_numbers && !has_field(blanks, is_cut_elsewhere);
    if (!has_numbers(marked) && (&spaced == &tabs ? has_numbers(tabs) : blanks_explain_it))
      return spaced.dialect;
    // Text has blanks far more often than it has tabs, or a comma in every line.
    const bool has_decimal_commas = !has_field(spaced, &Top::Field::is_text);
    if (!has_decimal_commas && (&spaced == &blanks || !has_numbers(tabs))) return marked.dialect;
    const auto has_tab = [](const Top::Field& field) {
      return !field.is_quoted && absl::StrContains(field.text, '\t');
    };
    if (has_decimal_commas || has_field(marked, has_tab)) {
      refuse(path, &marked == &commas ? "commas" : "semicolons",
             &spaced == &tabs ? "tabs" : "blanks");
    }
  }
  if (marked.fits()) return marked.dialect;
  if (spaced.fits() && (&spaced == &tabs || !is_csv || commas.columns() < 2)) return spaced.dialect;
  // None fits. The scan will name the first line that has another number of fields.
  if (is_csv && commas.columns() > 1) return commas.dialect;
  for (const Top* top : {&semicolons, &commas, &tabs, &std::as_const(blanks)}) {
    if (top->columns() > 1) return top->dialect;
  }
  return is_tsv ? tabs.dialect : is_csv ? commas.dialect : blanks.dialect;
}

}  // namespace epocharray::dataflow::csv
