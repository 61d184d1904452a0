// Pairs of points whose squared distances come from dot products.
#pragma once

#include "trees/gravity/simd/pack.h"

namespace epocharray::trees::gravity {
namespace {

/// The pulls of one group's points on all lanes, with Plummer's softening.
///
/// Let t be a target and s a source point, both from the source's centre. Then the squared distance
/// is t^2 + s^2 - 2 t.s, and the acceleration is sum(pull s) - t sum(pull). No pair keeps a
/// difference, which leaves AVX2 enough registers to load a source point once for all lanes. But a
/// close pair loses digits, so check `is_precise`.
class DotPairs {
 public:
  /// The source is a group. `added` is the squared softening.
  EA_INLINE DotPairs(const Viewpoints& view, const Interaction& interaction, Register added)
      : source_(*interaction.source) {
    const Group& group = *source_.group;
    Operands operands;
    unroll<0, kRegisters>([&](auto part) EA_INLINE {
      tide[part] = sum[part][0] = sum[part][1] = sum[part][2] = sum[part][3] = Register{};
      Register at[3], own[3];
      operands.target_squares[part] = view.slice(part).separate(interaction, at, added);
      unroll<0, 3>([&](auto axis) EA_INLINE {
        operands.doubled[part][axis] = at[axis] + at[axis];
        own[axis] = load_register(group.position[axis] + part * kWidth);
      });
      operands.source_squares.part[part] = dot(own, own);
    });
    keep_in_memory(operands);
    if (group.unit_masses) {
#pragma GCC unroll 16
      for (int i = 0; i < kLanes; ++i) add(operands, group, i, 1.0f);
    } else {
      for (int i = 0; i < source_.leaf_points; ++i) add(operands, group, i, group.mass[i]);
    }
    unroll<0, kRegisters>([&](auto part) EA_INLINE {
      const Register half = 0.5f * tide[part];
      unroll<0, 3>([&](auto axis)
                       EA_INLINE { sum[part][1 + axis] -= half * operands.doubled[part][axis]; });
    });
  }

  /// Whether no pair was closer than the source's radius over kMostRadii. Such a pair would show in
  /// the tide, as a large term or as no number.
  EA_INLINE bool is_precise() const {
    Register all = tide[0];
    unroll<1, kRegisters>([&](auto part) EA_INLINE { all += tide[part]; });
    const float nearest = source_.radius * (1 / kMostRadii);
    return at_most(all * power<3>(nearest), splat(source_.group->lightest)) == first_lanes(kWidth);
  }

  Register sum[kRegisters][4];  ///< The potential and the acceleration.
  Register tide[kRegisters];    ///< The sum of the pulls over the distances.

 private:
  /// A squared distance then errs by at most 2e-4, which shows less than the processor's estimate
  /// of its root does.
  static constexpr float kMostRadii = 24;

  struct Operands {
    Register doubled[kRegisters][3];  // 2 t
    Register target_squares[kRegisters];
    Lanes source_squares;
  };

  /// Memory can broadcast a lane for free, and the sums need the registers.
  EA_INLINE static void keep_in_memory(Operands& operands) { __asm__("" : "+m"(operands)); }

  EA_INLINE void add(Operands& operands, const Group& group, int i, float mass) {
    Register own[3];
    unroll<0, 3>([&](auto axis) EA_INLINE { own[axis] = splat(group.position[axis][i]); });
    Register squared[kRegisters];
    unroll<0, kRegisters>([&](auto part) EA_INLINE {
      squared[part] = operands.target_squares[part] + operands.source_squares[i];
      unroll<0, 3>([&](auto axis)
                       EA_INLINE { squared[part] -= own[axis] * operands.doubled[part][axis]; });
    });
    unroll<0, kRegisters>([&](auto part) EA_INLINE {
      const Register inverse = inverse_root(squared[part]), potential = mass * inverse;
      sum[part][0] += potential;
      const Register pull = potential * (inverse * inverse);
      tide[part] += pull;
      unroll<0, 3>([&](auto axis) EA_INLINE { sum[part][1 + axis] += pull * own[axis]; });
    });
    keep_in_memory(operands);
  }

  const Cell& source_;
};

}  // namespace
}  // namespace epocharray::trees::gravity
