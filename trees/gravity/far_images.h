// The field of all periodic images of a tree but the nearest, with the uniform background that
// cancels their mass. Inside the box it is smooth, and so one polynomial.
#pragma once

#include <tuple>
#include <vector>

#include "trees/gravity/softening.h"

namespace epocharray::trees::gravity {

/// A periodic box, in the solver's units.
struct Lattice {
  Position lengths;
  std::array<int, 3> near;  ///< The walk visits images -near to near on each axis.

  double longest() const { return std::ranges::max(lengths); }
  double volume() const { return lengths[0] * lengths[1] * lengths[2]; }
};

/// What Plummer's softening adds to the mean potential of a unit mass, if only its nearest image is
/// softened. Over all images the sum would diverge.
double mean_softening_potential(const Lattice& lattice, double softening);

class FarImages {
 public:
  static constexpr int kMaxDegree = 23;

  /// Reads the top of the tree. `precision` is the error that the acceleration may have, in units
  /// of the mean density times the longest side. Far images are beyond a spline's reach.
  FarImages(TreeReader& tree, const Kinds& kinds, const Units& units, const Lattice& lattice,
            const Softening& softening, double precision);

  /// Adds the potential to field[0], and the acceleration to the next three, at `origin` plus
  /// `offset`. T is double, or a vector of floats.
  template <class Scalar, class T>
  EA_INLINE void add_field(const double* origin, const T (&offset)[3], T* field) const {
    T value[3][kMaxDegree + 1], slope[3][kMaxDegree + 1];
    for (int axis = 0; axis < 3; ++axis) {
      const Scalar scale = scale_[axis], start = origin[axis] * scale_[axis] - 1;
      chebyshev<Scalar>(start + offset[axis] * scale, scale, value[axis], slope[axis]);
    }
    const Scalar* coefficient = std::get<std::vector<Scalar>>(coefficients_).data();
    T sum[4] = {};
    for (int i = degree_; i >= 0; --i) {
      T plane{}, plane_y{}, plane_z{};
      for (int j = degree_ - i; j >= 0; --j) {
        T line{}, line_z{};
        for (int k = degree_ - i - j; k >= 0; --k, ++coefficient) {
          line += *coefficient * value[2][k];
          line_z += *coefficient * slope[2][k];
        }
        plane += line * value[1][j];
        plane_y += line * slope[1][j];
        plane_z += line_z * value[1][j];
      }
      sum[0] += plane * value[0][i];
      sum[1] += plane * slope[0][i];
      sum[2] += plane_y * value[0][i];
      sum[3] += plane_z * value[0][i];
    }
    for (int i = 0; i < 4; ++i) field[i] += sum[i];
  }

 private:
  /// The polynomials at `x`, and `scale` times their derivatives.
  template <class Scalar, class T>
  EA_INLINE void chebyshev(const T& x, Scalar scale, T* value, T* slope) const {
    const T twice = x + x;
    value[0] = T{} + 1;
    value[1] = x;
    slope[0] = T{};
    slope[1] = T{} + scale;
    for (int n = 2; n <= degree_; ++n) {
      value[n] = twice * value[n - 1] - value[n - 2];
      slope[n] = twice * slope[n - 1] - slope[n - 2] + 2 * scale * value[n - 1];
    }
  }

  int degree_;
  Position scale_;  // Takes a side of the box to a length of 2.
  /// The coefficients of the products of Chebyshev polynomials up to the total degree `degree_`.
  /// The highest come first, so that small terms are summed before large ones. Walks need them
  /// in float64.
  std::tuple<std::vector<float>, std::vector<double>> coefficients_;
};

}  // namespace epocharray::trees::gravity
