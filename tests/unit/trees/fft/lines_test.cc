#include "trees/fft/lines.h"

#include <gtest/gtest.h>

#include <numbers>
#include <random>

namespace epocharray::trees::fft {
namespace {

std::vector<Complex> random_line(std::size_t length) {
  std::mt19937_64 random(length);
  std::uniform_real_distribution<double> number(-1, 1);
  std::vector<Complex> line(length);
  for (Complex& value : line) value = {number(random), number(random)};
  return line;
}

std::vector<Complex> direct_sum(const std::vector<Complex>& line, double sign) {
  const std::size_t length = line.size();
  std::vector<Complex> waves(length);
  for (std::size_t k = 0; k < length; ++k) {
    for (std::size_t i = 0; i < length; ++i)
      waves[k] +=
          line[i] * std::polar(1.0, sign * 2 * std::numbers::pi * (k * i % length) / length);
  }
  return waves;
}

// From 37 on, the primes and their multiples take Bluestein's method.
TEST(Lines, EveryLengthGivesTheDirectSum) {
  for (std::size_t length = 1; length <= 80; ++length) {
    const std::size_t stride = length % 4 + 1, lines = 3 * stride;
    const std::vector<Complex> values = random_line(lines * length);
    const bool is_forward = length % 3 != 0;
    std::vector<Complex> found = values;
    transform_lines(found, length, stride, is_forward ? Direction::forward : Direction::inverse);
    for (std::size_t index = 0; index < lines; ++index) {
      const std::size_t start = index / stride * stride * length + index % stride;
      std::vector<Complex> line(length);
      for (std::size_t i = 0; i < length; ++i) line[i] = values[start + i * stride];
      for (std::size_t k = 0; const Complex wave : direct_sum(line, is_forward ? -1 : 1))
        ASSERT_LT(abs(found[start + k++ * stride] - wave), 1e-12) << length;
    }
  }
}

TEST(Lines, RealOnesGoThereAndBack) {
  constexpr std::size_t kCount = 3;
  for (std::size_t length = 1; length <= 130; ++length) {
    const std::size_t waves = length / 2 + 1;
    const std::vector<Complex> packed = random_line(kCount * waves);
    const auto reals_of = [&](const std::vector<Complex>& lines, std::size_t index) {
      const auto* const first = reinterpret_cast<const double*>(&lines[index * waves]);
      return std::vector<Complex>(first, first + length);
    };
    std::vector<Complex> found = packed;
    transform_real_lines(found, length, Direction::forward);
    std::vector<Complex> back = found;
    transform_real_lines(back, length, Direction::inverse);
    for (std::size_t index = 0; index < kCount; ++index) {
      const std::vector<Complex> line = reals_of(packed, index), expected = direct_sum(line, -1);
      for (std::size_t k = 0; k < waves; ++k)
        ASSERT_LT(abs(found[index * waves + k] - expected[k]), 1e-12) << length;
      for (std::size_t i = 0; const Complex value : reals_of(back, index))
        ASSERT_NEAR(value.real() / length, line[i++].real(), 1e-13) << length;
    }
  }
}

TEST(Lines, HartleysTransformKeepsItsLinesApart) {
  constexpr std::size_t kCount = 16;
  for (const std::size_t length : {16, 48, 80, 112, 480}) {
    std::vector<float> lines;
    for (const Complex value : random_line(length * kCount)) lines.push_back(float(value.real()));
    const std::vector<float> before = lines;
    transform_hartley(lines, kCount);
    for (std::size_t index = 0; index < kCount; ++index) {
      std::vector<Complex> line;
      for (std::size_t i = 0; i < length; ++i) line.emplace_back(before[i * kCount + index]);
      for (std::size_t k = 0; const Complex wave : direct_sum(line, 1))
        ASSERT_NEAR(lines[k++ * kCount + index], wave.real() + wave.imag(), 2e-6 * sqrt(length));
    }
  }
}

}  // namespace
}  // namespace epocharray::trees::fft
