// Refuses an input whose bytes are packed or encoded in a way that no reader undoes.
#pragma once

#include <string_view>

#include "dataflow/tables/input_file.h"

namespace epocharray::dataflow {

/// Throws UsageError, with the command that unpacks it, if the file begins as a compressed file or
/// an archive does. A file that is read through gzip is judged by its inflated bytes.
void check_is_not_packed(const InputFile& file);

/// How many bytes at the start of `text` are whole characters of UTF-8, other than NUL.
std::size_t utf8_length(std::string_view text);

/// Throws UsageError, with the line and the cause, unless all of `text` is such characters.
/// `text` is the part of `file` that follows its first `lines_before` lines.
void check_is_utf8(const InputFile& file, std::string_view text, std::uint64_t lines_before);

}  // namespace epocharray::dataflow
