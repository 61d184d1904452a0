// The pulls of one source's points on a register of targets.
#pragma once

#include "trees/gravity/simd/law.h"

namespace epocharray::trees::gravity {
namespace {

template <class Law>
class Pairs {
 public:
  /// The potential and the acceleration are added to `sum`.
  EA_INLINE Pairs(const Law& law, const Cell& source, Register (&sum)[4])
      : sum_(sum),
        added_(law.added(source)),
        reach_(Law::kSpline ? spline_reach(law.softening.with(source)) : 0) {}

  EA_INLINE void add(const Bunch& bunch, int i, float mass) {
    add_at(bunch.position[0][i], bunch.position[1][i], bunch.position[2][i], mass, added_);
  }

  /// The lanes that are `same` hold this very point. To them it is far away, and has no mass.
  EA_INLINE void add_but_to(Mask same, const Bunch& bunch, int i) {
    add_at(bunch.position[0][i], bunch.position[1][i], bunch.position[2][i],
           select(same, Register{}, splat(bunch.mass[i])), select(same, splat(1e37f), added_));
  }

  EA_INLINE void add_at_centre(float mass) { add_at(0, 0, 0, mass, added_); }

  Register at[3];   ///< Where the targets are, from the source's centre.
  Register tide{};  ///< The sum of the pulls over the distances.

 private:
  EA_INLINE void add_at(float x, float y, float z, auto mass, Register added) {
    const Register toward[3] = {x - at[0], y - at[1], z - at[2]};
    const Register squared = squared_length(toward, added);
    Register potential, pull;
    if (Law::kSpline && at_most(squared, splat(reach_ * reach_)) != 0) {
      const SplineDistance distance(squared, reach_);
      const SplineFactors<1, Register> factors(distance.q);
      potential = mass * distance.inverse;
      pull = potential * power<2>(distance.inverse) * factors.of[1];
      potential *= factors.of[0];
    } else {
      const Register inverse = inverse_root<Law::kRefined>(squared);
      potential = mass * inverse;
      pull = potential * (inverse * inverse);
    }
    tide += pull;
    sum_[0] += potential;
    unroll<0, 3>([&](auto axis) EA_INLINE { sum_[1 + axis] += pull * toward[axis]; });
  }

  Register (&sum_)[4];
  const Register added_;
  const float reach_;
};

}  // namespace
}  // namespace epocharray::trees::gravity
