// The walk in float64. Compiled once for each instruction set.
//
// Up to 64 probes go down the tree together, so that each node and each leaf comes from memory
// once. A register of them takes a node's multipole if none of its lanes needs the node opened. A
// leaf is never cut into cells, since for so few targets that costs more than its pairs.
#include "trees/gravity/point_walk.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "base/check.h"
#include "trees/gravity/tuning.h"

#include "trees/simd/target_begin.h"

#include "trees/gravity/simd/leaf_sum.h"

namespace epocharray::trees::gravity {
namespace {

/// One bit for each probe of a walk.
using Probes = std::uint64_t;
constexpr std::size_t kMostProbes = 64;

/// Of a source, if it is a heap and that is known.
using Residual = std::optional<Position>;

/// How many cells a walk may test, and how many it may ask for, before it waits for one.
constexpr int kMostTestsAhead = 4000;
constexpr int kMostRequestsAhead = 128;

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

/// What the opening test needs of a source, whatever the probe.
struct Extent {
  EA_INLINE Extent(const Cell& source, const Residual& residual, const Units& units)
      : radius(source.radius + (residual ? std::sqrt(squared_distance(*residual, {})) : 0)) {
    // Float32 has rounded the centre of a cell within a leaf by a share of that leaf's size, and
    // float64 every centre but that of coincident points.
    squared_size = source.stored ? power<2>(double{source.radius})
                                 : source.node->box.squared_diagonal() * power<2>(units.length);
    if (squared_size > 0)
      squared_size += power<2>(source.coarseness() * (residual ? kResidualRounding : 1));
  }

  double radius;
  double squared_size;  ///< The length of which rounding has moved the centre by a share.
};

/// The probes in one register, and the field that multipoles have given them.
class ProbeLanes {
 public:
  struct Separation {
    Doubles away[3];  ///< The probes' positions minus the source's centre.
    Doubles squared;
  };

  /// Lanes beyond the last of `probes` repeat that one.
  void assign(std::span<const Probe> probes, const Units& units) {
    for (int lane = 0; lane < kDoubles; ++lane) {
      const Probe& probe = probes[std::min<std::size_t>(lane, probes.size() - 1)];
      for (int i = 0; i < 3; ++i) position_[i][lane] = probe.position[i] * units.length;
      strictness_[lane] = 1 / std::sqrt(probe.tolerance + 1e-300);
      squared_most_pull_[lane] = power<2>(probe.most_pull);
    }
    field_[0] = field_[1] = field_[2] = field_[3] = pulls_ = Doubles{};
  }

  void shift_back(int axis, double by) { shifted_[axis] = position_[axis] - by; }
  Position shifted(int lane) const {
    return {shifted_[0][lane], shifted_[1][lane], shifted_[2][lane]};
  }

  EA_INLINE Separation separate(const Cell& source, const Position& shift,
                                const Residual& residual) const {
    Separation result;
    unroll<0, 3>([&](auto i) EA_INLINE {
      result.away[i] = shifted_[i] - (source.centre[i] + shift[i]);
      if (residual) result.away[i] -= (*residual)[i];
    });
    result.squared = dot(result.away, result.away);
    return result;
  }

  /// The lanes that may not use the source's multipole.
  EA_INLINE Mask near(const Cell& source, const Extent& extent, Doubles squared,
                      double softening) const {
    const Doubles softened = squared + softening * softening;
    const Doubles pull = power<2>(double{source.mass}) * (squared + extent.squared_size);
    Mask far = at_most(pull, squared_most_pull_ * power<3>(softened)) | at_most(pull, Doubles{});
    if (source.radius > 0) {  // The opening test of the vector kernels, for a target without size.
      const Doubles reach = squared + softening * softening * (1 - tuning::kSofteningDiscount);
      const Doubles need = strictness_ * (extent.radius * source.error_coefficient * source.spread);
      // Squared, since a root in float64 would take longer than all the rest. An underflow fails.
      const Doubles least = power<2>(need + reach * (kRimMargin * extent.radius)) + 1e-300;
      far &= at_most(least, reach * reach * softened);
    }
    return far ^ kAllDoubles;
  }

  /// For all lanes but `skipped`.
  [[gnu::noinline]] void add_multipole(const Cell& source, const Separation& separation,
                                       const Softening& softening, Mask skipped) {
    Distance distance(softening.kernel, separation.squared, softening.with(source));
    Doubles& inverse = distance.inverse;
    if (skipped != 0) {
      decltype(inverse > 0) bits{};
      unroll<0, kDoubles>([&](auto lane) EA_INLINE { bits[int{lane}] = 1 << lane; });
      inverse = (bits & skipped) != 0 ? 0 : inverse;
    }
    pulls_ += source.mass * power<3>(inverse) * sum_of_sizes(separation.away);
    if (distance.is_within_spline) {
      SplineSighting(source, separation.away, inverse, distance.q).add_field(field_);
    } else {
      Sighting<true, Doubles>(source, {separation.away, inverse}).add_field(field_);
    }
  }

  void add(const FarImages& far) { far.add_field<double>(Position{}.data(), position_, field_); }

  void add_to(Probe& probe, int lane) const {
    for (int i = 0; i < 4; ++i) probe.field[i] += field_[i][lane];
    probe.pulls += kLengthOverSizes * pulls_[lane];
  }

 private:
  Doubles position_[3], shifted_[3];
  Doubles strictness_;  // 1 / sqrt(tolerance)
  Doubles squared_most_pull_;
  Doubles field_[4], pulls_;
};

class PointWalk {
 public:
  /// There are from 1 to kMostProbes `probes`.
  PointWalk(CellCache& cells, const Softening& softening, std::span<Probe> probes)
      : cells_(cells),
        softening_(softening),
        probes_(probes),
        registers_(storage_, (probes.size() + kDoubles - 1) / kDoubles) {
    for (std::size_t i = 0; i < registers_.size(); ++i)
      registers_[i].assign(probes.subspan(i * kDoubles), cells.units());
  }

  void add(const CellImage& source) {
    image_ = source.image;
    // As toward_image, so that a close pair across a face keeps its digits.
    for (int axis = 0; axis < 3; ++axis) {
      const double shift = cells_.shifts()[image_][axis];
      source_shift_[axis] = std::min(shift, 0.0);
      for (ProbeLanes& lanes : registers_) lanes.shift_back(axis, std::max(shift, 0.0));
    }
    add(*source.cell, {}, ~Probes{0} >> (kMostProbes - probes_.size()));
    if (queued_.probes != 0) add_queued({});
  }

  void add(const FarImages& far) {
    for (ProbeLanes& lanes : registers_) lanes.add(far);
  }

  void finish() {
    for (std::size_t i = 0; i < probes_.size(); ++i)
      registers_[i / kDoubles].add_to(probes_[i], i % kDoubles);
  }

 private:
  struct Opening {
    const Cell* cell;
    Probes probes;
  };
  /// A leaf or a cell within one, whose points are on their way into the processor's cache. These
  /// are copies, since the cell is not pinned.
  struct Queued {
    Cell cell;
    Node node;
    Range places;
    Probes probes = 0;
  };
  struct Allowance {
    int tests, requests;
  };

  /// Calls visit(a register, the place of its first probe) for those that have any of `probes`.
  EA_INLINE void for_each_register(Probes probes, const auto& visit) {
    while (probes != 0) {
      const int first = __builtin_ctzll(probes) / kDoubles * kDoubles;
      probes &= ~(Probes{kAllDoubles} << first);
      visit(registers_[first / kDoubles], first);
    }
  }

  /// `probes` has whole registers, but for their unused lanes.
  void add(const Cell& source, const Residual& residual, Probes probes) {
    if (source.leaf_points == 0) prefetch_children(source);
    const Extent extent(source, residual, cells_.units());
    const Probes alone = alone_in(source);
    const bool is_bottom = source.leaf_points > 0 || !source.stored;
    Probes left = 0;
    for_each_register(probes, [&](ProbeLanes& lanes, int first) EA_INLINE {
      const ProbeLanes::Separation separation = lanes.separate(source, source_shift_, residual);
      const Mask used = probes >> first & kAllDoubles;
      Mask near = used & (lanes.near(source, extent, separation.squared, softening_.own()) |
                          alone >> first);
      if (near != 0 && !is_bottom) near = used;
      if (near != used) lanes.add_multipole(source, separation, softening_, near);
      left |= Probes{near} << first;
    });
    if (left == 0) return;
    path_.push_back({&source, left});
    if (source.stored && !cells_.is_resident(source)) look_ahead();
    if (is_bottom) {
      if (source.leaf_points > 0) queue(source, left);
    } else {
      const auto residuals =
          source.is_heap ? cells_.residuals_below(source) : std::array<Residual, 2>{};
      cells_.for_each_child(source, [&](const Cell& child) {
        add(child, residuals[&child - source.children], left);
      });
    }
    path_.pop_back();
  }

  /// The probe that is the source's only point, if there is one.
  EA_INLINE Probes alone_in(const Cell& source) const {
    if (source.leaf_points != 1 || !source.stored || !may_hold_probes(source)) return 0;
    const Range points = source.node->points;
    Probes alone = 0;
    for (std::size_t i = 0; i < probes_.size(); ++i)
      alone |= Probes{probes_[i].index - points.begin < points.size()} << i;
    return alone;
  }

  bool may_hold_probes(const Cell& source) const {
    return image_ == 0 && source.kind == softening_.kind;
  }

  /// Adds the points of the last source, while it prefetches those of this one.
  void queue(const Cell& source, Probes probes) {
    const Range places = places_of(source);
    if (queued_.probes != 0) {
      // A mixed leaf's points are copied, and have no address yet.
      add_queued(source.is_mixed ? std::span<const SourcePoint>()
                                 : cells_.leaf_points(source).subspan(places.begin, places.size()));
    }
    queued_ = {source, *source.node, places, probes};
    queued_.cell.node = &queued_.node;
  }

  [[gnu::noinline]] void add_queued(std::span<const SourcePoint> upcoming) {
    const Cell& source = queued_.cell;
    const Range places = queued_.places;
    const auto points = cells_.leaf_points(source).subspan(places.begin, places.size());
    LeafSum sum(source, points, upcoming, source_shift_, cells_.units(), softening_);
    for (Probes& probes = queued_.probes; probes != 0; probes &= probes - 1) {
      const int i = __builtin_ctzll(probes);
      sum.add_to(probes_[i], registers_[i / kDoubles].shifted(i % kDoubles),
                 place_of(probes_[i], source, points, places.begin));
    }
  }

  /// The probe's own place among the source's `points`, or a place beyond them. They begin at the
  /// place `first` of their leaf.
  std::uint64_t place_of(const Probe& probe, const Cell& source,
                         std::span<const SourcePoint> points, std::uint64_t first) const {
    const std::uint64_t in_leaf = probe.index - source.node->points.begin;
    if (!may_hold_probes(source) || in_leaf >= source.node->points.size()) return points.size();
    if (!source.is_mixed) return in_leaf - first;
    std::uint64_t place = 0;
    while (place < points.size() && points[place].id != in_leaf) ++place;
    return place;
  }

  /// Where pulls cancel, a walk may need thousands of distant blocks. It must add them in order,
  /// but need not wait for them one by one.
  void look_ahead() {
    Allowance left{kMostTestsAhead, kMostRequestsAhead};
    request_below(*path_.back().cell, path_.back().probes, left);
    for (std::size_t depth = path_.size() - 1; depth > 0; --depth) {
      const auto [parent, probes] = path_[depth - 1];
      if (path_[depth].cell == &parent->children[0])
        request_below(parent->children[1], probes, left);
    }
  }

  void request_below(const Cell& source, Probes probes, Allowance& left) {
    if (left.requests == 0 || --left.tests < 0) return;
    const Extent extent(source, {}, cells_.units());
    Probes near = 0;
    for_each_register(probes, [&](const ProbeLanes& lanes, int first) EA_INLINE {
      const Doubles squared = lanes.separate(source, source_shift_, {}).squared;
      near |= Probes{lanes.near(source, extent, squared, softening_.own())} << first;
    });
    if (near == 0) return;
    if (!cells_.is_resident(source)) {
      cells_.fetch(source);
      --left.requests;
    } else if (!source.is_leaf()) {
      cells_.for_each_child(source, [&](const Cell& child) { request_below(child, near, left); });
    }
  }

  CellCache& cells_;
  const Softening& softening_;
  const std::span<Probe> probes_;
  ProbeLanes storage_[kMostProbes / kDoubles];
  const std::span<ProbeLanes> registers_;
  // The present image moves the sources by `source_shift_`, and the probes back by the rest.
  int image_ = 0;
  Position source_shift_{};
  Queued queued_;
  std::vector<Opening> path_;  // From the top down.
};

void walk_together(CellCache& cells, const Softening& softening, std::span<const CellImage> sources,
                   const FarImages* far, std::span<Probe> probes) {
  for (std::size_t first = 0; first < probes.size(); first += kMostProbes) {
    PointWalk walk(cells, softening,
                   probes.subspan(first, std::min(kMostProbes, probes.size() - first)));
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
  walk_together(cells, softening, sources, far, probes);
}

}  // namespace epocharray::trees::gravity
