// The log: lines on standard error, each with its time and level. All of this is thread-safe.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace epocharray {

/// EPOCHARRAY_LOG in the environment names the lowest level that is logged. The default is `info`.
enum class LogLevel {
  debug,    ///< Where the time of each sync and each item of a long loop went.
  info,     ///< The job runs as it should.
  warning,  ///< Something has failed or is missing, and the job carries on or waits.
  error,    ///< Something has failed that will need an operator.
};

bool is_logged(LogLevel level);

/// Such as "2026-03-01T12:00:05.042Z epocharray: warning: MESSAGE", without a newline. The time is
/// UTC, so that the logs of several hosts can be merged. Nothing if that level is not logged.
std::optional<std::string> format_log_line(LogLevel level, std::string_view message);

/// Writes that line with one system call. It takes no lock, because it may run on the event loop
/// while the program holds stdio's lock.
void write_log_line(LogLevel level, std::string_view message);

}  // namespace epocharray
