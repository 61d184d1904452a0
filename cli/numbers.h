// A number on the command line is the same double as in C or Python.
#pragma once

#include <fmt/format.h>

#include <cstdlib>
#include <string>

namespace epocharray::cli {

/// CLI11 reads a long double and narrows it, which rounds twice. So where that would show, it gets
/// the right double, in hexadecimal. Every option of the type FLOAT has this transform. One with
/// another `type_name` must add it.
inline std::string rounded_once(const std::string& text) {
  char* end = nullptr;
  const double number = std::strtod(text.c_str(), &end);
  const auto narrowed = static_cast<double>(std::strtold(text.c_str(), nullptr));
  return *end == '\0' && narrowed != number ? fmt::format("{:a}", number) : text;
}

}  // namespace epocharray::cli
