// The pulls of a leaf's points on one probe at a time, with the points in the lanes.
#pragma once

#include "trees/gravity/simd/doubles.h"
#include "trees/gravity/simd/rounded_points.h"

namespace epocharray::trees::gravity {
namespace {

/// What takes the units of some columns to the solver's.
struct ColumnUnits {
  double per_length, mass;
};

/// Adds the field of `points` at `at` to the probe.
template <class Vector, Kernel kKernel, class Real>
[[gnu::noinline]] void add_pairs(const PointColumns<Real>& points, const std::array<Real, 3>& at,
                                 Real softening, const ColumnUnits& units, Probe& probe) {
  Vector sums[4] = {}, pulls{};
  for (int first = 0; first < points.count; first += sizeof(Vector) / sizeof(Real)) {
    Vector toward[3];
    unroll<0, 3>([&](auto i)
                     EA_INLINE { toward[i] = load<Vector>(points.position[i] + first) - at[i]; });
    const Distance distance(kKernel, dot(toward, toward), softening);
    Vector potential = load<Vector>(points.mass + first) * distance.inverse;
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
  const double potential_unit = units.mass * units.per_length,
               pull_unit = potential_unit * units.per_length;
  probe.field[0] += total(sums[0]) * potential_unit;
  unroll<1, 4>([&](auto i) EA_INLINE { probe.field[i] += total(sums[i]) * pull_unit; });
  probe.pulls += kLengthOverSizes * total(pulls) * pull_unit;
}

class LeafSum {
 public:
  /// `points` are those of `source`, which is a leaf or a cell within one. They count as moved by
  /// `shift`, which like all else is in the solver's `units`. `upcoming` are only prefetched.
  EA_INLINE LeafSum(const Cell& source, std::span<const SourcePoint> points,
                    std::span<const SourcePoint> upcoming, const Position& shift,
                    const Units& units, const Softening& softening)
      : source_(source),
        points_(points),
        upcoming_(upcoming),
        shift_(shift),
        units_(units),
        kernel_(softening.kernel),
        softening_(softening.with(source)) {
    EA_CHECK(!points.empty() && points.size() <= kLeafPoints);
    exact_.count = rounded_.count = 0;
  }

  /// `own` is the place of the probe among the points, or any place beyond them.
  EA_INLINE void add_to(Probe& probe, const Position& at, std::uint64_t own) {
    if (own < points_.size()) {
      const double mass = std::exchange(exact().mass[own], 0);
      add<Doubles>(exact_, at, {1, units_.mass}, probe);
      exact_.mass[own] = mass;
      probe.met_itself = true;
    } else if (may_round(probe, at)) {
      std::array<float, 3> offset;
      unroll<0, 3>([&](auto i) EA_INLINE { offset[i] = (at[i] - centre(i)) * per_radius_; });
      add<Register>(rounded(), offset, {per_radius_, source_.mass}, probe);
    } else {
      add<Doubles>(exact(), at, {1, units_.mass}, probe);
    }
  }

 private:
  /// Float32 serves for distances of so many radii, and of so small a part of one.
  static constexpr double kRoundedRange = 1 << 10;

  double centre(int axis) const { return source_.centre[axis] + shift_[axis]; }

  template <class Vector, class Real>
  EA_INLINE void add(const PointColumns<Real>& points, const std::array<Real, 3>& at,
                     const ColumnUnits& units, Probe& probe) const {
    const Real softening = softening_ * units.per_length;
    kernel_ == Kernel::plummer
        ? add_pairs<Vector, Kernel::plummer>(points, at, softening, units, probe)
        : add_pairs<Vector, Kernel::spline>(points, at, softening, units, probe);
  }

  // Most leaves are needed in only one precision, so each is made when it is first used.
  [[gnu::noinline]] PointColumns<double>& exact() {
    if (exact_.count > 0) return exact_;
    exact_.assign(points_, std::exchange(upcoming_, {}));
    for (int first = 0; first < padded(); first += kDoubles) {
      unroll<0, 3>([&](auto i) EA_INLINE {
        const Doubles position =
            load<Doubles>(exact_.position[i] + first) * units_.length + shift_[i];
        __builtin_memcpy(exact_.position[i] + first, &position, sizeof position);
      });
    }
    return exact_;
  }

  [[gnu::noinline]] const PointColumns<float>& rounded() {
    if (rounded_.count > 0) return rounded_;
    rounded_.count = points_.size();
    round_points(points_, padded(), source_, units_,
                 FourDoubles{per_mass_, per_radius_, per_radius_, per_radius_}, rounded_.mass,
                 rounded_.position,
                 [upcoming = std::exchange(upcoming_, {})](std::size_t place) EA_INLINE {
                   if (place < upcoming.size()) __builtin_prefetch(upcoming.data() + place, 0, 2);
                 });
    return rounded_;
  }

  int padded() const { return (points_.size() + kWidth - 1) / kWidth * kWidth; }

  /// Float32 moves a point by a share of the radius. Like a cell's moments, that is good enough if
  /// the pull is weak, even from the nearest place in the leaf's box.
  EA_INLINE bool may_round(const Probe& probe, const Position& at) const {
    const Box& box = source_.node->box;
    double squared = 0;
    unroll<0, 3>([&](auto i) EA_INLINE {
      squared += power<2>(std::max({box.low[i] * units_.length + shift_[i] - at[i],
                                    at[i] - (box.high[i] * units_.length + shift_[i]), 0.0}));
    });
    const double gap = std::sqrt(squared), radius = source_.radius;
    return gap * kRoundedRange > radius && gap + softening_ < kRoundedRange * radius &&
           source_.mass > 0 && source_.mass * (gap + radius) <= probe.most_pull * gap * squared;
  }

  const Cell& source_;
  const std::span<const SourcePoint> points_;
  std::span<const SourcePoint> upcoming_;
  const Position shift_;
  const Units units_;
  const Kernel kernel_;
  const double softening_;
  const double per_radius_ = source_.radius > 0 ? 1.0 / source_.radius : 0;
  const double per_mass_ = source_.mass > 0 ? 1.0 / source_.mass : 0;
  PointColumns<double> exact_;
  PointColumns<float> rounded_;  // From the source's centre, in units of its radius and its mass.
};

}  // namespace
}  // namespace epocharray::trees::gravity
