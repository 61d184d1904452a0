// What separates the fields of a text table.
#pragma once

#include "dataflow/formats/csv_top.h"

namespace epocharray::dataflow::csv {

/// Reads `text`, the first lines of a file, with commas, tabs, semicolons and blanks, and returns
/// the way that explains their names and numbers. Throws UsageError if two do, and the file's name
/// does not tell which is meant.
Dialect find_separator(const std::string& path, std::string_view text);

}  // namespace epocharray::dataflow::csv
