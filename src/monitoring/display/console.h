// The launcher's standard output and error, which may be a terminal with a progress bar on its last
// line. Any thread may call these.
#pragma once

#include <optional>
#include <string>

#include "base/log.h"

namespace epocharray::monitoring {

/// Prints a line above the bar. A line that standard output does not take goes to standard error.
void print_line(int descriptor, std::string line);

/// Flushes standard output. Returns what went wrong if anything that this process has written
/// there, with `print_line` or stdio, was lost.
std::optional<std::string> check_standard_output();

/// The same for a line of the launcher's log.
void announce(LogLevel level, std::string_view message);

/// Replaces the bar. An empty one removes it.
void show_bar(std::string bar);

/// How wide a bar may be. Nothing unless standard error is a terminal that can redraw a line, with
/// this process in its foreground.
std::optional<size_t> bar_columns();

}  // namespace epocharray::monitoring
