// The walk in float64. Compiled once for each instruction set.
//
// The lanes of a register are probes, which go down the tree together: a node is opened if any of
// them needs that. A leaf is never cut into cells, since for so few targets that costs more than
// its pairs. Each probe that is near sums the leaf directly, and then the lanes are the sources.
#include "trees/gravity/point_walk.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "trees/gravity/tuning.h"

#include "trees/simd/target_begin.h"

#include "trees/gravity/spline.h"

namespace epocharray::trees::gravity {
namespace {

using Doubles = double __attribute__((vector_size(EA_VECTOR_BITS / 8)));
constexpr int kDoubles = EA_VECTOR_BITS / 64;

/// How many cells a walk may test, and how many it may ask for, before it waits for one.
constexpr int kMostTestsAhead = 4000;
constexpr int kMostRequestsAhead = 128;

EA_INLINE inline Doubles splat(double value) { return value - Doubles{}; }

/// One bit for each lane in which a > b, which is false if either is not a number.
EA_INLINE inline unsigned above(Doubles a, Doubles b) {
#if EA_VECTOR_BITS == 512
  return _mm512_cmp_pd_mask(a, b, _CMP_GT_OQ);
#elif EA_VECTOR_BITS == 256
  return _mm256_movemask_pd(_mm256_cmp_pd(a, b, _CMP_GT_OQ));
#else
  return (a[0] > b[0]) | (a[1] > b[1]) << 1;
#endif
}

/// 1 / sqrt(x) to the last bits. It is 0 for 0, since coincident points ignore each other.
EA_INLINE inline Doubles inverse_root(Doubles x) {
#if EA_VECTOR_BITS == 512
  // From 14 bits to 56, by the series of (1 - e)^(-1/2).
  const Doubles y = _mm512_maskz_rsqrt14_pd(above(x, Doubles{}), x), e = 1 - x * y * y;
  return y + y * e * (0.5 + e * (0.375 + e * 0.3125));
#elif EA_VECTOR_BITS == 256
  return x > 0 ? 1 / Doubles(_mm256_sqrt_pd(x)) : 0;
#else
  return x > 0 ? 1 / Doubles{std::sqrt(x[0]), std::sqrt(x[1])} : 0;
#endif
}

/// Within a third of the length, and without a square root.
EA_INLINE inline Doubles rough_length(const Doubles (&v)[3]) {
  using Bits = decltype(v[0] > 0);
  const auto size = [&](int axis) EA_INLINE { return Doubles(Bits(v[axis]) & INT64_MAX); };
  return 0.7 * (size(0) + size(1) + size(2));
}

EA_INLINE inline double total(Doubles values) {
  double sum = values[0];
  unroll<1, kDoubles>([&](auto lane) EA_INLINE { sum += values[int{lane}]; });
  return sum;
}

/// Places among a leaf's points, in the order of CellCache::leaf_points.
Range places_of(const Cell& cell) {
  std::uint64_t first = 0;
  if (!cell.stored) {
    const Cell* lowest = &cell;
    while (lowest->group == nullptr) lowest = lowest->children;
    first = lowest->group->first_place;
  }
  return {first, first + cell.leaf_points};
}

/// The softened distance of a register of pairs.
struct Distance {
  EA_INLINE Distance(Kernel kernel, Doubles squared, double length) {
    if (kernel == Kernel::plummer) {
      inverse = inverse_root(squared + length * length);
      return;
    }
    inverse = inverse_root(squared);
    const double reach = kSplineReach * length;
    is_within_spline = above(splat(reach * reach), squared) != 0;
    if (!is_within_spline) return;
    q = squared * inverse / reach;
    inverse = q < 1 ? 1 / reach : inverse;
  }

  Doubles inverse;  ///< Of r, as fields.h or spline.h define it.
  Doubles q{};      ///< As SplineFactors takes it, if the spline reaches any lane.
  bool is_within_spline = false;
};

/// The points of a leaf or of a part of it, in columns.
class Columns {
 public:
  EA_INLINE explicit Columns(std::span<const SourcePoint> points)
      : registers_((points.size() + kDoubles - 1) / kDoubles) {
    if (points.empty()) return;
    for (int axis = 0; axis < 3; ++axis)
      position_[axis][registers_ - 1] = splat(points.back().position[axis]);
    mass_[registers_ - 1] = Doubles{};
    for (std::size_t i = 0; i < points.size(); ++i) {
      unroll<0, 3>([&](auto axis) EA_INLINE { set(position_[axis], i, points[i].position[axis]); });
      set(mass_, i, points[i].mass);
    }
  }

  void set_mass(std::size_t place, double mass) { set(mass_, place, mass); }

  /// A separation is a source's position in the solver's units, plus `plus`, minus `minus`.
  template <Kernel kKernel>
  [[gnu::noinline]] void add_to(Probe& probe, const Position& plus, const Position& minus,
                                const Units& units, double length) const {
    Doubles sums[4] = {}, pulls{};
    for (int i = 0; i < registers_; ++i) {
      Doubles toward[3];
      unroll<0, 3>([&](auto axis) EA_INLINE {
        toward[axis] = (position_[axis][i] * units.length + plus[axis]) - minus[axis];
      });
      const Distance distance(kKernel, dot(toward, toward), length);
      Doubles potential = mass_[i] * distance.inverse;
      Doubles pull = potential * power<2>(distance.inverse);
      if (distance.is_within_spline) {
        const SplineFactors<1, Doubles> factors(distance.q);
        potential *= factors.of[0];
        pull *= factors.of[1];
      }
      sums[0] += potential;
      unroll<0, 3>([&](auto axis) EA_INLINE { sums[1 + axis] += pull * toward[axis]; });
      pulls += pull * rough_length(toward);
    }
    for (int k = 0; k < 4; ++k) probe.field[k] += total(sums[k]) * units.mass;
    probe.pulls += total(pulls) * units.mass;
  }

 private:
  EA_INLINE static void set(Doubles* column, std::size_t place, double value) {
    __builtin_memcpy(reinterpret_cast<char*>(column) + place * sizeof value, &value, sizeof value);
  }

  int registers_;
  Doubles position_[3][kLeafPoints / kDoubles], mass_[kLeafPoints / kDoubles];
};

class PointWalk {
 public:
  /// `probes` are from one to a register's worth. Unused lanes repeat the last.
  PointWalk(CellCache& cells, const Softening& softening, std::span<Probe> probes)
      : cells_(cells), softening_(softening), probes_(probes) {
    for (int lane = 0; lane < kDoubles; ++lane) {
      const Probe& probe = probes[std::min<std::size_t>(lane, probes.size() - 1)];
      for (int axis = 0; axis < 3; ++axis)
        position_[axis][lane] = probe.position[axis] * cells.units().length;
      strictness_[lane] = 1 / std::sqrt(probe.tolerance + 1e-300);
      squared_most_pull_[lane] = power<2>(probe.most_pull);
    }
  }

  void add(const CellImage& source) {
    image_ = source.image;
    // As toward_image, so that a close pair across a face keeps its digits.
    for (int axis = 0; axis < 3; ++axis) {
      const double shift = cells_.shifts()[image_][axis];
      source_shift_[axis] = std::min(shift, 0.0);
      shifted_[axis] = position_[axis] - std::max(shift, 0.0);
    }
    add(*source.cell, {});
  }

  void add(const FarImages& far) { far.add_field<double>(Position{}.data(), position_, field_); }

  void finish() {
    for (std::size_t lane = 0; lane < probes_.size(); ++lane) {
      for (int k = 0; k < 4; ++k) probes_[lane].field[k] += field_[k][lane];
      probes_[lane].pulls += pulls_[lane];
    }
  }

 private:
  using Residual = std::optional<Position>;  // Of a source, if it is a heap and that is known.

  struct Separation {
    Doubles away[3];  // The probes' positions minus the source's centre.
    Doubles squared;
  };
  struct Allowance {
    int tests, requests;
  };

  EA_INLINE Separation separate(const Cell& source, const Residual& residual) const {
    Separation result;
    unroll<0, 3>([&](auto i) EA_INLINE {
      result.away[i] = shifted_[i] - (source.centre[i] + source_shift_[i]);
      if (residual) result.away[i] -= (*residual)[i];
    });
    result.squared = dot(result.away, result.away);
    return result;
  }

  void add(const Cell& source, const Residual& residual) {
    const Separation separation = separate(source, residual);
    const unsigned near = near_lanes(source, separation, residual) | lanes_alone_in(source);
    if (near == 0) return add_multipole(source, separation, 0);
    if (source.leaf_points > 0) {
      if (near != (1u << probes_.size()) - 1) add_multipole(source, separation, near);
      return add_points(source, near);
    }
    if (!source.stored) return;  // An empty group.
    path_.push_back(&source);
    if (!cells_.is_resident(source)) look_ahead();
    const auto residuals = cells_.residuals_below(source);
    cells_.for_each_child(source, [&](const Cell& child) {
      prefetch_children(source.children[1]);
      add(child, residuals[&child - source.children]);
    });
    path_.pop_back();
  }

  /// The probes that may not use the source's multipole.
  EA_INLINE unsigned near_lanes(const Cell& source, const Separation& separation,
                                const Residual& residual) const {
    const double own = power<2>(softening_.own());
    const Doubles squared = separation.squared, softened = squared + own;
    // Float32 has rounded the centre of a cell within a leaf by a share of that leaf's size, and
    // float64 every centre but that of coincident points.
    double squared_size =
        source.stored ? power<2>(double{source.radius})
                      : source.node->box.squared_diagonal() * power<2>(cells_.units().length);
    if (squared_size > 0)
      squared_size += power<2>(source.coarseness() * (residual ? kResidualRounding : 1));
    unsigned near = above(power<2>(double{source.mass}) * (squared + squared_size),
                          squared_most_pull_ * power<3>(softened));
    if (source.radius > 0) {  // The opening test of the vector kernels, for a target without size.
      const double radius =
          source.radius + (residual ? std::sqrt(squared_distance(*residual, {})) : 0);
      const Doubles gap = softened * inverse_root(softened) - kRimMargin * radius;
      const Doubles reach = squared + own * (1 - tuning::kSofteningDiscount);
      const Doubles need = strictness_ * (radius * source.error_coefficient * source.spread);
      near |= ~above(gap, Doubles{}) | above(need, reach * gap);
    }
    return near & ((1u << probes_.size()) - 1);
  }

  /// The probe that is the source's only point, if there is one.
  EA_INLINE unsigned lanes_alone_in(const Cell& source) const {
    if (source.leaf_points != 1 || !source.stored || !may_hold_probes(source)) return 0;
    const Range points = source.node->points;
    unsigned lanes = 0;
    for (std::size_t lane = 0; lane < probes_.size(); ++lane)
      lanes |= (probes_[lane].index - points.begin < points.size()) << lane;
    return lanes;
  }

  bool may_hold_probes(const Cell& source) const {
    return image_ == 0 && source.kind == softening_.kind;
  }

  /// For all lanes but `skipped`.
  [[gnu::noinline]] void add_multipole(const Cell& source, const Separation& separation,
                                       unsigned skipped) {
    Distance distance(softening_.kernel, separation.squared, softening_.with(source));
    Doubles& inverse = distance.inverse;
    if (skipped != 0) {
      decltype(inverse > 0) bits{};
      unroll<0, kDoubles>([&](auto lane) EA_INLINE { bits[int{lane}] = 1 << lane; });
      inverse = (bits & skipped) != 0 ? 0 : inverse;
    }
    pulls_ += source.mass * power<3>(inverse) * rough_length(separation.away);
    if (distance.is_within_spline) {
      SplineSighting(source, separation.away, inverse, distance.q).add_field(field_);
    } else {
      Sighting(source, separation.away, inverse).add_field(field_);
    }
  }

  /// Of a leaf, or of a cell within one.
  [[gnu::noinline]] void add_points(const Cell& source, unsigned lanes) {
    if (source.stored && !cells_.is_resident(source)) {
      path_.push_back(&source);
      look_ahead();
      path_.pop_back();
    }
    const Range places = places_of(source);
    const auto points = cells_.leaf_points(source).subspan(places.begin, places.size());
    Columns columns(points);
    for (; lanes != 0; lanes &= lanes - 1) {
      const int lane = __builtin_ctz(lanes);
      Probe& probe = probes_[lane];
      const std::uint64_t own = place_of(probe, source, points, places.begin);
      const bool is_among = own < points.size();
      if (is_among) columns.set_mass(own, 0);
      const auto add_to = softening_.kernel == Kernel::plummer ? &Columns::add_to<Kernel::plummer>
                                                               : &Columns::add_to<Kernel::spline>;
      (columns.*add_to)(probe, source_shift_,
                        {shifted_[0][lane], shifted_[1][lane], shifted_[2][lane]}, cells_.units(),
                        softening_.with(source));
      if (is_among) columns.set_mass(own, points[own].mass);
      probe.met_itself |= is_among;
    }
  }

  /// The probe's own place among the source's `points`, or a place beyond them. They begin at the
  /// place `first` of their leaf.
  std::uint64_t place_of(const Probe& probe, const Cell& source,
                         std::span<const SourcePoint> points, std::uint64_t first) const {
    const std::uint64_t in_leaf = probe.index - source.node->points.begin;
    if (!may_hold_probes(source) || in_leaf >= source.node->points.size()) return points.size();
    if (!softening_.has_kinds) return in_leaf - first;
    std::uint64_t place = 0;
    while (place < points.size() && points[place].id != in_leaf) ++place;
    return place;
  }

  /// Where pulls cancel, a walk may need thousands of distant blocks. It must add them in order,
  /// but need not wait for them one by one.
  void look_ahead() {
    Allowance left{kMostTestsAhead, kMostRequestsAhead};
    request_below(*path_.back(), left);
    for (std::size_t depth = path_.size() - 1; depth > 0; --depth) {
      const Cell* children = path_[depth - 1]->children;
      if (path_[depth] == &children[0]) request_below(children[1], left);
    }
  }

  void request_below(const Cell& source, Allowance& left) {
    if (left.requests == 0 || --left.tests < 0) return;
    if (near_lanes(source, separate(source, {}), {}) == 0) return;
    if (!cells_.is_resident(source)) {
      cells_.fetch(source);
      --left.requests;
    } else if (!source.is_leaf()) {
      cells_.for_each_child(source, [&](const Cell& child) { request_below(child, left); });
    }
  }

  CellCache& cells_;
  const Softening& softening_;
  const std::span<Probe> probes_;
  Doubles position_[3];
  Doubles strictness_;  // 1 / sqrt(tolerance)
  Doubles squared_most_pull_;
  // The present image is that of the sources moved by `source_shift_`, as seen from `shifted_`.
  int image_ = 0;
  Position source_shift_{};
  Doubles shifted_[3];
  std::vector<const Cell*> path_;    // The cells that are being opened, from the top down.
  Doubles field_[4] = {}, pulls_{};  // Of the multipoles. Pairs go straight to the probes.
};

void walk_in_registers(CellCache& cells, const Softening& softening,
                       std::span<const CellImage> sources, const FarImages* far,
                       std::span<Probe> probes) {
  for (std::size_t first = 0; first < probes.size(); first += kDoubles) {
    PointWalk walk(cells, softening,
                   probes.subspan(first, std::min<std::size_t>(kDoubles, probes.size() - first)));
    for (const CellImage& source : sources) walk.add(source);
    if (far != nullptr) walk.add(*far);
    walk.finish();
  }
}

}  // namespace
}  // namespace epocharray::trees::gravity

#include "trees/simd/target_end.h"

namespace epocharray::trees::gravity {

template <>
void walk_points<EA_VECTOR_BITS>(CellCache& cells, const Softening& softening,
                                 std::span<const CellImage> sources, const FarImages* far,
                                 std::span<Probe> probes) {
  walk_in_registers(cells, softening, sources, far, probes);
}

}  // namespace epocharray::trees::gravity
