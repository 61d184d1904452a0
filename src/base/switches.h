// Environment variables by which a user turns a guard off.
#pragma once

#include <absl/strings/numbers.h>

#include <cstdlib>

namespace epocharray {

/// True for "1", "true" or "yes". Any other value, such as "0", leaves the guard on.
inline bool is_switched_on(const char* variable) {
  const char* value = std::getenv(variable);
  bool is_on = false;
  return value != nullptr && absl::SimpleAtob(value, &is_on) && is_on;
}

}  // namespace epocharray
