// Fourier transforms of lines in memory, by KISS FFT. All of the project's transforms go through
// these. None is normalized: there and back multiplies a line by its length.
#pragma once

#include <complex>
#include <span>

namespace epocharray::trees::fft {

using Complex = std::complex<double>;

/// The forward transform has the factors exp(-i k x), as NumPy's has.
enum class Direction { forward, inverse };

/// A product without the test for NaN that `*` makes.
inline Complex product(Complex a, Complex b) {
  return {a.real() * b.real() - a.imag() * b.imag(), a.real() * b.imag() + a.imag() * b.real()};
}

/// In place, along the middle axis of an array whose last two have the sizes `length` and `stride`.
void transform_lines(std::span<Complex> values, std::size_t length, std::size_t stride,
                     Direction direction);

/// In place, between lines of `length` real numbers and their first length / 2 + 1 waves. Each line
/// has room for the waves, and the real numbers lie at its start.
void transform_real_lines(std::span<Complex> lines, std::size_t length, Direction direction);

/// About how many complex numbers of memory those two take for their own tables and copies.
std::size_t working_values(std::size_t length);

/// The real Hartley transform of `count` interleaved lines, in place. `count` is a multiple of 8,
/// and the length has only small factors.
void transform_hartley(std::span<float> lines, std::size_t count);

}  // namespace epocharray::trees::fft
