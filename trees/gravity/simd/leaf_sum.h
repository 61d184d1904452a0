// The pulls of a leaf's points on one probe at a time, with the points in the lanes.
#pragma once

#include "trees/gravity/simd/doubles.h"

namespace epocharray::trees::gravity {
namespace {

/// Points as columns, which are padded with massless copies of the last.
template <class Vector>
struct PointColumns {
  using Real = decltype(element_of(Vector{}));
  static constexpr int kPerRegister = sizeof(Vector) / sizeof(Real);

  /// Adds the field at `at`, in units in which the columns' lengths are 1 / `per_length` and their
  /// masses `mass_unit`.
  template <Kernel kKernel>
  [[gnu::noinline]] void add_field(const std::array<Real, 3>& at, Real softening, double per_length,
                                   double mass_unit, Probe& probe) const {
    Vector sums[4] = {}, pulls{};
    for (int first = 0; first < count; first += kPerRegister) {
      Vector toward[3];
      unroll<0, 3>([&](auto i) EA_INLINE { toward[i] = load(position[i] + first) - at[i]; });
      const Distance distance(kKernel, dot(toward, toward), softening);
      Vector potential = load(mass + first) * distance.inverse;
      Vector pull = potential * power<2>(distance.inverse);
      if (distance.is_within_spline) {
        const SplineFactors<1, Vector> factors(distance.q);
        potential *= factors.of[0];
        pull *= factors.of[1];
      }
      sums[0] += potential;
      unroll<0, 3>([&](auto i) EA_INLINE { sums[1 + i] += pull * toward[i]; });
      pulls += pull * sum_of_sizes(toward);
    }
    const double potential_unit = mass_unit * per_length, pull_unit = potential_unit * per_length;
    probe.field[0] += total(sums[0]) * potential_unit;
    unroll<1, 4>([&](auto i) EA_INLINE { probe.field[i] += total(sums[i]) * pull_unit; });
    probe.pulls += kLengthOverSizes * total(pulls) * pull_unit;
  }

  EA_INLINE void add_field(Kernel kernel, const std::array<Real, 3>& at, Real softening,
                           double per_length, double mass_unit, Probe& probe) const {
    kernel == Kernel::plummer
        ? add_field<Kernel::plummer>(at, softening, per_length, mass_unit, probe)
        : add_field<Kernel::spline>(at, softening, per_length, mass_unit, probe);
  }

  EA_INLINE static Vector load(const Real* from) {
    Vector values;
    __builtin_memcpy(&values, from, sizeof values);
    return values;
  }

  int count;
  alignas(64) Real position[3][kLeafPoints], mass[kLeafPoints];
};

class LeafSum {
 public:
  /// `points` are those of `source`, which is a leaf or a cell within one. They count as moved by
  /// `shift`, which like all else is in the solver's `units`.
  EA_INLINE LeafSum(const Cell& source, std::span<const SourcePoint> points, const Position& shift,
                    const Units& units, const Softening& softening)
      : source_(source),
        shift_(shift),
        units_(units),
        kernel_(softening.kernel),
        softening_(softening.with(source)) {
    const int count = exact_.count = rounded_.count = points.size();
    const auto set = [&](int place, const SourcePoint& point, double mass) EA_INLINE {
      unroll<0, 3>([&](auto i) EA_INLINE { exact_.position[i][place] = point.position[i]; });
      exact_.mass[place] = mass;
    };
    for (int place = 0; place < count; ++place) set(place, points[place], points[place].mass);
    for (int place = count; place % kWidth != 0; ++place) set(place, points.back(), 0);
    for (int first = 0; first < count; first += kWidth) scale_and_round(first);
  }

  /// `own` is the place of the probe among the points, or any place beyond them.
  EA_INLINE void add_to(Probe& probe, const Position& at, std::uint64_t own) {
    if (own < static_cast<std::uint64_t>(exact_.count)) {
      const double mass = std::exchange(exact_.mass[own], 0);
      exact_.add_field(kernel_, at, softening_, 1, units_.mass, probe);
      exact_.mass[own] = mass;
      probe.met_itself = true;
    } else if (may_round(probe, at)) {
      std::array<float, 3> offset;
      for (int i = 0; i < 3; ++i) offset[i] = (at[i] - centre(i)) * per_radius_;
      rounded_.add_field(kernel_, offset, softening_ * per_radius_, per_radius_, source_.mass,
                         probe);
    } else {
      exact_.add_field(kernel_, at, softening_, 1, units_.mass, probe);
    }
  }

 private:
  /// Float32 serves for distances of so many radii, and of so small a part of one.
  static constexpr double kRoundedRange = 1 << 10;

  double centre(int axis) const { return source_.centre[axis] + shift_[axis]; }

  EA_INLINE void scale_and_round(int first) {
    using Floats = float __attribute__((vector_size(sizeof(Doubles) / 2)));
    const auto store = [](auto* to, auto values)
                           EA_INLINE { __builtin_memcpy(to, &values, sizeof values); };
    for (int at = first; at < first + kWidth; at += kDoubles) {
      unroll<0, 3>([&](auto i) EA_INLINE {
        const Doubles position = exact_.load(exact_.position[i] + at) * units_.length + shift_[i];
        store(exact_.position[i] + at, position);
        store(rounded_.position[i] + at,
              __builtin_convertvector((position - centre(i)) * per_radius_, Floats));
      });
      store(rounded_.mass + at,
            __builtin_convertvector(exact_.load(exact_.mass + at) * per_mass_, Floats));
    }
  }

  /// Float32 moves a point by a share of the radius. Like a cell's moments, that is good enough if
  /// the pull is weak, even from the nearest place in the leaf's box.
  EA_INLINE bool may_round(const Probe& probe, const Position& at) const {
    const Box& box = source_.node->box;
    double squared = 0;
    for (int i = 0; i < 3; ++i) {
      squared += power<2>(std::max({box.low[i] * units_.length + shift_[i] - at[i],
                                    at[i] - (box.high[i] * units_.length + shift_[i]), 0.0}));
    }
    const double gap = std::sqrt(squared), radius = source_.radius;
    return gap * kRoundedRange > radius && gap + softening_ < kRoundedRange * radius &&
           source_.mass > 0 && source_.mass * (gap + radius) <= probe.most_pull * gap * squared;
  }

  const Cell& source_;
  const Position shift_;
  const Units units_;
  const Kernel kernel_;
  const double softening_;
  const double per_radius_ = source_.radius > 0 ? 1.0 / source_.radius : 0;
  const double per_mass_ = source_.mass > 0 ? units_.mass / source_.mass : 0;
  PointColumns<Doubles> exact_;
  PointColumns<Register>
      rounded_;  // From the source's centre, in units of its radius and its mass.
};

}  // namespace
}  // namespace epocharray::trees::gravity
