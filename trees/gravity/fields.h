// The field of a multipole, and its derivatives, in the dimensionless terms of operators.h.
//
// Let u be the separation over r, where r includes the softening. A derivative of the potential is
// then a polynomial in u, times a power of 1 / r. Contracting the moments with u first takes half
// the arithmetic of forming the tensors of derivatives. No trace is dropped: with softening, the
// potential is not harmonic.
#pragma once

#include "trees/gravity/cell.h"
#include "trees/gravity/operators.h"

namespace epocharray::trees::gravity {
namespace {

/// The j-th derivative of 1 / r with respect to r^2 / 2, at r = 1.
constexpr float kRadial[] = {1, -1, 3, -15, 105};

template <class T>
EA_INLINE inline T dot(const T (&a)[3], const T (&b)[3]) {
  return a[0] * b[0] + a[1] * b[1] + a[2] * b[2];
}

/// The direction from a source to a target, and 1 / r.
template <class T>
struct Bearing {
  Bearing() = default;
  /// `separation` is the target's position minus the source's.
  EA_INLINE Bearing(const T (&separation)[3], const T& inverse)
      : u{separation[0] * inverse, separation[1] * inverse, separation[2] * inverse},
        inverse(inverse) {}

  T u[3];
  T inverse;
};

/// A source cell as seen from a target's centre. Either of them may be a vector of lanes.
template <class T, class Source = Cell>
class Sighting {
 public:
  /// `separation` is the target's position minus the source's, and `inverse` is 1 / r.
  EA_INLINE Sighting(const Source& source, const T (&separation)[3], const T& inverse)
      : Sighting(source, Bearing<T>(separation, inverse)) {}
  EA_INLINE Sighting(const Source& source, const Bearing<T>& bearing)
      : u{bearing.u[0], bearing.u[1], bearing.u[2]},
        source_(source),
        potential_(source.mass * bearing.inverse),
        angle_(source.radius * bearing.inverse) {
    pull = potential_ * bearing.inverse;
    unroll<0, 3>([&](auto i) EA_INLINE {
      qu_[i] = moment(kMoment<i, 0>) * u[0] + moment(kMoment<i, 1>) * u[1] +
               moment(kMoment<i, 2>) * u[2];
    });
    quadrupole_ = u[0] * qu_[0] - source.trace + u[1] * qu_[1] + u[2] * qu_[2];
    angle_squared_ = angle_ * angle_;
    radial_ = -2.5f * quadrupole_ - source.trace;
  }

  /// Adds the potential to field[0], and the acceleration to the next three.
  EA_INLINE void add_field(T* field) const {
    const T twice[2] = {u[0] + u[0], u[1] + u[1]};
    const T pairs[6] = {u[0] * u[0], twice[0] * u[1], twice[0] * u[2],
                        u[1] * u[1], twice[1] * u[2], u[2] * u[2]};
    const auto* traces = source_.third_traces;
    T ouu[3];
    unroll<0, 3>([&](auto i) EA_INLINE {
      ouu[i] = traces[i] + moment(kMoment<i, 0, 0>) * pairs[0] +
               moment(kMoment<i, 0, 1>) * pairs[1] + moment(kMoment<i, 0, 2>) * pairs[2] +
               moment(kMoment<i, 1, 1>) * pairs[3] + moment(kMoment<i, 1, 2>) * pairs[4] +
               moment(kMoment<i, 2, 2>) * pairs[5];
    });
    const T trace = u[0] * traces[0] + u[1] * traces[1] + u[2] * traces[2], doubled = trace + trace;
    const T octupole = angle_ * (doubled + u[0] * ouu[0] + u[1] * ouu[1] + u[2] * ouu[2]);
    field[0] = field[0] +
               potential_ * (1.0f + angle_squared_ * (0.5f * quadrupole_ + (1.0f / 3) * octupole));
    const T across = pull * angle_squared_;
    const T along_u = across * (radial_ + angle_ * doubled - (7.0f / 3) * octupole) - pull;
    unroll<0, 3>([&](auto i) EA_INLINE {
      field[1 + i] = field[1 + i] + along_u * u[i] + across * (qu_[i] + angle_ * ouu[i]);
    });
  }

  /// Adds `weight` times the second derivatives to `tide`: xx, xy, xz, yy, yz, zz. The diagonal
  /// ones are halved, and lack a common part, which goes to `isotropic`.
  EA_INLINE void add_tide(const T& weight, T* tide, T& isotropic) const {
    const T scaled = weight * angle_squared_;
    const T with_u = 1.5f * weight + scaled * (-3.75f * quadrupole_ - 5.0f * radial_);
    const T with_qu = -5.0f * scaled, with_q[2] = {0.5f * scaled, scaled};
    T y[3];
    unroll<0, 3>([&](auto i) EA_INLINE { y[i] = with_u * u[i] + with_qu * qu_[i]; });
    unroll<0, 6>([&](auto n) EA_INLINE {
      constexpr Powers k = powers_at(kFirstMoment + n);
      constexpr int i = k.first_axis(), j = (k - along(i)).first_axis();
      tide[n] = tide[n] + u[i] * y[j] + with_q[i != j] * moment(n);
      if constexpr (i != j) tide[n] = tide[n] + u[j] * y[i];
    });
    isotropic = isotropic + (scaled * radial_ - weight);
  }

  T u[3];
  T pull;  ///< mass / r^2

 private:
  EA_INLINE auto moment(int index) const { return source_.weighted[index]; }

  const Source& source_;
  T potential_;
  T angle_;  // The source's radius / r.
  T angle_squared_;
  T qu_[3];       // The weighted second moments times u.
  T quadrupole_;  // Twice their term in the potential, over mass / r and the squared angle.
  T radial_;      // Their term in the acceleration along u, over `pull` and the squared angle.
};

/// The derivatives of one rank, summed over many sources that are treated as point masses. Only
/// weighted powers of u are summed for each source; `for_each_term` turns those sums into
/// derivatives, once.
template <int Rank, class T>
class PowerSums {
 public:
  EA_INLINE PowerSums() {
    unroll<0, terms_through(Rank)>([&](auto i) EA_INLINE { sums_[i] = T{}; });
  }

  EA_INLINE void add(const T& weight, const T (&u)[3]) {
    add_weighted([&](int) EA_INLINE { return weight; }, u);
  }

  /// `weight_of(j)` is the weight for the terms that have the j-th derivative of kRadial.
  EA_INLINE void add_weighted(const auto& weight_of, const T (&u)[3]) {
    unroll<0, terms_through(Rank)>([&](auto i) EA_INLINE {
      constexpr Powers k = powers_at(i);
      if constexpr (k.rank() == Rank) {
        // In two factors, each of which other terms need too.
        constexpr int a = k.first_axis(), b = (k - along(a)).first_axis();
        constexpr int rest = (k - along(a, b)).index();
        sums_[i] = sums_[i] + (u[a] * u[b]) * (weight_of(Rank) * monomial<rest>(u));
      } else if constexpr ((Rank - k.rank()) % 2 == 0) {
        sums_[i] = sums_[i] + weight_of((Rank + k.rank()) / 2) * monomial<i>(u);
      }
    });
  }

  /// Calls add(index, value) for each contribution to a derivative.
  /// Each pair of equal indices may give either two factors of u or none (Hobson's formula).
  EA_INLINE void for_each_term(const auto& add) const {
    unroll<terms_through(Rank - 1), terms_through(Rank)>([&](auto n) EA_INLINE {
      unroll<0, terms_through(Rank / 2)>([&](auto p) EA_INLINE {
        constexpr Powers k = powers_at(decltype(n)::value), pairs = powers_at(p);
        if constexpr (constexpr Powers rest = k - pairs - pairs; rest.valid()) {
          constexpr int index = rest.index();
          constexpr float factor = kRadial[Rank - pairs.rank()] * k.factorials() /
                                   (rest.factorials() * pairs.factorials() << pairs.rank());
          add(n, factor * sums_[index]);
        }
      });
    });
  }

 private:
  T sums_[terms_through(Rank)];
};

}  // namespace
}  // namespace epocharray::trees::gravity
