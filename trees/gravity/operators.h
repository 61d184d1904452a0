// The arithmetic of Cartesian Taylor expansions, for scalars and for vectors of lanes alike.
//
// The potential of a unit mass is (r^2 + softening^2)^(-1/2), counted positive, so that its
// gradient is the acceleration. Every coefficient is made dimensionless by its cell's radius, so
// that float32 neither overflows nor underflows however deep the tree is:
//   moment[k] = the mass-weighted mean of ((centre - x) / radius)^k
//   local[k]  = the k-th derivative of the potential, times radius^(|k| - 1) if |k| > 0
// So local[0] is the potential at the centre, and local[1..3] the acceleration.
//
// Each kernel file includes this under its own instruction set, hence the unnamed namespace.
#pragma once

#include "trees/gravity/indices.h"

namespace epocharray::trees::gravity {
namespace {

template <int Begin, int... Offsets, class Body>
EA_INLINE inline void unroll(std::integer_sequence<int, Offsets...>, Body&& body) {
  (body(std::integral_constant<int, Begin + Offsets>{}), ...);
}

/// Calls body(i) for Begin <= i < End, where i is a constant expression.
template <int Begin, int End, class Body>
EA_INLINE inline void unroll(Body&& body) {
  if constexpr (Begin < End) unroll<Begin>(std::make_integer_sequence<int, End - Begin>{}, body);
}

/// Calls body(value), where the value is a constant expression.
EA_INLINE inline void with_constant(bool value, const auto& body) {
  value ? body(std::true_type{}) : body(std::false_type{});
}

template <int Exponent, class T>
EA_INLINE inline T power(const T& base) {
  if constexpr (Exponent == 1) {
    return base;
  } else {
    const T half = power<Exponent / 2>(base);
    return Exponent % 2 == 0 ? half * half : half * half * base;
  }
}

/// The term at `Index`, for the point `v`.
template <int Index, class T>
EA_INLINE inline T monomial(const T (&v)[3]) {
  if constexpr (Index == 0) {
    return T{} + 1.0f;
  } else if constexpr (Index < kFirstMoment) {
    return v[Index - 1];
  } else {
    constexpr int axis = powers_at(Index).first_axis();
    return v[axis] * monomial<(powers_at(Index) - along(axis)).index()>(v);
  }
}

/// Local to local: the terms of `parent`, about a child's centre. `offset` and
/// `child_radius` are in units of the parent's radius.
template <class T>
EA_INLINE inline void shift_local(const float* parent, float parent_radius, const T (&offset)[3],
                                  const T& child_radius, T* child) {
  T terms[kLocalTerms];
  unroll<0, kLocalTerms>([&](auto k) EA_INLINE {
    constexpr float share = 1.0f / powers_at(k).factorials();
    terms[k] = T(share) * monomial<k>(offset);
  });
  T scale = T(parent_radius);
  unroll<0, kOrder + 1>([&](auto rank) EA_INLINE {
    constexpr int kTerms = terms_through(kOrder - rank);
    if constexpr (rank == 1) scale = T(1.0f);
    if constexpr (rank > 1) scale = scale * child_radius;
    unroll<terms_through(rank - 1), terms_through(rank)>([&](auto n) EA_INLINE {
      T total = T(n == 0 ? 0.0f : parent[n]);
      unroll<1, kTerms>([&](auto k) EA_INLINE {
        constexpr int both = (powers_at(decltype(n)::value) + powers_at(k)).index();
        total = total + T(parent[both]) * terms[k];
      });
      child[n] = n == 0 ? T(parent[0]) + scale * total : scale * total;
    });
  });
}

/// The value and the gradient of a polynomial, by Horner's rule in one axis after the other. This
/// call sums the terms that are the term `kPrefix` times powers of the axes from `kAxis` on.
template <int kAxis, int kPrefix, class T>
EA_INLINE inline void horner(const float* coefficients, const T (&at)[3], T (&sum)[4]) {
  constexpr int kDegree = kOrder - powers_at(kPrefix).rank();
  if constexpr (kAxis == 3 || kDegree == 0) {
    sum[0] = coefficients[kPrefix] - T{};
  } else {
    T higher[4];
    horner<kAxis + 1, kPrefix>(coefficients, at, sum);
    horner<kAxis, (powers_at(kPrefix) + along(kAxis)).index()>(coefficients, at, higher);
    sum[0] += at[kAxis] * higher[0];
    sum[1 + kAxis] = higher[0];
    if constexpr (kDegree > 1)
      unroll<1 + kAxis, 4>([&](auto i) EA_INLINE { sum[i] += at[kAxis] * higher[i]; });
  }
}

/// Multipole to multipole: adds a child's moments to its parent's. `offset` is the parent's centre
/// minus the child's; it and `child_radius` are in units of the parent's radius.
EA_INLINE inline void add_moments(const float* child, float mass_share, const float (&offset)[3],
                                  float child_radius, float* parent) {
  float terms[terms_through(kOrder - 1)];
  unroll<0, terms_through(kOrder - 1)>([&](auto k) EA_INLINE { terms[k] = monomial<k>(offset); });
  unroll<0, kMoments>([&](auto i) EA_INLINE { parent[i] += mass_share * terms[i + kFirstMoment]; });
  float weight = mass_share * child_radius;
  unroll<2, kOrder>([&](auto rank) EA_INLINE {
    constexpr int kTerms = terms_through(kOrder - 1 - rank);
    weight *= child_radius;
    unroll<terms_through(rank - 1), terms_through(rank)>([&](auto m) EA_INLINE {
      const float moment = weight * child[m - kFirstMoment];
      unroll<0, kTerms>([&](auto k) EA_INLINE {
        constexpr Powers a = powers_at(decltype(m)::value), b = powers_at(k);
        constexpr int both = (a + b).index();
        constexpr float binomial = (a + b).factorials() / (a.factorials() * b.factorials());
        parent[both - kFirstMoment] += binomial * moment * terms[k];
      });
    });
  });
}

}  // namespace
}  // namespace epocharray::trees::gravity
