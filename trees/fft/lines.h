// Fourier transforms of single lines, by KISS FFT. All of the project's transforms go through
// these. None is normalized: there and back multiplies a line by its length.
#pragma once

#include <complex>
#include <memory>
#include <span>
#include <vector>

namespace epocharray::trees::fft {

using Complex = std::complex<double>;

/// The forward transform has the factors exp(-i k x), as NumPy's has.
enum class Direction { forward, inverse };

/// A product without the test for NaN that `*` makes.
inline Complex product(Complex a, Complex b) {
  return {a.real() * b.real() - a.imag() * b.imag(), a.real() * b.imag() + a.imag() * b.real()};
}

/// For complex lines of any one length. Each thread needs its own.
class LineTransform {
 public:
  LineTransform(std::size_t length, Direction direction);
  ~LineTransform();

  /// The two lines must not overlap.
  void apply(std::span<const Complex> from, std::span<Complex> to);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

/// Between `length` real numbers and their first length / 2 + 1 waves. Each thread needs its own.
class RealLineTransform {
 public:
  RealLineTransform(std::size_t length, Direction direction);

  /// In place. `line` has room for the waves, and the real numbers lie at its start.
  void apply(std::span<Complex> line);

 private:
  void apply_to_odd(std::span<Complex> line);
  void untangle(std::span<const Complex> from, std::span<Complex> to) const;

  std::size_t length_;
  Direction direction_;
  LineTransform complex_;  // An even length is transformed as half as many complex numbers.
  std::vector<Complex> roots_, from_, to_;
};

/// The real Hartley transform of `count` interleaved lines, in place. `count` is a multiple of 8,
/// and the length has only small factors.
void transform_hartley(std::span<float> lines, std::size_t count);

}  // namespace epocharray::trees::fft
