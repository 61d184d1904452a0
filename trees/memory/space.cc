#include "trees/space.h"

#include <fmt/format.h>

#include "epocharray/errors.hpp"

namespace epocharray::trees {

Space::Space(const Position& lengths) : lengths_(lengths) {
  for (const double length : lengths) {
    if (length > 0 && length <= kMaxCoordinate) continue;
    throw UsageError(
        fmt::format("the length of a periodic box must be positive and finite, not {}", length));
  }
}

double Space::wrap_from_outside(double x, double length) {
  const double rest = std::fmod(x, length);
  const double wrapped = rest < 0 ? rest + length : rest;
  return wrapped < length ? wrapped : 0;  // A tiny negative number rounds up to the length.
}

}  // namespace epocharray::trees
