// The part of the force that the mesh leaves out, on one register of targets.
#pragma once

#include "trees/gravity/simd/law.h"

namespace epocharray::trees::gravity {
namespace {

/// As in split.h, which is not compiled for this instruction set, and so can't return a Register.
template <std::size_t kCount>
EA_INLINE inline Register polynomial_at(const std::array<float, kCount>& coefficients,
                                        const Register& x) {
  Register sum = splat(coefficients[kCount - 1]);
  unroll<1, kCount>([&](auto i) EA_INLINE { sum = sum * x + coefficients[kCount - 1 - i]; });
  return sum;
}

template <Kernel kKernel>
class ShortRangeSum {
 public:
  EA_INLINE ShortRangeSum(const PairLaw& law, const FloatPoints& targets, std::size_t first)
      : law_(law), length_(load_register(&targets.length[first])) {
    for (int axis = 0; axis < 3; ++axis) {
      const float* column = &targets.position[axis][first];
      at_[axis] = load_register(column);
      const auto [low, high] = std::minmax_element(column, column + kWidth);
      centre_[axis] = (*low + *high) / 2;
      half_width_[axis] = (*high - *low) / 2;
    }
  }

  /// Sources are first tested against the targets' box, a register of them at a time.
  EA_INLINE void add(const FloatPoints& sources) {
    const float* columns[3] = {sources.position[0].data(), sources.position[1].data(),
                               sources.position[2].data()};
    for (std::size_t first = 0; first < sources.count; first += kWidth) {
      Register gap[3];
      unroll<0, 3>([&](auto axis) EA_INLINE {
        const Register away = load_register(columns[axis] + first) - centre_[axis];
        gap[axis] = kLarger(kLarger(away, -away) - half_width_[axis], Register{});
      });
      for (Mask near = at_most(squared_length(gap, Register{}), splat(1)); near != 0;
           near &= near - 1) {
        const std::size_t i = first + __builtin_ctz(near);
        add_one({columns[0][i] - at_[0], columns[1][i] - at_[1], columns[2][i] - at_[2]},
                sources.mass[i], sources.length[i]);
      }
    }
  }

  EA_INLINE void store(ShortRange& result, int lane) const {
    for (int i = 0; i < 4; ++i)
      __builtin_memcpy(&result.field[i][lane], &sum_[i], sizeof(Register));
    __builtin_memcpy(&result.coincident[lane], &coincident_, sizeof(Register));
    __builtin_memcpy(&result.tide[lane], &tide_, sizeof(Register));
  }

 private:
  EA_INLINE void add_one(const Register (&toward)[3], float mass, float length) {
    const Register squared = squared_length(toward, Register{});
    const Register pair_length = kLarger(length_, splat(length));
    Register potential = inverse_root<true>(
        kKernel == Kernel::plummer ? squared + pair_length * pair_length : squared);
    Register pull = power<3>(potential);
    if (at_most(squared, splat(law_.close_squared)) != 0) [[unlikely]] {
      if constexpr (kKernel == Kernel::spline) {
        const Register per_reach = 1 / (float{kSplineReach} * pair_length),
                       inverse = kSmaller(per_reach, potential);
        const SplineFactors<1, Register> factors(squared * potential * per_reach);
        potential = inverse * factors.of[0];
        pull = power<3>(inverse) * factors.of[1];
      }
      const auto apart = squared > 0;
      potential = apart ? potential : 0;
      pull = apart ? pull : 0;
      coincident_ += apart ? 0 : splat(1);
      tide_ += squared <= law_.close_squared ? mass * pull : 0;
    }
    const Register s = (1 - law_.softening_squared) - squared;
    const Register weight = s > 0 ? splat(mass) : 0;
    pull = weight * (pull - polynomial_at(law_.pull, s));
    sum_[0] += weight * (potential - polynomial_at(law_.potential, s));
    unroll<0, 3>([&](auto axis) EA_INLINE { sum_[1 + axis] += pull * toward[axis]; });
  }

  const PairLaw& law_;
  Register at_[3], length_;
  float centre_[3], half_width_[3];
  Register sum_[4] = {}, coincident_{}, tide_{};
};

}  // namespace
}  // namespace epocharray::trees::gravity
