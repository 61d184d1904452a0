// Lets KISS FFT transform several lines at once, with one in each lane of a vector.
#pragma once

#include <cmath>
#include <complex>

namespace epocharray::trees::fft {

/// A number of each of those lines, which the library takes for one number. Each lane rounds as a
/// plain number does, so a line's result does not depend on its lane or on its neighbours.
template <class Real>
struct Lanes {
  using Vector [[gnu::vector_size(16)]] = Real;
  static constexpr std::size_t kCount = 16 / sizeof(Real);

  Lanes() = default;
  Lanes(Vector values) : values(values) {}                          // NOLINT: implicit
  Lanes(double all) : values(static_cast<Real>(all) - Vector{}) {}  // NOLINT: implicit
  /// Only the library's roots of unity come here, and those are the same in all lanes.
  operator double() const { return values[0]; }  // NOLINT: implicit

  Lanes& operator+=(Lanes other) { return *this = values + other.values; }
  Lanes& operator-=(Lanes other) { return *this = values - other.values; }
  Lanes& operator*=(Lanes other) { return *this = values * other.values; }
  Lanes operator+(Lanes other) const { return values + other.values; }
  Lanes operator-(Lanes other) const { return values - other.values; }
  Lanes operator*(Lanes other) const { return values * other.values; }
  Lanes operator-() const { return -values; }
  friend Lanes cos(Lanes angle) { return std::cos(static_cast<double>(angle)); }
  friend Lanes sin(Lanes angle) { return std::sin(static_cast<double>(angle)); }

  Vector values;
};

}  // namespace epocharray::trees::fft
