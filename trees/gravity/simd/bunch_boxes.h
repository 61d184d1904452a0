// The boxes around the bunches of a patch, one in each lane.
#pragma once

#include "trees/gravity/simd/pack.h"

namespace epocharray::trees::gravity {
namespace {

/// Tells which bunches may evaluate a source's multipole at their points. A box is nearer than the
/// nearest point in it, which costs a tenth more pairs of points, but one test serves all bunches.
class BunchBoxes {
 public:
  /// `bunches` are the cells of `pack`, whose tolerances have been set.
  BunchBoxes(const Pack& pack, std::span<const Cell* const> bunches)
      : pack_(pack),
        bunches_(bunches),
        small_(pack.radius() * tuning::kSmallBesideBox),
        softening_squared_(pack.view().softening_squared),
        strictness_(pack.strictness() * std::sqrt(tuning::kBunchShare / tuning::kBoxShare)),
        blur_(bunches[0]->bunch->resolution) {
    for (int axis = 0; axis < 3; ++axis) {
      Register lows[kLanes], highs[kLanes];
      for (std::size_t lane = 0; lane < kLanes; ++lane) {
        const Bunch& bunch = *bunches[lane < bunches.size() ? lane : 0]->bunch;
        const Lanes positions = Lanes::load(bunch.position[axis]);
        lows[lane] = narrow(positions, kSmaller);
        highs[lane] = narrow(positions, kLarger);
      }
      low_[axis] = fold_rows(lows, kSmaller) + pack.view().position[axis];
      high_[axis] = fold_rows(highs, kLarger) + pack.view().position[axis];
    }
  }

  const Cell& origin() const { return pack_.origin(); }

  EA_INLINE Mask far_enough(const Meeting& meeting) const {
    Lanes away[3];
    unroll<0, 3>([&](auto i) EA_INLINE {
      const Lanes at = meeting.offset[i];
      away[i] = min(max(at, low_[i]), high_[i]) - at;
    });
    const Mask far = far_enough(*meeting.source, away, strictness_);
    const Mask unsure = meeting.lanes & ~far & at_most(meeting.source->radius, small_);
    return unsure == 0 ? far : far | far_from_points(meeting, unsure);
  }

 private:
  EA_INLINE Mask far_enough(const Cell& source, const Lanes (&away)[3],
                            const Lanes& strictness) const {
    const float need = source.hazard * (source.spread + blur_) * (source.radius + blur_);
    return Viewpoints::far_enough(squared_length(away, softening_squared_), softening_squared_,
                                  Lanes(kRimMargin * source.radius + blur_), strictness * need);
  }

  /// The box of a few scattered points may hold any number of sources that none of them is near.
  [[gnu::noinline]] Mask far_from_points(const Meeting& meeting, Mask lanes) const {
    Mask far = 0;
    for (; lanes != 0; lanes &= lanes - 1) {
      const int lane = __builtin_ctz(lanes);
      Lanes away[3];
      unroll<0, 3>([&](auto i) EA_INLINE {
        away[i] = Lanes::load(bunches_[lane]->bunch->position[i]) + pack_.view().position[i][lane] -
                  meeting.offset[i];
      });
      const Lanes strictness =
          strictness_[lane] * std::sqrt(tuning::kBoxShare / tuning::kPointShare);
      far |= Mask{far_enough(*meeting.source, away, strictness) == kAllLanes} << lane;
    }
    return far;
  }

  const Pack& pack_;
  std::span<const Cell* const> bunches_;
  Lanes small_;
  Lanes low_[3], high_[3];
  Lanes softening_squared_;
  Lanes strictness_;
  float blur_;
};

}  // namespace
}  // namespace epocharray::trees::gravity
