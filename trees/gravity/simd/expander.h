// Opens a leaf: halves it down to groups, as node.h describes, and gives every part its moments.
#pragma once

#include "trees/gravity/cell_shape.h"
#include "trees/gravity/simd/cell_columns.h"
#include "trees/gravity/simd/rounded_points.h"

namespace epocharray::trees::gravity {
namespace {

/// Sums over points have the points in the lanes. All else is done for 16 cells side by side, so
/// that no cell waits for its own divisions and square roots.
class Expander {
 public:
  /// A LeafExpander.
  static void expand(const Cell& leaf, std::span<const SourcePoint> points, const Units& units,
                     Cell* cells, Group* groups) {
    Expander expander(leaf, cells, groups);
    const int count = groups_for(points.size());
    request(std::as_bytes(points));
    request(std::as_bytes(std::span(cells, 2 * count - 2)));
    round_points(points, count * kLanes, leaf, units, FourDoubles{1, 1, 1, 1},
                 expander.columns_[kMass], expander.columns_ + kX, [](std::size_t) {});
    request(std::as_bytes(std::span(groups, count)));
    expander.make_children(0, count);
    for (int first = 0; first < expander.count_; first += kLanes)
      expander.describe(first, std::min(kLanes, expander.count_ - first));
  }

 private:
  enum Column { kMass, kX, kColumns = kX + 3 };
  /// The places of a cell's points, with the padding of the last group.
  struct Part {
    int begin, end;
  };

  Expander(const Cell& leaf, Cell* cells, Group* groups)
      : leaf_(leaf), resolution_(resolution_of(leaf)), cells_(cells), groups_(groups) {}

  /// Neither the points nor the slot are likely to be in the processor's cache.
  EA_INLINE static void request(std::span<const std::byte> bytes) {
    for (std::size_t at = 0; at < bytes.size(); at += 64) __builtin_prefetch(&bytes[at], 0, 2);
  }

  /// Far from the origin, the float64 centres of its cells are coarser than the float32 offsets.
  static float resolution_of(const Cell& leaf) {
    return std::clamp<float>(leaf.coarseness() * kResolution, leaf.radius * kResolution,
                             leaf.radius);
  }

  EA_INLINE Register column(int which, int place) const {
    return load_register(&columns_[which][place]);
  }

  /// Links the two cells that share the groups from `first` to `last`, and all below them.
  Cell* make_children(int first, int last) {
    const int index = std::exchange(count_, count_ + 2);
    const int middle = first + first_half((last - first) * kLanes) / kLanes;
    link(index, first, middle);
    link(index + 1, middle, last);
    return &cells_[index];
  }

  EA_INLINE void link(int index, int first, int last) {
    const int begin = first * kLanes, end = last * kLanes;
    parts_[index] = {begin, end};
    const bool is_group = last - first == 1;
    Cell& cell = cells_[index];
    cell.leaf_points = std::max(std::min<int>(end, leaf_.leaf_points) - begin, 0);
    cell.stored = cell.neighbours_requested = cell.is_heap = cell.is_mixed = false;
    cell.kind = 0;
    cell.last_use = 0;
    cell.node = leaf_.node;
    cell.group = is_group ? &groups_[first] : nullptr;
    cell.children = is_group ? nullptr : make_children(first, last);
  }

  /// Gives `count` linked cells their centres and moments. Those come from the points at every
  /// level, which with vectors is as fast as shifting the children's moments.
  void describe(int first, int count) {
    const std::span<const Part> parts(parts_ + first, count);
    Lanes centre[3], moments[kLanes];
    const Lanes mass = weigh(parts, centre);
    const Lanes farthest = take_moments(parts, centre, mass, moments);
    for (int part = 0; part < slices_for(count); ++part) {
      const int lane = part * kWidth;
      CellColumns some;
      shape(mass.part[part], farthest.part[part], moments + lane, some);
      some.store({cells_ + first + lane, cells_ + first + std::min(count, lane + kWidth)});
    }
    for (int lane = 0; lane < count; ++lane) {
      Cell& cell = cells_[first + lane];
      unroll<0, 3>([&](auto i) EA_INLINE { cell.centre[i] = leaf_.centre[i] + centre[i][lane]; });
      cell.divisible = (cell.group == nullptr) & (cell.radius > 0);
      if (cell.group != nullptr) make_group(parts[lane].begin, mass[lane], centre, lane);
    }
  }

  /// Returns the masses, and sets the centres as seen from the leaf's.
  EA_INLINE Lanes weigh(std::span<const Part> parts, Lanes (&centre)[3]) const {
    Register sums[kColumns][kLanes];
    unroll<0, 3>([&](auto axis) EA_INLINE { centre[axis] = 0.0f; });
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      Register sum[kColumns] = {};
      if (lane < parts.size()) {
        // Relative to one of the points, so that identical ones get exactly their own position.
        const auto [begin, end] = parts[lane];
        for (int place = begin; place < end; place += kWidth) {
          const Register mass = column(kMass, place);
          sum[kMass] += mass;
          unroll<kX, kColumns>([&, begin = begin](auto i) EA_INLINE {
            sum[i] += mass * (column(i, place) - columns_[i][begin]);
          });
        }
        for (int i = 0; i < 3; ++i) centre[i].set(lane, columns_[kX + i][begin]);
      }
      unroll<0, kColumns>([&](auto i) EA_INLINE { sums[i][lane] = sum[i]; });
    }
    const Lanes mass = fold_rows(sums[kMass], kAdd), per_mass = reciprocal(mass);
    for (int i = 0; i < 3; ++i) centre[i] = centre[i] + fold_rows(sums[kX + i], kAdd) * per_mass;
    return mass;
  }

  /// Sets a row of `moments` for each cell, and returns the squared distances of their farthest
  /// points. Both are in units of the leaf's radius.
  EA_INLINE Lanes take_moments(std::span<const Part> parts, const Lanes (&centre)[3],
                               const Lanes& mass, Lanes* moments) const {
    const Lanes per_mass = reciprocal(mass);
    const float scale = -reciprocal(leaf_.radius);
    Register farthest[kLanes];
    for (std::size_t lane = 0; lane < parts.size(); ++lane) {
      Register sums[kMoments] = {}, offset[3], most{};
      for (int place = parts[lane].begin; place < parts[lane].end; place += kWidth) {
        unroll<0, 3>([&](auto axis) EA_INLINE {
          offset[axis] = (column(kX + axis, place) - centre[axis][lane]) * scale;
        });
        most = kLarger(squared_length(offset, Register{}), most);
        const Register share = column(kMass, place) * per_mass[lane];
        unroll<0, kMoments>([&](auto i) EA_INLINE {
          constexpr int axis = powers_at(kFirstMoment + i).first_axis();
          constexpr int rest = (powers_at(kFirstMoment + i) - along(axis)).index();
          sums[i] += (share * offset[axis]) * monomial<rest>(offset);
        });
      }
      moments[lane] = fold_rows(sums, kAdd);
      farthest[lane] = most;
    }
    for (std::size_t lane = parts.size(); lane < kLanes; ++lane) {
      moments[lane] = moments[0];
      farthest[lane] = farthest[0];
    }
    return fold_rows(farthest, kLarger);
  }

  /// From the results of `take_moments`.
  EA_INLINE void shape(Register mass, Register farthest, const Lanes* rows,
                       CellColumns& cells) const {
    // No cell claims to be smaller than what float32 could resolve about the leaf's centre.
    cells.radius = kLarger(square_root(farthest) * leaf_.radius, splat(resolution_));
    cells.mass = mass;
    const Register scale = leaf_.radius * reciprocal(cells.radius);
    Register moments[kMoments];
    unroll<0, kMoments / 4>([&](auto i) EA_INLINE {
      const auto row_of = [&](int lane) EA_INLINE {
        return reinterpret_cast<const FourFloats*>(&rows[lane]) + i;
      };
      load_columns(row_of, moments + 4 * i);
    });
    unroll<0, kMoments>(
        [&](auto i) EA_INLINE { moments[i] *= power<powers_at(kFirstMoment + i).rank()>(scale); });
    set_shape(cells, moments, [](Register x) EA_INLINE { return square_root(x); });
    // Even if the cell's points seem to coincide, rounding has moved them, so its multipole must
    // not be taken as exact.
    cells.spread = kLarger(cells.spread, splat(resolution_));
  }

  /// `lane` is that of the group's centre.
  EA_INLINE void make_group(int place, float total_mass, const Lanes (&centre)[3], int lane) {
    Group& group = groups_[place / kLanes];
    unroll<0, 3>([&](auto axis) EA_INLINE {
      const Lanes away = Lanes::load(&columns_[kX + axis][place]) - centre[axis][lane];
      __builtin_memcpy(group.position[axis], &away, sizeof away);
    });
    const Lanes mass = Lanes::load(&columns_[kMass][place]);
    __builtin_memcpy(group.mass, &mass, sizeof mass);
    group.first_place = place;
    group.resolution = resolution_;
    // A point that rounding has put in another's place adds at least 2^33 times its mass.
    const float lightest = fold(select(at_most(mass, 0.0f), INFINITY, mass), kSmaller);
    group.per_least_mass = reciprocal(kSmaller(total_mass, 0x1p24f * lightest));
    group.root_of_heaviest = std::sqrt(fold(mass, kLarger));
    group.unit_masses = (at_most(mass, 1.0f) & at_most(1.0f, mass)) == kAllLanes;
  }

  const Cell& leaf_;
  const float resolution_;
  Cell* cells_;
  Group* groups_;
  int count_ = 0;  // Of the cells that are linked.
  Part parts_[2 * groups_for(kLeafPoints)];
  alignas(64) float columns_[kColumns][kLeafPoints];  // Positions are from the leaf's centre.
};

}  // namespace
}  // namespace epocharray::trees::gravity
