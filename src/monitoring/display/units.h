// Numbers as people read them.
#pragma once

#include <optional>
#include <string>

namespace epocharray::monitoring {

/// "1.25 GB"
std::string bytes_text(double bytes);
/// "120 ms", "12.3 s", "4 min 07 s", "2 h 05 min"
std::string time_text(double seconds);
/// "2 h 05 min left, until 14:32", by this host's clock.
std::string end_text(double seconds_left);
/// "97.2%", or a dash.
std::string percent_text(std::optional<double> fraction);
/// "1 worker", "2 workers"
std::string count_text(size_t count, const std::string& noun);

}  // namespace epocharray::monitoring
