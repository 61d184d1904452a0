// The split of a pair's force into a smooth part for the mesh, and a rest of short range.
//
// The smooth part is the field of a Kaiser-Bessel blob whose radius is the reach. Of all blobs of
// that size it has about the least power at high wave numbers, and the short-range rest is exactly
// 0 beyond the reach. Ewald's Gaussian would need half as much reach again for the same error.
#pragma once

#include <vector>

#include "trees/gravity/mesh/shape.h"

namespace epocharray::trees::gravity {

/// Lengths are in units of the reach.
class Split {
 public:
  static constexpr int kDegree = 9;

  explicit Split(const MeshShape& shape);

  /// Within the reach, the smooth part of a unit mass is a polynomial in 1 - r^2 - softening^2.
  /// These are the coefficients for its potential, and for its pull over the distance.
  const std::array<double, kDegree + 2>& potential() const { return potential_; }
  const std::array<double, kDegree + 1>& pull() const { return pull_; }

  /// The Fourier transform of the smooth potential, for k > 0.
  double transform(double k) const;
  /// The integral of the rest of the potential over all space.
  double rest_integral() const { return rest_integral_; }

 private:
  void fit_blob();
  void tabulate(double softening);

  double sharpness_;
  std::array<double, kDegree + 2> potential_{};
  std::array<double, kDegree + 1> pull_{};
  std::vector<double> table_;  // The transform over Newton's, up to the sharpness.
  double rest_integral_ = 0;
};

/// By Horner's rule.
template <class T, class Coefficient, std::size_t kCount>
__attribute__((always_inline)) inline T polynomial_at(
    const std::array<Coefficient, kCount>& coefficients, const T& x) {
  T sum = coefficients[kCount - 1] - T{};
#pragma GCC unroll 16
  for (std::size_t i = kCount - 1; i > 0; --i) sum = sum * x + coefficients[i - 1];
  return sum;
}

}  // namespace epocharray::trees::gravity
