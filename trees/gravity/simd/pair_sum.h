// The quick way to sum pairs of points, for the many that are not very close.
#pragma once

#include "trees/gravity/fields.h"
#include "trees/gravity/simd/interaction.h"

namespace epocharray::trees::gravity {
namespace {

/// The points of many groups in one list, as seen from the centre of a group of targets. Each
/// target then goes through the list, with the sources in the lanes.
///
/// The squared distance of a target t and a source s is taken as t^2 + s^2 - 2 t s, and the sum of
/// the pulls along s - t as that along s less that along t. No separation is ever formed, which
/// leaves 12 operations for a register of pairs. The price is the digits of a very close pair, so
/// check the result with `nearest_exceeds`.
class PairSum {
 public:
  static constexpr std::size_t kMostGroups = 64;
  /// Down to this share of a target's distance from the centre, a pair's distance is as good as the
  /// processor's estimate of its square root.
  static constexpr float kLeastDistance = 1.0f / 32;

  struct Result {
    Lanes field[4];  ///< The potential and the acceleration.
    Lanes tide;      ///< The sum of the pulls over the distances.
  };

  bool empty() const { return count_ == 0; }

  /// `offset` leads from the targets' centre to that of `source`, which is a group.
  EA_INLINE void append(const Cell& source, const Register (&offset)[3]) {
    const Group& group = *source.group;
    const int first = count_;
    unroll<0, kRegisters>([&](auto part) EA_INLINE {
      const auto set = [&](int column, Register values) EA_INLINE {
        __builtin_memcpy(&columns_[column][first + part * kWidth], &values, sizeof values);
      };
      Register at[3];
      unroll<0, 3>([&](auto i) EA_INLINE {
        set(i, at[i] = load_register(group.position[i] + part * kWidth) + offset[i]);
      });
      set(kSquare, dot(at, at));
      set(kMass, load_register(group.mass + part * kWidth));
    });
    count_ = first + source.leaf_points;
    lightest_ = kSmaller(lightest_, group.lightest);
    unit_masses_ &= group.unit_masses;
  }

  /// `targets` is a group. Its unused lanes get no field.
  [[gnu::noinline]] Result at(const Cell& targets, float softening_squared) {
    for (int column = 0; column < kColumns; ++column)
      std::fill_n(&columns_[column][count_], kPadding, column == kSquare ? INFINITY : 0);
    Lanes position[3], doubled[3];
    unroll<0, 3>([&](auto i) EA_INLINE {
      position[i] = Lanes::load(targets.group->position[i]);
      doubled[i] = position[i] + position[i];
    });
    const Lanes square = squared_length(position, Lanes(softening_squared));
    Register rows[kSums][kLanes];
    (unit_masses_ ? sum<true> : sum<false>)(*this, doubled, square, targets.leaf_points, rows);
    for (int lane = targets.leaf_points; lane < kLanes; ++lane)
      unroll<0, kSums>([&](auto i) EA_INLINE { rows[i][lane] = Register{}; });
    Result result;
    result.tide = fold_rows(rows[kTide], kAdd);
    for (int i = 0; i < 4; ++i) result.field[i] = fold_rows(rows[i], kAdd);
    for (int i = 0; i < 3; ++i)
      result.field[1 + i] = result.field[1 + i] - result.tide * position[i];
    return result;
  }

  /// Whether the result proves that no source with mass is within that distance of its target.
  EA_INLINE bool nearest_exceeds(const Result& result, const Lanes& distance) const {
    return at_most(result.tide * distance * power<2>(distance), lightest_) == kAllLanes;
  }

 private:
  enum Column { kSquare = 3, kMass, kColumns };
  enum Sum { kTide = 4, kSums };
  /// Square roots are taken this many registers ahead of their use, so that little waits for them.
  static constexpr int kAhead = 2;
  static constexpr int kPadding = 2 * kAhead * kWidth;
  static constexpr int kRoom = kMostGroups * kLanes + kPadding;

  template <bool kUnitMasses>
  [[gnu::noinline]] static void sum(const PairSum& list, const Lanes (&doubled)[3],
                                    const Lanes& square, int targets,
                                    Register (&rows)[kSums][kLanes]) {
    const char* const begin = reinterpret_cast<const char*>(list.columns_);
    const char* const end = begin + list.count_ * sizeof(float);
    for (int lane = 0; lane < targets; ++lane) {
      const Register target[] = {splat(doubled[0][lane]), splat(doubled[1][lane]),
                                 splat(doubled[2][lane]), splat(square[lane])};
      const char* next = begin;
      const auto source = [&](int column, int ahead) EA_INLINE {
        return load<Register>(next + (column * kRoom + ahead * kWidth) * sizeof(float));
      };
      const auto inverse_of = [&](int ahead) EA_INLINE {
        return inverse_root(target[kSquare] + source(kSquare, ahead) -
                            target[0] * source(0, ahead) - target[1] * source(1, ahead) -
                            target[2] * source(2, ahead));
      };
      Register sums[kSums] = {}, inverses[kAhead];
      unroll<0, kAhead>([&](auto i) EA_INLINE { inverses[i] = inverse_of(i); });
      for (; next < end; next += kAhead * sizeof(Register)) {
        // Otherwise GCC keeps the positions of one turn for the next, and runs out of registers.
        asm("" : "+r"(next));
        unroll<0, kAhead>([&](auto i) EA_INLINE {
          const Register inverse = inverses[i];
          const Register potential = kUnitMasses ? inverse : inverse * source(kMass, i);
          const Register pull = potential * (inverse * inverse);
          sums[0] += potential;
          inverses[i] = inverse_of(kAhead + i);
          sums[kTide] += pull;
          unroll<0, 3>([&](auto axis) EA_INLINE { sums[1 + axis] += pull * source(axis, i); });
        });
      }
      unroll<0, kSums>([&](auto i) EA_INLINE { rows[i][lane] = sums[i]; });
    }
  }

  int count_ = 0;
  float lightest_ = INFINITY;  // The least mass that is not 0.
  bool unit_masses_ = true;
  alignas(64) float columns_[kColumns][kRoom];
};

}  // namespace
}  // namespace epocharray::trees::gravity
