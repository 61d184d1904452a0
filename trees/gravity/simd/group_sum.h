// The field at the points of one group, one in each lane.
#pragma once

#include "trees/gravity/point_walk.h"
#include "trees/gravity/simd/law.h"
#include "trees/gravity/simd/pack.h"

namespace epocharray::trees::gravity {
namespace {

/// The pulls of one source's points on a register of targets.
template <class Law>
class Pairs {
 public:
  /// The potential and the acceleration are added to `sum`.
  EA_INLINE Pairs(const Law& law, const Cell& source, Register (&sum)[4])
      : sum_(sum),
        added_(law.added(source)),
        reach_(Law::kSpline ? spline_reach(law.softening.with(source)) : 0) {}

  EA_INLINE void add(const Group& group, int i, float mass) {
    add_at(group.position[0][i], group.position[1][i], group.position[2][i], mass, added_);
  }

  /// The lanes in `same` hold the source point itself. For them it is treated as massless and far
  /// away.
  EA_INLINE void add_but_to(Mask same, const Group& group, int i) {
    add_at(group.position[0][i], group.position[1][i], group.position[2][i],
           select(same, Register{}, splat(group.mass[i])), select(same, splat(1e37f), added_));
  }

  EA_INLINE void add_at_centre(float mass) { add_at(0, 0, 0, mass, added_); }

  Register at[3];   ///< Where the targets are, from the source's centre.
  Register tide{};  ///< The sum of the pulls over the distances.

 private:
  EA_INLINE void add_at(float x, float y, float z, auto mass, Register added) {
    const Register away[3] = {at[0] - x, at[1] - y, at[2] - z};
    const Register squared = squared_length(away, added);
    Register potential, pull;
    if (Law::kSpline && at_most(squared, splat(reach_ * reach_)) != 0) {
      const SplineDistance distance(squared, reach_);
      const SplineFactors<1, Register> factors(distance.q);
      potential = mass * distance.inverse;
      pull = potential * power<2>(distance.inverse) * factors.of[1];
      potential *= factors.of[0];
    } else {
      const Register inverse = inverse_root<Law::kRefined>(squared);
      potential = mass * inverse;
      pull = potential * (inverse * inverse);
    }
    tide += pull;
    sum_[0] += potential;
    unroll<0, 3>([&](auto axis) EA_INLINE { sum_[1 + axis] -= pull * away[axis]; });
  }

  Register (&sum_)[4];
  const Register added_;
  const float reach_;
};

class GroupSum {
 public:
  /// Starts with the field of the sources that `target` has dealt with. `leaf` holds the group.
  /// `indices` are those of its points in the tree, or empty if it is one of the tree's own
  /// groups.
  GroupSum(const Target& target, const Cell& leaf, std::span<const std::uint64_t> indices,
           const Softening& softening)
      : cell_(*target.cell), leaf_(leaf), is_scattered_(!indices.empty()), softening_(softening) {
    if (is_scattered_)
      std::fill(std::ranges::copy(indices, indices_).out, std::end(indices_), UINT64_MAX);
    const Interaction own = Interaction::of(cell_, leaf, kAllLanes);
    const float per_radius = reciprocal(cell_.radius);
    Lanes offset[3];
    unroll<0, 3>([&](auto axis) EA_INLINE {
      const Lanes from_centre = Lanes::load(cell_.group->position[axis]);
      view_.position[axis] = from_centre + own.offset[axis];
      offset[axis] = from_centre * per_radius;
    });
    shift_local<1>(target.local, cell_.radius, offset, Lanes(0.0f), far_);
  }

  /// The potential at the group's centre, and the acceleration.
  void add_uniform(const float (&field)[4]) {
    far_[0] = far_[0] + field[0];
    for (int axis = 0; axis < 3; ++axis) {
      far_[0] = far_[0] + field[1 + axis] * Lanes::load(cell_.group->position[axis]);
      far_[1 + axis] = far_[1 + axis] + field[1 + axis];
    }
  }
  void add(const FarImages& images) { add_far_images(images, leaf_, view_, far_); }

  /// The sources in `far` act by their multipoles, and those in `close` point by point. A close
  /// source that is not a group has a radius of 0, and counts as one point.
  ///
  /// A close source that float32 would blur by more than `allowed`, such as one with copies of the
  /// targets, goes to walk(lanes, sources). That returns a Probe for each of those lanes.
  void add(Sources far, Sources close, bool refined, float allowed, const auto& walk) {
    most_blur_ = allowed * (kResolution / 0x1p-24f);
    with_law(softening_, refined, [&]<class Law>(const Law& law) {
      // Add in chunks: in a single sum, thousands of pulls that cancel would leave mostly rounding
      // error.
      const std::size_t groups = Law::kRefined ? 8 : kMostGroups;
      for (int part = 0; part < slices_for(cell_.leaf_points); ++part) {
        in_chunks(far, kMostCells, [&](Sources some) { add_far(law, part, some); });
        in_chunks(close, groups, [&](Sources some) { add_points(law, part, some); });
        if (blurred_.empty()) continue;
        const Mask lanes = first_lanes(cell_.leaf_points) & first_lanes(kWidth) << part * kWidth;
        add_probes(part, walk(lanes, blurred_));
        blurred_.clear();
      }
    });
  }

  /// The lanes in which float32 may have cost `near` more than the `allowed` error in acceleration:
  /// a neighbour is too close, or the pulls of close neighbours cancel.
  Mask unresolved(const Lanes& allowed) const {
    const Lanes size = near_[0] + rough_length(near_ + 1);
    return (at_most(blur_ * (0x1p-24f / kResolution), allowed) & at_most(size, 1e38f)) ^ kAllLanes;
  }
  /// The lanes whose own masses were found and left out. In the other lanes, the point's own mass
  /// is part of some multipole.
  Mask met_itself() const { return met_itself_; }
  /// The potential and the acceleration: from the local expansion, and from what was added here.
  const Lanes* far() const { return far_; }
  const Lanes* near() const { return near_; }

 private:
  static constexpr std::size_t kMostCells = SplineSplit::kMost;
  static constexpr std::size_t kMostGroups = 128;

  EA_INLINE std::uint64_t index_of(const Cell& source, int point) const {
    const Group& group = *source.group;
    return source.node->points.begin +
           (softening_.has_kinds ? group.places[point] : group.first_place + point);
  }

  /// The lanes whose targets the source may hold. With several kinds, these include the targets in
  /// other groups of the same leaf.
  EA_INLINE Mask shared_with(const Cell& source) const {
    if (!is_scattered_) return &source == &cell_ ? kAllLanes : 0;
    if (source.kind != softening_.kind) return 0;
    const bool whole_leaf = softening_.has_kinds;
    const std::uint64_t first = whole_leaf ? source.node->points.begin : index_of(source, 0);
    const std::uint64_t count = whole_leaf ? source.node->points.size() : source.leaf_points;
    std::uint64_t lanes = 0;
    for (std::uint64_t lane = 0; lane < kLanes; ++lane)
      lanes |= std::uint64_t{indices_[lane] - first < count} << lane;
    return lanes;
  }

  /// The one of the `shared` lanes that holds a source group's point, if any does.
  EA_INLINE Mask lane_of(const Cell& source, int point, Mask shared) const {
    if (!is_scattered_) return 1 << point;
    Mask same = 0;
    for (; shared != 0; shared &= shared - 1)
      same |= indices_[__builtin_ctz(shared)] == index_of(source, point) ? shared & -shared : 0;
    return same;
  }

  template <bool kRefined>
  EA_INLINE void add_to_near(int part, const Register (&sum)[4]) {
    unroll<0, 4>([&](auto i) EA_INLINE {
      if constexpr (kRefined) {
        add_compensated(near_[i].part[part], lost_[i].part[part], sum[i]);
      } else {
        near_[i].part[part] += sum[i];
      }
    });
  }

  /// One for each of the first lanes of that part.
  void add_probes(int part, std::span<const Probe> probes) {
    Register sum[4] = {};
    for (std::size_t lane = 0; lane < probes.size(); ++lane) {
      for (int i = 0; i < 4; ++i) sum[i][lane] = probes[lane].field[i];
      met_itself_ |= Mask{probes[lane].met_itself} << part * kWidth << lane;
    }
    add_to_near<true>(part, sum);
  }

  template <class Law>
  EA_INLINE void add_far(const Law& law, int part, Sources sources) {
    if constexpr (Law::kSpline) {
      const SplineSplit split(sources, view_.slice(part).position, softening_);
      add_cells(law, part, split.beyond());
      if (split.within().size() > 0) add_cells_within_spline(part, split.within());
    } else {
      add_cells(law, part, sources);
    }
  }

  template <class Law>
  [[gnu::noinline]] void add_cells(const Law& law, int part, Sources sources) {
    const Slice slice = view_.slice(part);
    Register sum[4] = {};
    // In two loops. In one, too long a chain of operations would wait for each square root.
    Bearing<Register> bearings[kMostCells];
    for (Bearing<Register>* bearing = bearings; const Interaction& interaction : sources) {
      __builtin_prefetch(interaction.source->weighted);
      __builtin_prefetch(&interaction.source->third_traces[2]);
      Register away[3];
      const Register squared = slice.separate(interaction, away, law.added(*interaction.source));
      *bearing++ = Bearing(away, inverse_root<Law::kRefined>(squared));
    }
    for (const Bearing<Register>* bearing = bearings; const Interaction& interaction : sources)
      Sighting(*interaction.source, *bearing++).add_field(sum);
    add_to_near<Law::kRefined>(part, sum);
  }

  [[gnu::noinline]] void add_cells_within_spline(int part, Sources sources) {
    const Slice slice = view_.slice(part);
    Register sum[4] = {};
    for (const Interaction& interaction : sources) {
      Register away[3];
      const SplineDistance distance(slice.separate(interaction, away),
                                    spline_reach(softening_.with(*interaction.source)));
      SplineSighting<Register>(*interaction.source, away, distance.inverse, distance.q)
          .add_field(sum);
    }
    add_to_near<true>(part, sum);
  }

  template <class Law>
  [[gnu::noinline]] void add_points(const Law& law, int part, Sources sources) {
    const Slice slice = view_.slice(part);
    Register sum[4] = {}, blur{};
    // A call within the loop would make it keep its sums in memory.
    const Interaction *left_out[kMostGroups], **end = left_out;
    for (std::size_t next = 0; next < sources.size();) {
      const Interaction& interaction = sources[next++];
      prefetch<sizeof(Group)>(sources[std::min(next, sources.size() - 1)].source->group);
      const Cell& source = *interaction.source;
      const Group* group = source.group;
      const Register before[4] = {sum[0], sum[1], sum[2], sum[3]};
      Pairs<Law> pairs(law, source, sum);
      slice.separate(interaction, pairs.at);
      if (group == nullptr) {
        pairs.add_at_centre(source.mass);
      } else if (const Mask shared = interaction.image == 0 ? shared_with(source) : 0) {
        for (int i = 0; i < source.leaf_points; ++i) {
          const Mask same = lane_of(source, i, shared);
          met_itself_ |= same;
          pairs.add_but_to(same >> part * kWidth, *group, i);
        }
      } else if (group->unit_masses) {
#pragma GCC unroll 4
        for (int i = 0; i < kLanes; ++i) pairs.add(*group, i, 1.0f);
      } else {
#pragma GCC unroll 4
        for (int i = 0; i < (source.leaf_points + 3) / 4 * 4; ++i)
          pairs.add(*group, i, group->mass[i]);
      }
      const Register tide = pairs.tide;
      const float resolution = cell_.group->resolution + (group ? group->resolution : 0);
      // Within the resolution a point may be much closer than it seems, and `tide` far too low.
      // Such a point adds at least 2^33 times its mass here, however light it is.
      const float most = group ? std::min(source.mass, 0x1p24f * group->lightest) : source.mass;
      const Register blurring = tide * resolution;
      if ((at_most(blurring, splat(most_blur_)) &
           at_most(blurring * power<2>(resolution), splat(most))) == first_lanes(kWidth))
          [[likely]] {
        blur += blurring;
      } else {
        unroll<0, 4>([&](auto i) EA_INLINE { sum[i] = before[i]; });
        *end++ = &interaction;
      }
    }
    for (const Interaction* one : std::span(left_out, end))
      blurred_.push_back({one->source, one->image});
    blur_.part[part] += blur;
    add_to_near<Law::kRefined>(part, sum);
  }

  const Cell& cell_;
  const Cell& leaf_;
  const bool is_scattered_;
  std::uint64_t indices_[kLanes];  // Unused lanes match no point.
  const Softening& softening_;
  Viewpoints view_;
  Lanes far_[4];
  Lanes near_[4] = {0.0f, 0.0f, 0.0f, 0.0f};
  Lanes lost_[4] = {0.0f, 0.0f, 0.0f, 0.0f};
  /// How much the pulls of the close points would change if each were moved by the resolution.
  Lanes blur_ = 0.0f;
  float most_blur_ = 0;             // Of one source.
  std::vector<CellImage> blurred_;  // Those that have more.
  Mask met_itself_ = 0;
};

}  // namespace

}  // namespace epocharray::trees::gravity
