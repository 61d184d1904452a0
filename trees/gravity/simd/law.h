// The loops over sources are compiled for each form of softening, so that the simplest form does
// not pay for the others.
#pragma once

#include "trees/gravity/simd/interaction.h"
#include "trees/gravity/softening.h"
#include "trees/gravity/spline.h"

namespace epocharray::trees::gravity {
namespace {

enum class Form { plummer, plummer_with_kinds, spline };

template <Form kForm>
class Law {
 public:
  static constexpr bool kSpline = kForm == Form::spline;

  EA_INLINE explicit Law(const Softening& softening)
      : softening(softening), common_(splat(kSpline ? 0 : power<2>(softening.own()))) {}

  /// What is added to a squared distance. With the spline, that holds only beyond its reach.
  EA_INLINE Register added(const Cell& source) const {
    return kForm == Form::plummer_with_kinds ? splat(power<2>(softening.with(source))) : common_;
  }

  /// The same for sources whose pairs have these lengths.
  EA_INLINE Register added(Register lengths) const {
    return kForm == Form::plummer_with_kinds ? lengths * lengths : common_;
  }

  /// Whether multipoles need their traces at any of these inverse distances.
  EA_INLINE bool needs_traces(Register inverse) const {
    if constexpr (kForm != Form::plummer) return !kSpline;
    return at_most(inverse * common_ * inverse, splat(softening.newtonian)) != first_lanes(kWidth);
  }

  const Softening& softening;

 private:
  Register common_;
};

EA_INLINE inline void with_law(const Softening& softening, const auto& use) {
  if (softening.kernel == Kernel::spline) {
    use(Law<Form::spline>(softening));
  } else if (std::ranges::max(softening.with_kind) > softening.own()) {
    use(Law<Form::plummer_with_kinds>(softening));
  } else {
    use(Law<Form::plummer>(softening));
  }
}

EA_INLINE inline float spline_reach(float length) { return float{kSplineReach} * length; }
EA_INLINE inline Register spline_reach(Register length) { return float{kSplineReach} * length; }

/// A squared distance in the terms of spline.h.
struct SplineDistance {
  EA_INLINE SplineDistance(Register squared, auto reach) {
    // Without softening, a coincident pair must give no finite sum, so that it is looked at again.
    squared += kSmaller(splat(1e-30f), reach - Register{});
    const Register root = inverse_root<true>(squared), per_reach = 1 / reach - Register{};
    inverse = kSmaller(per_reach, root);
    q = squared * root * per_reach;
  }

  Register inverse;
  Register q;  ///< Beyond the reach it is anything from 1 on.
};

/// Sorts a few sources by whether the spline reaches from their centres to any lane.
class SplineSplit {
 public:
  static constexpr std::size_t kMost = 48;

  EA_INLINE SplineSplit(Sources sources, const Register (&position)[3], const Softening& softening)
      : list_(sources.list) {
    for (const std::uint32_t place : sources.places) {
      const Interaction& interaction = list_[place];
      Register away[3];
      unroll<0, 3>([&](auto i) EA_INLINE { away[i] = position[i] - interaction.offset[i]; });
      const Mask within =
          at_most(squared_length(away, Register{}),
                  splat(power<2>(spline_reach(softening.with(*interaction.source)))));
      const bool softened = within != 0;
      beyond_[beyond_count_] = within_[within_count_] = place;
      beyond_count_ += !softened;
      within_count_ += softened;
    }
  }

  Sources beyond() const { return {list_, {beyond_, beyond_count_}}; }
  Sources within() const { return {list_, {within_, within_count_}}; }

 private:
  const Interaction* list_;
  std::uint32_t beyond_[kMost], within_[kMost];
  std::size_t beyond_count_ = 0, within_count_ = 0;
};

}  // namespace
}  // namespace epocharray::trees::gravity
