#include "dataflow/formats/csv_separator.h"

#include <absl/strings/match.h>

namespace epocharray::dataflow::csv {
namespace {

constexpr int kLinesToTry = 100;

/// What one separator makes of the first lines.
struct Trial {
  Dialect dialect;
  bool splits = false;       ///< The first line has several fields.
  bool fits = false;         ///< And the others have as many.
  bool has_numbers = false;  ///< Some line has two numbers or more.
};

Trial try_separator(char separator, std::string_view text) {
  Trial trial{{.separator = separator, .tab_is_space = separator == ' '}};
  std::string unquoted(text);
  Lines lines(unquoted, trial.dialect);
  if (!lines.next() || lines.fields().size() < 2) return trial;
  const std::size_t count = lines.fields().size();
  trial.splits = trial.fits = true;
  for (int line = 0; line < kLinesToTry && (line == 0 || lines.next()); ++line) {
    const bool agrees = lines.fields().size() == count;
    trial.fits &= agrees;
    trial.has_numbers |= agrees && std::ranges::count_if(lines.fields(), is_number) >= 2;
  }
  return trial;
}

}  // namespace

Dialect find_separator(const std::string& path, std::string_view text) {
  const std::string name(without_gz(path));
  const bool is_tsv = absl::EndsWithIgnoreCase(name, ".tsv");
  const bool is_csv = absl::EndsWithIgnoreCase(name, ".csv");
  const Trial tabs = try_separator('\t', text);
  if (is_tsv && tabs.splits) return tabs.dialect;
  const Trial commas = try_separator(',', text), semicolons = try_separator(';', text);
  if (commas.fits && semicolons.fits) {
    throw UsageError(path +
                     ": its fields may be separated by commas or by semicolons. Begin it with a "
                     "line of names that has only one of the two");
  }
  if (is_csv && commas.splits && !semicolons.fits) return commas.dialect;
  Trial blanks = try_separator(' ', text);
  // One column of text, such as "NGC 300", has blanks too.
  if ((is_csv || is_tsv) && !blanks.has_numbers) blanks = {};
  // If none fits, the scan will name the first line that has another number of fields.
  for (const auto quality : {&Trial::fits, &Trial::splits}) {
    for (const Trial& trial : {semicolons, commas, tabs, blanks}) {
      if (trial.*quality) return trial.dialect;
    }
  }
  return is_tsv ? tabs.dialect : is_csv ? commas.dialect : blanks.dialect;
}

}  // namespace epocharray::dataflow::csv
