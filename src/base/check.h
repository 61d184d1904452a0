// Assertions that stay on in production: a broken invariant stops the process.
#pragma once

#include <exception>

namespace epocharray {

[[noreturn]] void check_failed(const char* condition, const char* file, int line);
[[noreturn]] void die_half_way(const char* doing, const char* error);

/// For steps that can't be undone, and that leave a torn state if one throws, as any that allocates
/// may. The process then stops, and its restart finds the whole state on the disk.
template <class Steps>
void finish_or_die(const char* doing, const Steps& steps) try {
  steps();
} catch (const std::exception& error) {
  die_half_way(doing, error.what());
}

}  // namespace epocharray

#define EA_CHECK(...) \
  ((__VA_ARGS__) ? void() : ::epocharray::check_failed(#__VA_ARGS__, __FILE__, __LINE__))
