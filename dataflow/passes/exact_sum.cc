#include "dataflow/passes/exact_sum.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>

namespace epocharray::dataflow {
namespace {

using Limits = std::numeric_limits<double>;

constexpr int kDigitBits = 32;
constexpr std::int64_t kDigitMask = (std::int64_t{1} << kDigitBits) - 1;
/// The exponent of the fixed-point number's lowest bit. That is the last bit of the mantissa of the
/// smallest float64, once frexp has normalized it.
constexpr int kLowestExponent = Limits::min_exponent + 1 - 2 * Limits::digits;
constexpr int kDigits = (Limits::max_exponent - kLowestExponent) / kDigitBits + 1;
/// After the digits come the counts of infinite terms. A NaN counts as one of each sign.
enum { kPositiveInfinities = kDigits, kNegativeInfinities, kIntegers };
static_assert(kIntegers == 70);

void encode(double term, std::int64_t* digits) {
  if (!std::isfinite(term)) {
    digits[kPositiveInfinities] = !(term < 0);
    digits[kNegativeInfinities] = !(term > 0);
    return;
  }
  int exponent = 0;
  const double fraction = std::frexp(std::abs(term), &exponent);
  const int position = exponent - Limits::digits - kLowestExponent;
  auto bits = static_cast<__uint128_t>(std::ldexp(fraction, Limits::digits))
              << position % kDigitBits;
  for (int digit = position / kDigitBits; bits != 0; ++digit, bits >>= kDigitBits) {
    digits[digit] = (term < 0 ? -1 : 1) * static_cast<std::int64_t>(bits & kDigitMask);
  }
}

/// Multiplies the number by `sign`, and propagates the carries. Returns the product, or 0 if the
/// product is negative.
double magnitude_of(const std::int64_t* digits, int sign) {
  std::array<std::int64_t, kDigits + 1> carried{};
  for (int digit = 0; digit < kDigits; ++digit) {
    const std::int64_t total = carried[digit] + sign * digits[digit];
    carried[digit] = total & kDigitMask;
    carried[digit + 1] = total >> kDigitBits;
  }
  if (carried.back() < 0) return 0;
  // The three highest digits have more bits than a double. Of the rest, only their presence counts.
  int digit = kDigits;
  while (digit > 2 && carried[digit] == 0) --digit;
  const int lowest = digit - 2;
  __uint128_t bits = 0;
  for (; digit >= lowest; --digit) bits = bits << kDigitBits | carried[digit];
  if (std::count(carried.begin(), carried.begin() + lowest, 0) != lowest) bits |= 1;
  return std::ldexp(static_cast<double>(bits), kLowestExponent + lowest * kDigitBits);
}

double decode(const std::int64_t* digits) {
  const double above = digits[kPositiveInfinities] > 0 ? Limits::infinity() : 0;
  const double below = digits[kNegativeInfinities] > 0 ? Limits::infinity() : 0;
  if (above > 0 || below > 0) return above - below;
  return magnitude_of(digits, 1) - magnitude_of(digits, -1);
}

}  // namespace

std::vector<std::int64_t> to_fixed_point(std::span<const double> terms) {
  std::vector<std::int64_t> digits(terms.size() * kIntegers);
  for (std::size_t i = 0; i < terms.size(); ++i) encode(terms[i], &digits[i * kIntegers]);
  return digits;
}

std::vector<double> from_fixed_point(std::span<const std::int64_t> digits) {
  std::vector<double> sums(digits.size() / kIntegers);
  for (std::size_t i = 0; i < sums.size(); ++i) sums[i] = decode(&digits[i * kIntegers]);
  return sums;
}

}  // namespace epocharray::dataflow
