// The job's secret. It reaches workers through their environment, never a command line.
#pragma once

#include <cstdint>
#include <string>

namespace epocharray {

std::string generate_secret();

/// Returns a digest of the file, so any bytes will do. Throws UsageError if it is missing, too
/// short or open to other users.
std::string read_secret(const std::string& path);

/// Never 0.
uint64_t random_id();

}  // namespace epocharray
