// Multi-indices of symmetric Cartesian tensors.
#pragma once

#include <type_traits>
#include <utility>

#define EA_INLINE __attribute__((always_inline))

namespace epocharray::trees::gravity {

/// The highest derivative of the potential that an interaction uses. Cells carry moments up to one
/// rank less, as the force takes one derivative. The formulas in fields.h are for this order.
inline constexpr int kOrder = 4;

constexpr int factorial(int n) { return n < 2 ? 1 : n * factorial(n - 1); }

/// The exponents of x, y and z in one term of a Taylor series.
struct Powers {
  int of[3] = {};

  constexpr int rank() const { return of[0] + of[1] + of[2]; }
  /// The position among all terms, ordered by rank: 1, x, y, z, xx, xy, xz, yy, yz, zz, xxx, ...
  constexpr int index() const {
    const int yz = of[1] + of[2];
    return rank() * (rank() + 1) * (rank() + 2) / 6 + yz * (yz + 1) / 2 + of[2];
  }
  constexpr int factorials() const {
    return factorial(of[0]) * factorial(of[1]) * factorial(of[2]);
  }
  constexpr int first_axis() const { return of[0] > 0 ? 0 : of[1] > 0 ? 1 : 2; }
  constexpr bool valid() const { return of[0] >= 0 && of[1] >= 0 && of[2] >= 0; }

  constexpr Powers operator+(const Powers& other) const {
    return {of[0] + other.of[0], of[1] + other.of[1], of[2] + other.of[2]};
  }
  constexpr Powers operator-(const Powers& other) const {
    return {of[0] - other.of[0], of[1] - other.of[1], of[2] - other.of[2]};
  }
};

/// The product of these coordinates, where 0 is x.
template <class... Axes>
constexpr Powers along(Axes... axes) {
  Powers result;
  (++result.of[static_cast<int>(axes)], ...);
  return result;
}

/// How many terms have at most this rank.
constexpr int terms_through(int rank) { return (rank + 1) * (rank + 2) * (rank + 3) / 6; }

constexpr Powers powers_at(int index) {
  for (int rank = 0;; ++rank) {
    for (int yz = 0; yz <= rank; ++yz) {
      for (int z = 0; z <= yz; ++z) {
        if (index-- == 0) return {rank - yz, yz - z, z};
      }
    }
  }
}

/// Moments start at rank 2: rank 0 is the mass, and rank 1 vanishes about the centre of mass.
inline constexpr int kFirstMoment = terms_through(1);
inline constexpr int kMoments = terms_through(kOrder - 1) - kFirstMoment;
inline constexpr int kLocalTerms = terms_through(kOrder);

template <int... Axes>
inline constexpr int kTerm = along(Axes...).index();
template <int... Axes>
inline constexpr int kMoment = kTerm<Axes...> - kFirstMoment;

}  // namespace epocharray::trees::gravity
