// Opens a leaf: halves it down to groups, as node.h describes, and gives every part its moments.
#pragma once

#include "trees/gravity/simd/lanes.h"

namespace epocharray::trees::gravity {
namespace {

class Expander {
 public:
  /// A LeafExpander.
  static void expand(const Cell& leaf, std::span<const SourcePoint> points, const Units& units,
                     Cell* cells, Group* groups) {
    Expander expander(leaf, cells, groups);
    expander.load(points, units);
    expander.make_children(0, groups_for(points.size()));
  }

 private:
  enum Column { kX, kY, kZ, kMass, kColumns };
  using Offset = std::array<float, 3>;

  Expander(const Cell& leaf, Cell* cells, Group* groups)
      : leaf_(leaf), resolution_(resolution_of(leaf)), next_cell_(cells), groups_(groups) {}

  /// Far from the origin, the float64 centres of its cells are coarser than the float32 offsets.
  static float resolution_of(const Cell& leaf) {
    return std::clamp<float>(leaf.coarseness() * kResolution, leaf.radius * kResolution,
                             leaf.radius);
  }

  Lanes column(int which, int group) const { return Lanes::load(&columns_[which][group * kLanes]); }

  void load(std::span<const SourcePoint> points, const Units& units) {
    const double length = units.length, mass = units.mass;
    const double centre[3] = {leaf_.centre[0], leaf_.centre[1], leaf_.centre[2]};
    const int count = points.size();
    for (int i = 0; i < count; ++i) {
      unroll<0, 3>([&](auto axis) EA_INLINE {
        columns_[axis][i] = points[i].position[axis] * length - centre[axis];
      });
      columns_[kMass][i] = points[i].mass * mass;
    }
    for (int i = count; i < groups_for(count) * kLanes; ++i) {
      for (int axis = 0; axis < 3; ++axis) columns_[axis][i] = columns_[axis][count - 1];
      columns_[kMass][i] = 0;
    }
  }

  /// The two cells that share the groups from `first` to `last`.
  Cell* make_children(int first, int last) {
    Cell* children = std::exchange(next_cell_, next_cell_ + 2);
    const int middle = first + first_half((last - first) * kLanes) / kLanes;
    make_cell(first, middle, children[0]);
    make_cell(middle, last, children[1]);
    return children;
  }

  /// Computes the moments from the points at every level. With vectors that is faster than shifting
  /// the children's moments.
  void make_cell(int first, int last, Cell& cell) {
    const int points = std::min<int>(last * kLanes, leaf_.leaf_points) - first * kLanes;
    cell = {.leaf_points = static_cast<std::uint16_t>(std::max(points, 0)), .node = leaf_.node};
    const Offset centre = weigh(first, last, cell);
    float moments[kMoments];
    take_moments(first, last, centre, cell, moments);
    if (last - first == 1) {
      cell.group = make_group(first, centre);
    } else {
      cell.children = make_children(first, last);
    }
    cell.complete(moments);
    // Even if the cell's points seem to coincide, rounding has moved them, so its multipole must
    // not be taken as exact.
    cell.spread = std::max(cell.spread, resolution_);
  }

  EA_INLINE void away_from(const Offset& centre, int group, Lanes (&away)[3]) const {
    unroll<0, 3>([&](auto axis) EA_INLINE { away[axis] = column(axis, group) - centre[axis]; });
  }

  /// Sets the mass, the centre and the radius. Returns the centre as seen from the leaf's.
  EA_INLINE Offset weigh(int first, int last, Cell& cell) const {
    // Relative to one of the points, so that identical ones get exactly their own position.
    const int some = first * kLanes;
    Offset centre{columns_[kX][some], columns_[kY][some], columns_[kZ][some]};
    Lanes mass = 0.0f, lever[3] = {0.0f, 0.0f, 0.0f}, away[3], farthest = 0.0f;
    for (int group = first; group < last; ++group) {
      away_from(centre, group, away);
      mass = mass + column(kMass, group);
      unroll<0, 3>([&](auto i) EA_INLINE { lever[i] = lever[i] + column(kMass, group) * away[i]; });
    }
    cell.mass = fold(mass, kAdd);
    unroll<0, 3>([&](auto axis) EA_INLINE {
      centre[axis] += fold(lever[axis], kAdd) * reciprocal(cell.mass);
      cell.centre[axis] = leaf_.centre[axis] + centre[axis];
    });
    for (int group = first; group < last; ++group) {
      away_from(centre, group, away);
      farthest = max(squared_length(away, Lanes(0.0f)), farthest);
    }
    // No cell claims to be smaller than what float32 could resolve about the leaf's centre.
    cell.radius = std::max(std::sqrt(fold(farthest, kLarger)), resolution_);
    return centre;
  }

  EA_INLINE void take_moments(int first, int last, const Offset& centre, const Cell& cell,
                              float* moments) const {
    Register sums[kMoments] = {}, offset[3];
    const float per_mass = reciprocal(cell.mass), scale = -reciprocal(cell.radius);
    for (int place = first * kLanes; place < last * kLanes; place += kWidth) {
      unroll<0, 3>([&](auto axis) EA_INLINE {
        offset[axis] = (load_register(&columns_[axis][place]) - centre[axis]) * scale;
      });
      const Register share = load_register(&columns_[kMass][place]) * per_mass;
      unroll<0, kMoments>([&](auto i) EA_INLINE {
        constexpr int axis = powers_at(kFirstMoment + i).first_axis();
        constexpr int rest = (powers_at(kFirstMoment + i) - along(axis)).index();
        sums[i] += (share * offset[axis]) * monomial<rest>(offset);
      });
    }
    const Lanes totals = fold_rows(sums, kAdd);
    __builtin_memcpy(moments, &totals, sizeof totals);
  }

  EA_INLINE const Group* make_group(int index, const Offset& centre) {
    Group& group = groups_[index];
    Lanes away[3];
    away_from(centre, index, away);
    __builtin_memcpy(group.position, away, sizeof away);
    __builtin_memcpy(group.mass, &columns_[kMass][index * kLanes], sizeof group.mass);
    group.first_place = index * kLanes;
    group.resolution = resolution_;
    const Lanes mass = column(kMass, index);
    group.lightest = fold(select(at_most(mass, 0.0f), INFINITY, mass), kSmaller);
    group.unit_masses = (at_most(mass, 1.0f) & at_most(1.0f, mass)) == kAllLanes;
    return &group;
  }

  const Cell& leaf_;
  const float resolution_;
  Cell* next_cell_;
  Group* groups_;
  alignas(64) float columns_[kColumns][kLeafPoints];  // Positions are from the leaf's centre.
};

}  // namespace
}  // namespace epocharray::trees::gravity
