// What separates the fields of a text table.
#pragma once

#include "dataflow/formats/csv_text.h"

namespace epocharray::dataflow::csv {

/// Commas, tabs, semicolons or blanks, by the file's name and by `text`, its first lines. Throws
/// UsageError if commas and semicolons fit equally well.
Dialect find_separator(const std::string& path, std::string_view text);

}  // namespace epocharray::dataflow::csv
