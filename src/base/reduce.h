// The sum, minimum or maximum of two numbers, as epocharray/reductions.hpp defines them.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <type_traits>

#include "epocharray/reductions.hpp"

namespace epocharray {

/// Integer sums wrap around, and a NaN on either side gives NaN.
template <class T>
T reduced(Reduce how, T a, T b) {
  if (how != Reduce::sum) {
    // std::min and std::max keep a NaN only if it is on the left.
    return std::isnan(b) ? b : how == Reduce::min ? std::min(a, b) : std::max(a, b);
  }
  if constexpr (std::is_integral_v<T>) {
    return static_cast<T>(static_cast<uint64_t>(a) + static_cast<uint64_t>(b));
  } else {
    return a + b;
  }
}

}  // namespace epocharray
