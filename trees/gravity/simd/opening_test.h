// Sorts sources into those that targets can take as multipoles and those that are too close.
#pragma once

#include "trees/gravity/simd/pack.h"

namespace epocharray::trees::gravity {
namespace {

/// The boxes around the groups of a leaf, one in each lane. They tell which groups may evaluate a
/// source's multipole at their points. A box is nearer to a source than its nearest point is, which
/// costs a tenth more pairs of points, but one test then serves all groups.
class GroupBoxes {
 public:
  /// `groups` are the cells of `pack`, whose tolerances have been set.
  GroupBoxes(const Pack& pack, std::span<const Cell* const> groups)
      : pack_(pack),
        groups_(groups),
        small_(pack.radius() * tuning::kSmallBesideBox),
        softening_squared_(pack.view().softening_squared),
        strictness_(pack.strictness() * std::sqrt(tuning::kGroupShare / tuning::kBoxShare)),
        blur_(groups[0]->group->resolution) {
    for (int axis = 0; axis < 3; ++axis) {
      Register lows[kLanes], highs[kLanes];
      for (std::size_t lane = 0; lane < kLanes; ++lane) {
        const Group& group = *groups[lane < groups.size() ? lane : 0]->group;
        const Lanes positions = Lanes::load(group.position[axis]);
        lows[lane] = narrow(positions, kSmaller);
        highs[lane] = narrow(positions, kLarger);
      }
      low_[axis] = fold_rows(lows, kSmaller) + pack.view().position[axis];
      high_[axis] = fold_rows(highs, kLarger) + pack.view().position[axis];
    }
  }

  const Cell& origin() const { return pack_.origin(); }

  EA_INLINE Mask far_enough(const Interaction& interaction) const {
    Lanes away[3];
    unroll<0, 3>([&](auto i) EA_INLINE {
      const Lanes at = interaction.offset[i];
      away[i] = min(max(at, low_[i]), high_[i]) - at;
    });
    const Mask far = far_enough(*interaction.source, away, strictness_);
    const Mask unsure = interaction.lanes & ~far & at_most(interaction.source->radius, small_);
    return unsure == 0 ? far : far | far_from_points(interaction, unsure);
  }

 private:
  EA_INLINE Mask far_enough(const Cell& source, const Lanes (&away)[3],
                            const Lanes& strictness) const {
    const float need = source.error_coefficient * (source.spread + blur_) * (source.radius + blur_);
    return Viewpoints::far_enough(squared_length(away, softening_squared_), softening_squared_,
                                  Lanes(kRimMargin * source.radius + blur_), strictness * need);
  }

  /// Tests against the groups' points instead. The box of a few scattered points may hold any
  /// number of sources that none of those points is near.
  [[gnu::noinline]] Mask far_from_points(const Interaction& interaction, Mask lanes) const {
    Mask far = 0;
    for (; lanes != 0; lanes &= lanes - 1) {
      const int lane = __builtin_ctz(lanes);
      Lanes away[3];
      unroll<0, 3>([&](auto i) EA_INLINE {
        away[i] = Lanes::load(groups_[lane]->group->position[i]) + pack_.view().position[i][lane] -
                  interaction.offset[i];
      });
      const Lanes strictness =
          strictness_[lane] * std::sqrt(tuning::kBoxShare / tuning::kPointShare);
      far |= Mask{far_enough(*interaction.source, away, strictness) == kAllLanes} << lane;
    }
    return far;
  }

  const Pack& pack_;
  std::span<const Cell* const> groups_;
  Lanes small_;
  Lanes low_[3], high_[3];
  Lanes softening_squared_;
  Lanes strictness_;
  float blur_;
};

/// Goes down the source tree one level at a time. Within a level, no step branches on a test or
/// waits for another step: one loop runs the vector tests, and a scalar loop then sorts the results
/// into lists.
class OpeningTest {
 public:
  explicit OpeningTest(CellCache& cells) : cells_(cells) {}

  /// The results, which are valid until the next `classify`.
  Interactions far() const { return lists_[kFar].all(); }
  Interactions close() const { return lists_[kClose].all(); }

  /// If `may_wait` is false, `classify` skips the sources that are not cached, and requests them.
  /// Its results are then incomplete.
  void set_may_wait(bool may_wait) { may_wait_ = may_wait; }
  bool is_complete() const { return is_complete_; }
  /// Once the cache has pinned this many cells, `classify` opens no more. The result is then *too
  /// wide*, and lists as close the sources that should have been opened.
  void set_limits(const CellCounts& limits) { limits_ = limits; }
  bool is_too_wide() const { return is_too_wide_; }

  /// For target cells. A source that is too close to a target smaller than itself is opened. The
  /// targets that could have taken it whole then get its children too, which costs nothing more. A
  /// source that is too close to a larger target is instead handed down whole to that target's
  /// children. Its parts might each pass the test, and yet their errors would add up.
  template <bool kOpensLeaves>
  [[gnu::noinline]] void classify(const Pack& pack, Interactions sources) {
    for (start(); !sources.empty(); sources = next_generation(pack.origin())) {
      Test* test = prepare(sources.size());
      for (const Interaction& interaction : sources) {
        test->far = pack.far_enough(interaction);
        test++->large = pack.large_beside(*interaction.source);
      }
      file_for_cells<kOpensLeaves>(sources);
    }
  }

  /// For the points of groups. A source is opened only for the lanes that it is too close to.
  [[gnu::noinline]] void classify(const GroupBoxes& boxes, Interactions sources) {
    for (start(); !sources.empty(); sources = next_generation(boxes.origin())) {
      Test* test = prepare(sources.size());
      for (const Interaction& interaction : sources) test++->far = boxes.far_enough(interaction);
      file_for_points(sources);
    }
  }

 private:
  enum Outcome { kFar, kClose, kOpen, kOutcomes };
  struct Test {
    std::uint16_t far, large;  // Masks.
  };

  void start() {
    is_complete_ = true;
    is_too_wide_ = false;
    for (InteractionList& list : lists_) list.clear();
  }

  EA_INLINE Test* prepare(std::size_t count) {
    if (tests_.size() < count) tests_.resize(2 * count);
    for (int outcome = 0; outcome < kOutcomes; ++outcome) {
      ends_[outcome] = lists_[outcome].end_with_room(count);
    }
    return tests_.data();
  }

  EA_INLINE static void file(const Interaction& interaction, Mask lanes, Interaction*& end) {
    __builtin_memcpy(end, &interaction, sizeof interaction);
    end->lanes = lanes;
    end += lanes != 0;
  }

  template <bool kOpensLeaves>
  [[gnu::noinline]] void file_for_cells(Interactions sources) {
    Interaction *far_end = ends_[kFar], *close_end = ends_[kClose], *open_end = ends_[kOpen];
    const Test* test = tests_.data();
    for (const Interaction& interaction : sources) {
      const Cell& source = *interaction.source;
      const bool divisible = kOpensLeaves ? source.divisible : source.leaf_points == 0;
      const Mask lanes = interaction.lanes, far = lanes & test->far;
      const Mask opening = lanes & ~far & ~Mask{test++->large} & -Mask{divisible};
      const Mask going_on = (far | opening) & -Mask{opening != 0};
      file(interaction, far & ~going_on, far_end);
      file(interaction, lanes & ~(far | opening), close_end);
      file(interaction, going_on, open_end);
    }
    ends_ = {far_end, close_end, open_end};
  }

  [[gnu::noinline]] void file_for_points(Interactions sources) {
    Interaction *far_end = ends_[kFar], *close_end = ends_[kClose], *open_end = ends_[kOpen];
    const Test* test = tests_.data();
    for (const Interaction& interaction : sources) {
      const Mask far = interaction.lanes & test++->far, close = interaction.lanes & ~far;
      const Mask opening = close & -Mask{interaction.source->divisible};
      file(interaction, far, far_end);
      file(interaction, close & ~opening, close_end);
      file(interaction, opening, open_end);
    }
    ends_ = {far_end, close_end, open_end};
  }

  EA_INLINE Interactions next_generation(const Cell& origin) {
    for (int outcome = 0; outcome < kOutcomes; ++outcome) lists_[outcome].set_end(ends_[outcome]);
    children_.clear();
    for (const Interaction& parent : lists_[kOpen].all()) {  // So that any misses overlap.
      prefetch_children(*parent.source);
      if (parent.source->children != nullptr || cells_.is_resident(*parent.source)) continue;
      cells_.fetch(*parent.source);
      is_complete_ = may_wait_;
    }
    const Shifts shifts = cells_.shifts();
    Interaction* end = children_.end_with_room(2 * lists_[kOpen].size());
    for (const Interaction& parent : lists_[kOpen].all()) {
      if (cells_.pinned().nodes > limits_.nodes || cells_.pinned().leaves > limits_.leaves) {
        is_too_wide_ = true;
        lists_[kClose].append({&parent, 1});
        continue;
      }
      if (!is_complete_ && !cells_.is_resident(*parent.source)) continue;
      const Cell* children = cells_.open(*parent.source);
      *end++ = Interaction::of(children[0], origin, parent.lanes, parent.image, shifts);
      *end++ = Interaction::of(children[1], origin, parent.lanes, parent.image, shifts);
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
  InteractionList lists_[kOutcomes], children_;
  std::array<Interaction*, kOutcomes> ends_{};
};

}  // namespace

}  // namespace epocharray::trees::gravity
