#pragma once

#include <string_view>

namespace epocharray {

/// Prints a line of the launcher's own on standard error.
void announce(std::string_view message);

}  // namespace epocharray
