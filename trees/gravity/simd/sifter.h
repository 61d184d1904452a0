// Sorts sources into those that targets can take as multipoles and those that are too close.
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

/// Goes down the sources generation by generation. Within one, no step branches on a test or waits
/// for another: the vector tests have a loop to themselves, and a scalar one files the results.
class Sifter {
 public:
  explicit Sifter(CellCache& cells) : cells_(cells) {}

  /// The results, until the next sift.
  Meetings far() const { return lists_[kFar].all(); }
  Meetings close() const { return lists_[kClose].all(); }

  /// Unless it may wait, a sift passes over whatever has not arrived, and asks for
  /// that. Its results are then incomplete.
  void set_may_wait(bool may_wait) { may_wait_ = may_wait; }
  bool is_complete() const { return is_complete_; }
  /// Once the cache has pinned so many cells, a sift opens no more. It is then too wide, and counts
  /// as close whatever it should have opened.
  void set_limits(const CellCounts& limits) { limits_ = limits; }
  bool is_too_wide() const { return is_too_wide_; }

  /// For cells. A source that is too close to a smaller lane is opened, and the lanes that could
  /// have taken it whole get its parts at no cost. But a larger lane that it is too close to hands
  /// it down whole: its parts might each pass the test, and yet their errors would add up.
  template <bool kOpensPatches>
  [[gnu::noinline]] void sift(const Pack& pack, Meetings sources) {
    for (start(); !sources.empty(); sources = next_generation(pack.origin())) {
      Test* test = prepare(sources.size());
      for (const Meeting& meeting : sources) {
        test->far = pack.far_enough(meeting);
        test++->large = pack.large_beside(*meeting.source);
      }
      file_for_cells<kOpensPatches>(sources);
    }
  }

  /// For the points of bunches. A source is opened for those lanes alone that it is too close to.
  [[gnu::noinline]] void sift(const BunchBoxes& boxes, Meetings sources) {
    for (start(); !sources.empty(); sources = next_generation(boxes.origin())) {
      Test* test = prepare(sources.size());
      for (const Meeting& meeting : sources) test++->far = boxes.far_enough(meeting);
      file_for_points(sources);
    }
  }

 private:
  enum Verdict { kFar, kClose, kOpen, kVerdicts };
  struct Test {
    std::uint16_t far, large;  // Masks.
  };

  void start() {
    is_complete_ = true;
    is_too_wide_ = false;
    for (MeetingList& list : lists_) list.clear();
  }

  EA_INLINE Test* prepare(std::size_t count) {
    if (tests_.size() < count) tests_.resize(2 * count);
    for (int verdict = 0; verdict < kVerdicts; ++verdict) {
      ends_[verdict] = lists_[verdict].end_with_room(count);
    }
    return tests_.data();
  }

  EA_INLINE static void file(const Meeting& meeting, Mask lanes, Meeting*& end) {
    __builtin_memcpy(end, &meeting, sizeof meeting);
    end->lanes = lanes;
    end += lanes != 0;
  }

  template <bool kOpensPatches>
  [[gnu::noinline]] void file_for_cells(Meetings sources) {
    Meeting *far_end = ends_[kFar], *close_end = ends_[kClose], *open_end = ends_[kOpen];
    const Test* test = tests_.data();
    for (const Meeting& meeting : sources) {
      const Cell& source = *meeting.source;
      const bool divisible = kOpensPatches ? source.divisible : source.patch_points == 0;
      const Mask lanes = meeting.lanes, far = lanes & test->far;
      const Mask opening = lanes & ~far & ~Mask{test++->large} & -Mask{divisible};
      const Mask going_on = (far | opening) & -Mask{opening != 0};
      file(meeting, far & ~going_on, far_end);
      file(meeting, lanes & ~(far | opening), close_end);
      file(meeting, going_on, open_end);
    }
    ends_ = {far_end, close_end, open_end};
  }

  [[gnu::noinline]] void file_for_points(Meetings sources) {
    Meeting *far_end = ends_[kFar], *close_end = ends_[kClose], *open_end = ends_[kOpen];
    const Test* test = tests_.data();
    for (const Meeting& meeting : sources) {
      const Mask far = meeting.lanes & test++->far, close = meeting.lanes & ~far;
      const Mask opening = close & -Mask{meeting.source->divisible};
      file(meeting, far, far_end);
      file(meeting, close & ~opening, close_end);
      file(meeting, opening, open_end);
    }
    ends_ = {far_end, close_end, open_end};
  }

  EA_INLINE Meetings next_generation(const Cell& origin) {
    for (int verdict = 0; verdict < kVerdicts; ++verdict) lists_[verdict].set_end(ends_[verdict]);
    children_.clear();
    for (const Meeting& parent : lists_[kOpen].all()) {  // So that any misses overlap.
      prefetch_children(*parent.source);
      if (parent.source->children != nullptr || cells_.is_at_hand(*parent.source)) continue;
      cells_.fetch(*parent.source);
      is_complete_ = may_wait_;
    }
    const Shifts shifts = cells_.shifts();
    Meeting* end = children_.end_with_room(2 * lists_[kOpen].size());
    for (const Meeting& parent : lists_[kOpen].all()) {
      if (cells_.pinned().nodes > limits_.nodes || cells_.pinned().patches > limits_.patches) {
        is_too_wide_ = true;
        lists_[kClose].append({&parent, 1});
        continue;
      }
      if (!is_complete_ && !cells_.is_at_hand(*parent.source)) continue;
      const Cell* children = cells_.open(*parent.source);
      *end++ = Meeting::of(children[0], origin, parent.lanes, parent.image, shifts);
      *end++ = Meeting::of(children[1], origin, parent.lanes, parent.image, shifts);
    }
    lists_[kOpen].clear();
    children_.set_end(end);
    return children_.all();
  }

  CellCache& cells_;
  CellCounts limits_;
  bool is_too_wide_ = false;
  bool may_wait_ = true;
  bool is_complete_ = true;
  std::vector<Test> tests_;
  MeetingList lists_[kVerdicts], children_;
  std::array<Meeting*, kVerdicts> ends_{};
};

}  // namespace

/// The boxes around the bunches of a patch, one in each lane.

}  // namespace epocharray::trees::gravity
