#include "base/log.h"

#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <cstdlib>

namespace epocharray {
namespace {

constexpr std::array<std::string_view, 4> kLevelNames = {"debug", "info", "warning", "error"};

/// Not by gmtime_r, which takes a lock.
std::string utc_now() {
  using namespace std::chrono;
  const auto now = floor<milliseconds>(system_clock::now());
  const year_month_day date(floor<days>(now));
  const hh_mm_ss time(now - floor<days>(now));
  return fmt::format("{}-{:02}-{:02}T{:02}:{:02}:{:02}.{:03}Z", int(date.year()),
                     unsigned(date.month()), unsigned(date.day()), time.hours().count(),
                     time.minutes().count(), time.seconds().count(), time.subseconds().count());
}

std::string stamped(LogLevel level, std::string_view message) {
  return fmt::format("{} epocharray: {}: {}", utc_now(), kLevelNames[size_t(level)], message);
}

void write_line(std::string line) {
  line += '\n';
  [[maybe_unused]] const ssize_t written = write(STDERR_FILENO, line.data(), line.size());
}

LogLevel level_from_environment() {
  const char* name = std::getenv("EPOCHARRAY_LOG");
  if (name == nullptr || *name == '\0') return LogLevel::info;
  for (size_t level = 0; level < kLevelNames.size(); ++level) {
    if (kLevelNames[level] == name) return LogLevel(level);
  }
  write_line(stamped(LogLevel::warning, fmt::format("EPOCHARRAY_LOG={} is none of {}; using info",
                                                    name, fmt::join(kLevelNames, ", "))));
  return LogLevel::info;
}

}  // namespace

bool is_logged(LogLevel level) {
  static const LogLevel kLowest = level_from_environment();
  return level >= kLowest;
}

std::optional<std::string> format_log_line(LogLevel level, std::string_view message) {
  if (!is_logged(level)) return std::nullopt;
  return stamped(level, message);
}

void write_log_line(LogLevel level, std::string_view message) {
  if (auto line = format_log_line(level, message)) write_line(std::move(*line));
}

}  // namespace epocharray
