// The field at the points of one group, one in each lane.
#pragma once

#include "trees/gravity/point_walk.h"
#include "trees/gravity/simd/law.h"
#include "trees/gravity/simd/pack.h"

namespace epocharray::trees::gravity {
namespace {

/// The pulls of one source's points on a register of targets. Unless `kRefined`, they are only as
/// good as the processor's estimate of a square root, and know nothing of the spline.
template <class Law, bool kRefined>
class Pairs {
 public:
  EA_INLINE Pairs(const Law& law, const Cell& source)
      : added_(law.added(source)),
        reach_(Law::kSpline ? spline_reach(law.softening.with(source)) : 0) {}

  /// A source that is not a group counts as one point.
  EA_INLINE void add_all(const Cell& source) {
    source.group ? add_group(*source.group, source)
                 : add({{at[0], at[1], at[2]}, squared_length(at, added_)}, source.mass);
  }

  EA_INLINE void add_group(const Group& group, const Cell& cell) {
    if (group.unit_masses) return add_lanes(group, [](int) EA_INLINE { return 1.0f; });
    if (!kRefined && cell.leaf_points > kLanes - 4)
      return add_lanes(group, [&](int i) EA_INLINE { return group.mass[i]; });
    for (int first = 0; first < cell.leaf_points; first += 2) {
      unroll<0, 2>([&](auto i) EA_INLINE {
        add(separate(group, first + i, added_), group.mass[first + i]);
      });
    }
  }

  /// The lanes in `same` hold the source point itself. For them it is treated as massless and far
  /// away.
  EA_INLINE void add_but_to(Integers same, const Group& group, int i) {
    add(separate(group, i, added_ + Register(Integers(splat(1e37f)) & same)),
        Register(Integers(splat(group.mass[i])) & ~same));
  }

  /// The lanes whose pairs all lay beyond the spline's reach. Only for pairs that are not refined.
  EA_INLINE Mask newtonian() const {
    return Law::kSpline ? at_most(splat(reach_ * reach_), nearest_) : first_lanes(kWidth);
  }

  Register at[3];        ///< Where the targets are, from the source's centre.
  Register sum[4] = {};  ///< The potential and the acceleration.
  Register tide{};       ///< The sum of the pulls over the distances.

 private:
  struct Separation {
    Register away[3], squared;
  };

  EA_INLINE Separation separate(const Group& group, int i, Register added) const {
    const Register x = at[0] - group.position[0][i], y = at[1] - group.position[1][i],
                   z = at[2] - group.position[2][i];
    return {{x, y, z}, added + x * x + y * y + z * z};
  }

  EA_INLINE void add_lanes(const Group& group, const auto& mass_of) {
#pragma GCC unroll 16
    for (int i = 0; i < kLanes; ++i) add(separate(group, i, added_), mass_of(i));
  }

  EA_INLINE void add(const Separation& separation, auto mass) {
    const auto& [away, squared] = separation;
    Register potential, pull;
    if constexpr (Law::kSpline && !kRefined) nearest_ = kSmaller(nearest_, squared);
    if (Law::kSpline && kRefined && at_most(squared, splat(reach_ * reach_)) != 0) {
      const SplineDistance distance(squared, reach_);
      const SplineFactors<1, Register> factors(distance.q);
      potential = mass * distance.inverse;
      pull = potential * power<2>(distance.inverse) * factors.of[1];
      potential *= factors.of[0];
    } else {
      const Register inverse = inverse_root<kRefined>(squared);
      potential = mass * inverse;
      pull = potential * (inverse * inverse);
    }
    tide += pull;
    sum[0] += potential;
    unroll<0, 3>([&](auto axis) EA_INLINE { sum[1 + axis] -= pull * away[axis]; });
  }

  const Register added_;
  const float reach_;
  Register nearest_ = splat(INFINITY);  // Squared.
};

class GroupSum {
 public:
  /// Starts with the field of the sources that `target` has dealt with. `leaf` holds the group.
  /// `indices` are those of its points in the tree, or empty if it is one of the tree's own
  /// groups.
  GroupSum(const Target& target, const Cell& leaf, std::span<const std::uint64_t> indices,
           const Softening& softening)
      : cell_(*target.cell),
        leaf_(leaf),
        is_scattered_(!indices.empty()),
        softening_(softening),
        per_strength_(reciprocal(target.strength)) {
    if (is_scattered_) {
      std::fill(std::ranges::copy(indices, indices_).out, std::end(indices_), indices.back());
      all_indices_ = {std::ranges::min(indices), std::ranges::max(indices) + 1};
    }
    const Interaction own = Interaction::of(cell_, leaf, kAllLanes);
    const float per_radius = reciprocal(cell_.radius);
    float coefficients[kLocalTerms] = {};
    unroll<1, kLocalTerms>([&](auto k) EA_INLINE {
      constexpr float share = 1.0f / powers_at(k).factorials();
      coefficients[k] = share * target.local[k];
    });
    for (int part = 0; part < kRegisters; ++part) {
      Register offset[3];
      unroll<0, 3>([&](auto axis) EA_INLINE {
        const Register from_centre = load_register(cell_.group->position[axis] + part * kWidth);
        view_.position[axis].part[part] = from_centre + own.offset[axis];
        offset[axis] = from_centre * per_radius;
      });
      set_far(part, coefficients, offset);
    }
    far_[0] = target.local[0] + cell_.radius * far_[0];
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
  /// targets, goes to walk(lanes, sources). That returns a Probe for each of those lanes. One whose
  /// points all pull less than `rough_pull` needs no refined square roots.
  void add(Sources far, Sources close, float allowed, float rough_pull, const auto& walk) {
    per_most_blur_ = 1 / (allowed * (kResolution / 0x1p-24f) + 1e-37f);
    per_rough_tide_ = 1 / (rough_pull * std::sqrt(rough_pull));
    for (const Interaction& interaction : close) {
      prefetch<sizeof(Group)>(interaction.source->group);
    }
    with_law(softening_, [&](const auto& law) {
      // Add in chunks: in a single sum, thousands of pulls that cancel would leave mostly rounding
      // error.
      for (int part = 0; part < slices_for(cell_.leaf_points); ++part)
        in_chunks(far, kMostCells, [&](Sources some) { add_far(law, part, some); });
      in_chunks(close, kMostGroups, [&](Sources some) { add_points(law, some); });
    });
    for (int part = 0; part < kRegisters; ++part) {
      const Mask lanes = first_lanes(cell_.leaf_points) & first_lanes(kWidth) << part * kWidth;
      if (!blurred_[part].empty()) add_probes(part, walk(lanes, blurred_[part]));
    }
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
  static constexpr std::size_t kMostGroups = 48;

  struct RoughSource {
    const Interaction* interaction;
    const Group* group;
    float resolution;     ///< Of the pairs.
    float per_most_tide;  ///< Beyond that tide, the pairs need more care.
  };

  struct PairSums {
    EA_INLINE void add(const auto& pairs, float resolution) {
      unroll<0, 4>([&](auto i) EA_INLINE { field[i] += pairs.sum[i]; });
      blur += pairs.tide * resolution;
    }

    Register field[4], blur;
  };

  /// Not inlined, or GCC would spread all coefficients over registers first, and then spill those.
  [[gnu::noinline]] void set_far(int part, const float* coefficients, const Register (&offset)[3]) {
    Register field[4];
    horner<0, 0>(coefficients, offset, field);
    unroll<0, 4>([&](auto i) EA_INLINE { far_[i].part[part] = field[i]; });
  }

  /// The place of a group's point in its leaf.
  EA_INLINE int place_of(const Group& group, int point) const {
    return softening_.has_kinds ? group.places[point] : group.first_place + point;
  }

  /// Whether a source group may hold any of the targets. If so, sets the `places` that the targets
  /// have in its leaf, or -1. Unused lanes count as the last target, whose position they have: a
  /// pair with it would send the whole group to float64.
  EA_INLINE bool may_hold_targets(const Cell& source, std::int32_t (&places)[kLanes]) const {
    if (!is_scattered_) {
      if (&source != &cell_) return false;
      for (int lane = 0; lane < kLanes; ++lane)
        places[lane] = source.group->first_place + std::min(lane, source.leaf_points - 1);
      return true;
    }
    if (source.kind != softening_.kind || source.leaf_points == 0) return false;
    const std::uint64_t begin = source.node->points.begin;
    const std::uint64_t first = begin + place_of(*source.group, 0);
    const std::uint64_t last = begin + place_of(*source.group, source.leaf_points - 1);
    const Range held = softening_.has_kinds ? source.node->points : Range{first, last + 1};
    if (held.end <= all_indices_.begin || held.begin >= all_indices_.end) return false;
    std::int32_t none = -1;
    for (int lane = 0; lane < kLanes; ++lane)
      none &= places[lane] =
          indices_[lane] - held.begin < held.size() ? indices_[lane] - begin : -1;
    return none >= 0;
  }

  EA_INLINE void add_to_near(int part, const Register (&sum)[4]) {
    unroll<0, 4>([&](auto i) EA_INLINE {
      add_compensated(near_[i].part[part], lost_[i].part[part], sum[i]);
    });
  }

  /// One for each of the first lanes of that part.
  void add_probes(int part, std::span<const Probe> probes) {
    Register sum[4] = {};
    for (std::size_t lane = 0; lane < probes.size(); ++lane) {
      for (int i = 0; i < 4; ++i) sum[i][lane] = probes[lane].field[i];
      met_itself_ |= Mask{probes[lane].met_itself} << part * kWidth << lane;
    }
    add_to_near(part, sum);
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
    Register sum[4] = {}, nearest{};
    // In two loops. In one, too long a chain of operations would wait for each square root.
    struct {
      Bearing<Register> bearing;
      const Cell* source;
    } staged[kMostCells], *end = staged;
    for (const Interaction& interaction : sources) {
      const Cell* source = interaction.source;
      prefetch<sizeof(Cell::weighted) + 1>(source->weighted);
      Register away[3];
      const Register inverse =
          inverse_root<true>(slice.separate(interaction, away, law.added(*source)));
      nearest = kLarger(nearest, inverse);
      end->bearing.set(away, inverse);
      end++->source = source;
    }
    with_constant(law.needs_traces(nearest), [&](auto traces) EA_INLINE {
      for (const auto& [bearing, source] : std::span(staged, end))
        Sighting<traces, Register>(*source, bearing).add_field(sum);
    });
    add_to_near(part, sum);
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
    add_to_near(part, sum);
  }

  template <class Law>
  [[gnu::noinline]] void add_points(const Law& law, Sources sources) {
    const int parts = slices_for(cell_.leaf_points);
    const float own_resolution = cell_.group->resolution, per_rough_tide = per_rough_tide_;
    PairSums sums[kRegisters] = {};
    RoughSource rough[kMostGroups], *end = rough;
    for (const Interaction& interaction : sources) {
      const Cell& source = *interaction.source;
      const Group* group = source.group;
      std::int32_t places[kLanes];
      const bool is_shared = group && interaction.image == 0 && may_hold_targets(source, places);
      if (is_shared || group == nullptr || per_rough_tide == INFINITY) [[unlikely]] {
        for (int part = 0; part < parts; ++part)
          add_refined(law, interaction, is_shared ? places : nullptr, part, sums[part]);
        continue;
      }
      const float resolution = own_resolution + group->resolution;
      // A point's pull is at most the cube root of its mass times the square of its tide. The other
      // two bounds are those of `add_refined`.
      const float per_most_tide = kLarger(
          group->root_of_heaviest * per_rough_tide,
          resolution * kLarger(per_most_blur_, power<2>(resolution) * group->per_least_mass));
      *end++ = {&interaction, group, resolution, per_most_tide};
    }
    for (int part = 0; part < parts; ++part) {
      for (std::uint64_t left = add_rough(law, {rough, end}, part, sums[part]); left != 0;
           left &= left - 1)
        add_refined(law, *rough[__builtin_ctzll(left)].interaction, nullptr, part, sums[part]);
      add_to_near(part, sums[part].field);
      blur_.part[part] += sums[part].blur;
    }
  }

  /// Returns a bit for each source that it has left out, since it came too near.
  template <class Law>
  [[gnu::noinline]] std::uint64_t add_rough(const Law& law, std::span<const RoughSource> sources,
                                            int part, PairSums& sums) const {
    const Slice slice = view_.slice(part);
    std::uint64_t left_out = 0;
    for (const RoughSource& source : sources) {
      const Cell& cell = *source.interaction->source;
      Pairs<Law, false> pairs(law, cell);
      slice.separate(*source.interaction, pairs.at);
      pairs.add_group(*source.group, cell);
      if ((at_most(pairs.tide * source.per_most_tide, splat(1)) & pairs.newtonian()) ==
          first_lanes(kWidth)) [[likely]] {
        sums.add(pairs, source.resolution);
      } else {
        left_out |= std::uint64_t{1} << (&source - sources.data());
      }
    }
    return left_out;
  }

  /// `places` are null unless the source may hold some of the targets.
  template <class Law>
  [[gnu::noinline]] void add_refined(const Law& law, const Interaction& interaction,
                                     const std::int32_t* places, int part, PairSums& sums) {
    const Cell& source = *interaction.source;
    const Group* group = source.group;
    Pairs<Law, true> pairs(law, source);
    view_.slice(part).separate(interaction, pairs.at);
    Mask met = 0;
    if (places != nullptr) {
      met = add_shared(pairs, source, part, places);
    } else {
      pairs.add_all(source);
    }
    const float resolution = cell_.group->resolution + (group ? group->resolution : 0);
    const float per_least_mass = group ? group->per_least_mass : reciprocal(source.mass);
    const Register blurring = pairs.tide * resolution;
    // A pull that is far above the estimate is most of the acceleration, and may be rounded
    // accordingly. If another pull cancels it, `unresolved` tells.
    const Register pull[] = {pairs.sum[1], pairs.sum[2], pairs.sum[3]};
    const Register over_estimate = kLarger(0.5f * sum_of_sizes(pull) * per_strength_, splat(1));
    if ((at_most(blurring * per_most_blur_, over_estimate) &
         at_most(blurring * power<2>(resolution) * per_least_mass, splat(1))) ==
        first_lanes(kWidth)) [[likely]] {
      met_itself_ |= met;  // Only here: the walk for a blurred source may use its multipole.
      sums.add(pairs, resolution);
    } else {
      blurred_[part].push_back({&source, interaction.image});
    }
  }

  /// Leaves out the pairs of a target with itself. `places` are as `may_hold_targets` sets them.
  /// Returns the lanes that had such a pair.
  EA_INLINE Mask add_shared(auto& pairs, const Cell& source, int part,
                            const std::int32_t* places) const {
    Integers met{};
    for (int i = 0; i < source.leaf_points; ++i) {
      const Integers same = load<Integers>(places + part * kWidth) == place_of(*source.group, i);
      met |= same;
      pairs.add_but_to(same, *source.group, i);
    }
    return sharing(met, met) << part * kWidth;
  }

  const Cell& cell_;
  const Cell& leaf_;
  const bool is_scattered_;
  std::uint64_t indices_[kLanes];
  Range all_indices_;
  const Softening& softening_;
  Viewpoints view_;
  Lanes far_[4];
  Lanes near_[4] = {0.0f, 0.0f, 0.0f, 0.0f};
  Lanes lost_[4] = {0.0f, 0.0f, 0.0f, 0.0f};
  /// How much the pulls of the close points would change if each were moved by the resolution.
  Lanes blur_ = 0.0f;
  float per_most_blur_ = 0;                     // Of one source.
  std::vector<CellImage> blurred_[kRegisters];  // Those that have more, for each part.
  float per_rough_tide_ = 0;
  const float per_strength_;
  Mask met_itself_ = 0;
};

}  // namespace

}  // namespace epocharray::trees::gravity
