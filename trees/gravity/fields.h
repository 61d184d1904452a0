// The field of a multipole, and its derivatives, in the dimensionless terms of operators.h.
//
// Let u be the separation over r, where r includes the softening. A derivative of the potential is
// then a polynomial in u, times a power of 1 / r. Contracting the moments with u first takes half
// the arithmetic of forming the tensors of derivatives. The moments are traceless, which saves
// another fifth. With softening the potential is not harmonic, and the traces add terms of their
// own.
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
  EA_INLINE Bearing(const T (&separation)[3], const T& per_r) { set(separation, per_r); }
  /// The same. GCC would assign a whole Bearing through the stack, 16 bytes at a time.
  EA_INLINE void set(const T (&separation)[3], const T& per_r) {
    unroll<0, 3>([&](auto i) EA_INLINE { u[i] = separation[i] * per_r; });
    inverse = per_r;
  }

  T u[3];
  T inverse;
};

/// A source cell as seen from a target's centre. Either of them may be a vector of lanes. Unless
/// `kTraces`, the terms of the traces are left out: they go as the square of softening / r.
template <bool kTraces, class T, class Source = Cell>
class Sighting {
 public:
  EA_INLINE Sighting(const Source& source, const Bearing<T>& bearing)
      : source_(source),
        u_(bearing.u),
        potential_(source.mass * bearing.inverse),
        angle_(source.radius * bearing.inverse) {
    pull = potential_ * bearing.inverse;
    unroll<0, 3>([&](auto i) EA_INLINE { w_[i] = u_[i] * angle_; });
    unroll<0, 3>([&](auto i) EA_INLINE {
      qw_[i] = moment(kMoment<i, 0>) * w_[0] + moment(kMoment<i, 1>) * w_[1] +
               moment(kMoment<i, 2>) * w_[2];
    });
    quadrupole_ = dot(w_, qw_);
    if constexpr (kTraces) {
      softened_ = angle_ * angle_ - w_[0] * w_[0] - w_[1] * w_[1] - w_[2] * w_[2];
      quadrupole_ -= source.trace * softened_;
    }
  }

  /// Adds the potential to field[0], and the acceleration to the next three.
  EA_INLINE void add_field(T* field) const {
    const auto& [x, y, z] = w_;
    const T harmonics[] = {x * x - z * z, y * y - z * z, (x + x) * y, (x + x) * z, (y + y) * z};
    T slope[3];  // Of the second and third moments' terms, with respect to w.
    unroll<0, 3>([&](auto i) EA_INLINE {
      slope[i] = qw_[i] + moment(kMoment<i, 0, 0>) * harmonics[0] +
                 moment(kMoment<i, 1, 1>) * harmonics[1] + moment(kMoment<i, 0, 1>) * harmonics[2] +
                 moment(kMoment<i, 0, 2>) * harmonics[3] + moment(kMoment<i, 1, 2>) * harmonics[4];
    });
    T both = dot(w_, slope);  // Twice the second moments' term, and three times the third's.
    if constexpr (kTraces) {
      const auto* traces = source_.third_traces;
      unroll<0, 3>([&](auto i) EA_INLINE { slope[i] += softened_ * traces[i]; });
      both += softened_ * (3.0f * (x * traces[0] + y * traces[1] + z * traces[2]) - source_.trace);
    }
    const T series = 1.0f + (1.0f / 6) * quadrupole_ + (1.0f / 3) * both;
    field[0] += potential_ * series;
    const T radial = pull * (series + (both + both)), across = pull * angle_;
    unroll<0, 3>([&](auto i) EA_INLINE {
      field[1 + i] = field[1 + i] + across * slope[i] - radial * u_[i];
    });
  }

  /// Adds `weight` times the second derivatives to `tide`: xx, xy, xz, yy, yz, zz. The diagonal
  /// ones are halved, and lack a common part, which goes to `isotropic`.
  EA_INLINE void add_tide(const T& weight, T* tide, T& isotropic) const {
    const T with_u = weight * (1.5f + 8.75f * quadrupole_), scaled = weight * angle_;
    const T with_qw = -5.0f * scaled, with_q = scaled * angle_;
    T y[3];
    unroll<0, 3>([&](auto i) EA_INLINE { y[i] = with_u * u_[i] + with_qw * qw_[i]; });
    unroll<0, 6>([&](auto n) EA_INLINE {
      constexpr Powers k = powers_at(kFirstMoment + n);
      constexpr int i = k.first_axis(), j = (k - along(i)).first_axis();
      tide[n] = tide[n] + (i == j ? 0.5f * with_q : with_q) * moment(n) + u_[i] * y[j];
      if constexpr (i != j) tide[n] += u_[j] * y[i];
    });
    isotropic -= weight * (1.0f + 2.5f * quadrupole_);
  }

  T pull;  ///< mass / r^2

 private:
  EA_INLINE auto moment(int index) const { return source_.weighted[index]; }

  const Source& source_;
  const T (&u_)[3];
  T potential_;
  T angle_;       // The source's radius / r.
  T w_[3];        // u times that angle. Each moment's term is a polynomial in it, times mass / r.
  T qw_[3];       // The weighted second moments times w.
  T quadrupole_;  // Twice their term.
  T softened_;    // The square of the angle times softening / r.
};

/// xx, xy, xz, yy, yz and zz of a vector.
template <class T>
struct Products {
  EA_INLINE void set(const T (&u)[3]) {
    unroll<0, 6>([&](auto i) EA_INLINE { of[i] = monomial<kFirstMoment + i>(u); });
  }

  T of[6];
};

/// The derivatives of rank 3 or 4, summed over many sources that are treated as point masses. Only
/// weighted powers of u are summed for each source; `for_each_term` turns those sums into
/// derivatives, once.
template <int Rank, class T>
class PowerSums {
 public:
  EA_INLINE PowerSums() {
    unroll<0, terms_through(Rank)>([&](auto i) EA_INLINE { sums_[i] = T{}; });
  }

  /// `weight_of(j)` is the weight for the terms that have the j-th derivative of kRadial. Only the
  /// powers from the index kBegin to kEnd are added, for callers that have few registers.
  template <int kBegin = 0, int kEnd = terms_through(Rank)>
  EA_INLINE void add(const auto& weight_of, const T (&u)[3], const Products<T>& products) {
    unroll<kBegin, kEnd>([&](auto i) EA_INLINE {
      constexpr Powers k = powers_at(i);
      if constexpr (k.rank() == Rank) {
        // The weight goes to a power of one axis, so three such factors serve all terms.
        constexpr int a = k.of[0] >= Rank - 2 ? 0 : k.of[1] >= Rank - 2 ? 1 : 2;
        constexpr Powers first = Rank == 3 ? along(a) : along(a, a);
        sums_[i] += (weight_of(Rank) * power_at<first.index()>(u, products)) *
                    power_at<(k - first).index()>(u, products);
      } else if constexpr ((Rank - k.rank()) % 2 == 0) {
        sums_[i] += weight_of((Rank + k.rank()) / 2) * power_at<i>(u, products);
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
  template <int kIndex>
  EA_INLINE static T power_at(const T (&u)[3], const Products<T>& products) {
    if constexpr (kIndex < kFirstMoment) {
      return monomial<kIndex>(u);
    } else {
      return products.of[kIndex - kFirstMoment];
    }
  }

  T sums_[terms_through(Rank)];
};

}  // namespace
}  // namespace epocharray::trees::gravity
