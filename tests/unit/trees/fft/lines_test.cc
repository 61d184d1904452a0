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
  for (std::size_t length = 1; length <= 130; ++length) {
    const std::vector<Complex> line = random_line(length);
    for (const Direction direction : {Direction::forward, Direction::inverse}) {
      std::vector<Complex> found(length);
      LineTransform(length, direction).apply(line, found);
      const auto expected = direct_sum(line, direction == Direction::forward ? -1 : 1);
      for (std::size_t k = 0; k < length; ++k) ASSERT_LT(abs(found[k] - expected[k]), 1e-12);
    }
  }
}

TEST(Lines, RealOnesGoThereAndBack) {
  for (std::size_t length = 1; length <= 130; ++length) {
    std::vector<Complex> line = random_line(length), packed(length / 2 + 1);
    auto* const reals = reinterpret_cast<double*>(packed.data());
    for (std::size_t i = 0; i < length; ++i) line[i] = reals[i] = line[i].real();
    RealLineTransform(length, Direction::forward).apply(packed);
    const std::vector<Complex> expected = direct_sum(line, -1);
    for (std::size_t k = 0; k < packed.size(); ++k) ASSERT_LT(abs(packed[k] - expected[k]), 1e-12);
    RealLineTransform(length, Direction::inverse).apply(packed);
    for (std::size_t i = 0; i < length; ++i) ASSERT_NEAR(reals[i] / length, line[i].real(), 1e-13);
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
