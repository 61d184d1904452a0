#pragma once

#include <algorithm>
#include <vector>

#include "base/check.h"

namespace epocharray {

/// The upper one of an even number of values. So a value is above the median only if fewer than
/// half of the values are.
template <class T>
T median(std::vector<T> values) {
  EA_CHECK(!values.empty());
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

}  // namespace epocharray
