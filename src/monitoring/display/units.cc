#include "monitoring/display/units.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <cmath>

namespace epocharray::monitoring {

std::string bytes_text(double bytes) {
  for (const char* unit : {"B", "kB", "MB", "GB", "TB"}) {
    if (bytes < 999.5) return fmt::format("{:.3g} {}", bytes, unit);
    bytes /= 1000;
  }
  return fmt::format("{:.1f} PB", bytes);
}

std::string time_text(double seconds) {
  if (seconds < 0.9995) return fmt::format("{:.0f} ms", seconds * 1000);
  if (seconds < 99.95) return fmt::format("{:.1f} s", seconds);
  const int64_t whole = std::llround(seconds);
  if (whole < 3600) return fmt::format("{} min {:02} s", whole / 60, whole % 60);
  return fmt::format("{} h {:02} min", whole / 3600, whole / 60 % 60);
}

std::string end_text(double seconds_left) {
  constexpr double kHour = 3600, kCentury = 3e9;
  const std::time_t end = std::time(nullptr) + std::lround(std::min(seconds_left, kCentury));
  const char* pattern =
      seconds_left < 12 * kHour ? "{} left, until {:%H:%M}" : "{} left, until {:%b %d %H:%M}";
  return fmt::format(fmt::runtime(pattern), time_text(seconds_left), fmt::localtime(end));
}

std::string percent_text(std::optional<double> fraction) {
  return fraction ? fmt::format("{:.1f}%", *fraction * 100) : "-";
}

std::string count_text(size_t count, const std::string& noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

}  // namespace epocharray::monitoring
