// Floating-point sums whose result does not depend on the order of their terms, and so not on which
// worker ran which item, or on where a pass was cut.
//
// Each term is written as a fixed-point number that is wide enough for any float64, in digits of 32
// bits. The digits are summed as integers, and the total is rounded once.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace epocharray::dataflow {

/// 70 integers for each term. Up to 2^31 such vectors may be added, element by element.
std::vector<std::int64_t> to_fixed_point(std::span<const double> terms);
/// Converts back, also a sum of such vectors. Each result is exact to one unit in the last place.
std::vector<double> from_fixed_point(std::span<const std::int64_t> digits);

}  // namespace epocharray::dataflow
