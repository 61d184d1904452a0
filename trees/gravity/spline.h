// The field of a multipole with the cubic spline's softening. It differs from that of fields.h by a
// factor on each derivative with respect to r^2 / 2. Beyond the spline's reach those factors are 1.
//
// The potential has four continuous derivatives, so a Taylor series that straddles one of the
// spline's joints converges about as well as Plummer's does at that distance.
#pragma once

#include "trees/gravity/fields.h"

namespace epocharray::trees::gravity {
namespace {

/// Only for their types: a number, and that of a vector's lanes.
inline double element_of(double number) { return number; }
template <class Vector>
EA_INLINE inline auto element_of(const Vector& vector) {
  return vector[0];
}

/// Those factors up to `Order`, for r as in fields.h: the larger of the distance and the reach.
template <int Order, class T>
struct SplineFactors {
  /// `q` is the distance over that r.
  EA_INLINE explicit SplineFactors(const T& q) {
    const T least = T{} + 1e-3f;  // What is divided by q is multiplied by higher powers of it.
    const T p = 1 / (q > least ? q : least), p2 = p * p, p3 = p2 * p, q2 = q * q;
    const auto set = [&](int order, const T& inner, const T& outer) EA_INLINE {
      if (order <= Order) of[order] = q < 0.5f ? inner : q < 1.0f ? outer : T{} + 1;
    };
    // The terms cancel, so constants of float32 would put a walk in float64 off by 1e-6.
    using Real = decltype(element_of(q));
    set(0, Real(2.8) + q2 * (-Real(16) / 3 + q2 * (Real(9.6) - Real(6.4) * q)),
        Real(3.2) - Real(1) / 15 * p +
            q2 * (-Real(32) / 3 + q * (16 + q * (-Real(9.6) + Real(32) / 15 * q))));
    set(1, Real(32) / 3 + q2 * (-Real(38.4) + 32 * q),
        Real(64) / 3 - Real(1) / 15 * p3 + q * (-48 + q * (Real(38.4) - Real(32) / 3 * q)));
    set(2, 25.6f - 32 * q, -25.6f + 32.f / 3 * q + p * (16 - 1.f / 15 * p2 * p2));
    set(3, 6.4f * p, p * (-32.f / 15 + p2 * (3.2f - 1.f / 15 * p2 * p2)));
    set(4, 32.f / 35 * p3, p3 * (-32.f / 105 + p2 * (48.f / 35 - 1.f / 15 * p2 * p2)));
  }

  T of[Order + 1];
};

/// Like Sighting, with the spline's softening.
template <class T, class Source = Cell>
class SplineSighting {
 public:
  /// `inverse` is 1 / r, and `q` the distance over r.
  EA_INLINE SplineSighting(const Source& source, const T (&separation)[3], const T& inverse,
                           const T& q)
      : factors(q),
        source_(source),
        potential_(source.mass * inverse),
        angle_(source.radius * inverse) {
    pull = potential_ * inverse;
    unroll<0, 3>([&](auto i) EA_INLINE { u[i] = separation[i] * inverse; });
    unroll<0, 3>([&](auto i) EA_INLINE {
      qu_[i] = moment(kMoment<i, 0>) * u[0] + moment(kMoment<i, 1>) * u[1] +
               moment(kMoment<i, 2>) * u[2] + source.trace * u[i];
    });
    uqu_ = dot(u, qu_);
    radial_ = -2.5f * factors.of[3] * uqu_ + 1.5f * source.trace * factors.of[2];
  }

  EA_INLINE void add_field(T* field) const {
    const T* f = factors.of;
    const auto* traces = source_.third_traces;
    const T trace = u[0] * traces[0] + u[1] * traces[1] + u[2] * traces[2];
    T ouu[3];
    unroll<0, 3>([&](auto i) EA_INLINE {
      ouu[i] = u[0] * (moment(kMoment<i, 0, 0>) * u[0] +
                       2 * (moment(kMoment<i, 0, 1>) * u[1] + moment(kMoment<i, 0, 2>) * u[2])) +
               u[1] * (moment(kMoment<i, 1, 1>) * u[1] + 2 * moment(kMoment<i, 1, 2>) * u[2]) +
               u[2] * (moment(kMoment<i, 2, 2>) * u[2]) - dot(u, u) * traces[i] - 2 * trace * u[i];
    });
    const T ouuu = dot(u, ouu);
    const T quadrupole = 0.5f * (f[2] * uqu_ - f[1] * source_.trace);
    const T octupole = 1.f / 3 * f[3] * ouuu + f[2] * trace;
    field[0] += potential_ * (f[0] + angle_ * angle_ * (quadrupole + angle_ * octupole));
    const T across = pull * angle_ * angle_;
    const T along_u =
        across * (radial_ - angle_ * (5 * f[3] * trace + 7.f / 3 * f[4] * ouuu)) - pull * f[1];
    unroll<0, 3>([&](auto i) EA_INLINE {
      field[1 + i] +=
          along_u * u[i] + across * (f[2] * (qu_[i] + angle_ * traces[i]) + angle_ * f[3] * ouu[i]);
    });
  }

  /// Adds `weight` times the second derivatives to `tide`: xx, xy, xz, yy, yz, zz.
  EA_INLINE void add_tide(const T& weight, T* tide) const {
    const T* f = factors.of;
    const T scaled = weight * angle_ * angle_;
    const T with_uu =
        3 * weight * f[2] + scaled * (17.5f * (f[4] * uqu_) - 7.5f * source_.trace * f[3]);
    unroll<0, 6>([&](auto n) EA_INLINE {
      constexpr Powers k = powers_at(kFirstMoment + n);
      constexpr int i = k.first_axis(), j = (k - along(i)).first_axis();
      tide[n] += with_uu * u[i] * u[j] +
                 scaled * (f[2] * moment(n) - 5 * f[3] * (u[i] * qu_[j] + u[j] * qu_[i]));
      if constexpr (i == j) tide[n] += scaled * (radial_ + f[2] * source_.trace) - weight * f[1];
    });
  }

  const SplineFactors<kOrder, T> factors;
  T u[3];
  T pull;

 private:
  EA_INLINE auto moment(int index) const { return source_.weighted[index]; }

  const Source& source_;
  T potential_;
  T angle_;
  T qu_[3];
  T uqu_;
  T radial_;
};

}  // namespace
}  // namespace epocharray::trees::gravity
