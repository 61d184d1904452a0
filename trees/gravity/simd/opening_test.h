// Sorts sources into those that targets can take as multipoles and those that are too close.
#pragma once

#include "trees/gravity/simd/pack.h"

namespace epocharray::trees::gravity {
namespace {

/// The boxes around the groups of a leaf. They tell which groups may evaluate a source's multipole
/// at their points. A box is nearer to a source than its nearest point is, which costs a tenth more
/// pairs of points, but one test then serves all of a group's points.
class GroupBoxes {
 public:
  /// `groups` are the cells of `pack`, whose tolerances have been set.
  GroupBoxes(const Pack& pack, std::span<const Cell* const> groups)
      : pack_(pack),
        groups_(groups),
        small_(pack.radius() * tuning::kSmallBesideBox),
        softening_squared_(pack.view().softening_squared.part[0]),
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

  /// A source is opened only for the groups that it is too close to.
  EA_INLINE Verdict judge(const Candidates& sources) const {
    const CellColumns& cells = sources.cells;
    const Register need = cells.error_coefficient * (cells.spread + blur_) * (cells.radius + blur_);
    const Register rim = kRimMargin * cells.radius + blur_;
    Integers far{};
    for (Mask left = sources.all_targets(); left != 0; left &= left - 1) {
      const int lane = __builtin_ctz(left);
      Register away[3];
      unroll<0, 3>([&](auto i) EA_INLINE {
        const Register at = sources.offset[i];
        away[i] = kSmaller(kLarger(at, splat(low_[i][lane])), splat(high_[i][lane])) - at;
      });
      const Register squared = squared_length(away, softening_squared_);
      mark_at_most(need * strictness_[lane], Viewpoints::room(squared, softening_squared_, rim),
                   bit_of(lane), far);
    }
    const Integers unsure = sources.targets & ~far & (cells.radius <= most_small_);
    if (sharing(unsure, unsure) != 0) far |= far_from_points(sources, unsure, need, rim);
    far &= sources.targets;
    const Integers close = sources.targets & ~far, opening = sources.divisible() ? close : 0;
    return {far, close & ~opening, opening};
  }

 private:
  /// Tests small sources against the groups' points instead. The box of a few scattered points may
  /// hold any number of sources that none of those points is near.
  [[gnu::noinline]] Integers far_from_points(const Candidates& sources, Integers unsure,
                                             Register need, Register rim) const {
    need *= std::sqrt(tuning::kBoxShare / tuning::kPointShare);
    const Lanes& softening_squared = pack_.view().softening_squared;
    std::uint32_t far[kWidth] = {};
    for (Mask left = sharing(unsure, unsure); left != 0; left &= left - 1) {
      const int source = __builtin_ctz(left);
      for (Mask lanes = unsure[source] & at_most(sources.cells.radius[source], small_); lanes != 0;
           lanes &= lanes - 1) {
        const int lane = __builtin_ctz(lanes);
        Lanes away[3];
        unroll<0, 3>([&](auto i) EA_INLINE {
          away[i] = Lanes::load(groups_[lane]->group->position[i]) +
                    pack_.view().position[i][lane] - sources.offset[i][source];
        });
        const Mask passed =
            Viewpoints::far_enough(squared_length(away, softening_squared), softening_squared,
                                   Lanes(rim[source]), Lanes(strictness_[lane] * need[source]));
        far[source] |= Mask{passed == kAllLanes} << lane;
      }
    }
    return load<Integers>(far);
  }

  const Pack& pack_;
  std::span<const Cell* const> groups_;
  Lanes small_;
  Lanes low_[3], high_[3];
  Register softening_squared_;
  Lanes strictness_;
  float blur_;
  float most_small_ = fold(small_, kLarger);
};

/// Goes down the source tree one level at a time, with a source in each lane. No step branches on
/// a test: each source gets a mask of targets for each list, and is appended where that is not 0.
class OpeningTest {
 public:
  explicit OpeningTest(CellCache& cells) : cells_(cells) {}
  OpeningTest(const OpeningTest&) = delete;

  /// The results, which are valid until the next `classify`.
  const Selection& far() const { return far_; }
  const Selection& close() const { return close_; }

  /// If `may_wait` is false, `classify` skips the sources that are not cached, and requests them.
  /// Its results are then incomplete.
  void set_may_wait(bool may_wait) { may_wait_ = may_wait; }
  bool is_complete() const { return is_complete_; }
  /// Once the cache has pinned this many cells, `classify` opens no more. The result is then *too
  /// wide*, and lists as close the sources that should have been opened.
  void set_limits(const CellCounts& limits) { limits_ = limits; }
  bool is_too_wide() const { return is_too_wide_; }

  /// For target cells.
  template <bool kOpensLeaves>
  [[gnu::noinline]] void classify(const Pack& pack, Interactions sources) {
    seen_.assign(sources);
    descend(pack.origin(), [&](const Candidates& some) EA_INLINE {
      return pack.judge(some, kOpensLeaves ? some.divisible() : some.above_leaves());
    });
  }

  /// For the points of groups.
  [[gnu::noinline]] void classify(const GroupBoxes& boxes, const Selection& sources) {
    seen_.clear();
    sources.append_to(seen_);
    descend(boxes.origin(), [&](const Candidates& some) EA_INLINE { return boxes.judge(some); });
  }

 private:
  EA_INLINE void descend(const Cell& origin, const auto& judge) {
    is_complete_ = true;
    is_too_wide_ = false;
    far_.clear();
    close_.clear();
    for (std::size_t first = 0; first < seen_.size();) {
      file(first, judge);
      first = seen_.size();
      open_parts_of_leaves(origin);
      if (stored_.size() > 0) open_nodes(origin);
    }
    far_.pad();
    close_.pad();
  }

  /// Tests the sources from `first` on.
  EA_INLINE void file(std::size_t first, const auto& judge) {
    const std::size_t end = seen_.size();
    const Interaction* seen = seen_.padded();
    stored_.clear();
    parts_.clear();
    for (Selection* list : {&far_, &close_, &stored_, &parts_}) list->make_room(end - first);
    for (; first < end; first += kWidth) {
      const Candidates sources(seen + first);
      const Verdict verdict = judge(sources);
      prefetch_next(seen + first, sharing(verdict.opening, verdict.opening));
      const Integers places = lane_numbers() + static_cast<int>(first);
      far_.add(places, verdict.far);
      close_.add(places, verdict.close);
      stored_.add(places, sources.stored() ? verdict.opening : 0);
      parts_.add(places, sources.stored() ? 0 : verdict.opening);
    }
  }

  /// Prefetches the children of the sources that are `opened`, and the moments of the others. Here
  /// the misses overlap with the next tests. It has no branch, since none could be predicted.
  EA_INLINE static void prefetch_next(const Interaction* sources, Mask opened) {
    unroll<0, kWidth>([&](auto lane) EA_INLINE {
      const Cell& cell = *sources[lane].source;
      const std::uintptr_t is_opened = -std::uintptr_t{opened >> lane & 1};
      const auto moments = std::bit_cast<std::uintptr_t>(&cell.weighted);
      const auto children = std::bit_cast<std::uintptr_t>(cell.children);
      const std::uintptr_t first = moments ^ ((moments ^ children) & is_opened);
      const std::uintptr_t step = kLineBytes + ((sizeof(Cell) - kLineBytes) & is_opened);
      prefetch<1>(std::bit_cast<const void*>(first));
      prefetch<1>(std::bit_cast<const void*>(first + step));
    });
  }

  EA_INLINE static void add_children(const Cell* children, const Cell& origin, Mask lanes,
                                     std::uint16_t image, Shifts shifts, Interaction*& end) {
    *end++ = Interaction::of(children[0], origin, lanes, image, shifts);
    *end++ = Interaction::of(children[1], origin, lanes, image, shifts);
  }

  /// Their leaves are open and pinned already.
  [[gnu::noinline]] void open_parts_of_leaves(const Cell& origin) {
    const Shifts shifts = cells_.shifts();
    Interaction* end = seen_.end_with_room(2 * parts_.size());
    const Sources parents = parts_.all();
    for (std::size_t i = 0; i < parents.size(); ++i) {
      const Interaction& parent = parents[i];
      add_children(parent.source->children, origin, parts_.lanes_of(i), parent.image, shifts, end);
    }
    seen_.set_end(end);
  }

  [[gnu::noinline]] void open_nodes(const Cell& origin) {
    Interaction* end = seen_.end_with_room(2 * stored_.size());
    const Sources parents = stored_.all();
    for (const Interaction& parent : parents) {  // So that any misses overlap.
      prefetch_children(*parent.source);
      if (cells_.is_resident(*parent.source)) continue;
      cells_.fetch(*parent.source);
      is_complete_ = may_wait_;
    }
    const Shifts shifts = cells_.shifts();
    for (std::size_t i = 0; i < parents.size(); ++i) {
      const Interaction& parent = parents[i];
      if (cells_.pinned().nodes > limits_.nodes || cells_.pinned().leaves > limits_.leaves) {
        is_too_wide_ = true;
        close_.push_back(parents.places[i], stored_.lanes_of(i));
      } else if (is_complete_ || cells_.is_resident(*parent.source)) {
        add_children(cells_.open(*parent.source), origin, stored_.lanes_of(i), parent.image, shifts,
                     end);
      }
    }
    seen_.set_end(end);
  }

  CellCache& cells_;
  CellCounts limits_;
  bool is_too_wide_ = false;
  bool may_wait_ = true;
  bool is_complete_ = true;
  InteractionList seen_;  // Every source that has been tested, and then the next generation.
  Selection far_{seen_}, close_{seen_};
  Selection stored_{seen_}, parts_{seen_};  // To be opened: nodes, and cells within leaves.
};

}  // namespace
}  // namespace epocharray::trees::gravity
