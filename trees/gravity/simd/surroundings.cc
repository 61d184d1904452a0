// The walk of surroundings.h. It has a leaf's groups in the lanes, and for close pairs a group's
// bodies. Compiled once for each instruction set.
#include "trees/gravity/surroundings.h"

#include <bit>
#include <cmath>
#include <cstring>

#include "base/check.h"

#include "trees/simd/target_begin.h"

#include "trees/simd/reals.h"

namespace epocharray::trees::gravity {
namespace {

/// A clump counts as one mass if neither its diagonal nor the targets' is above so many gaps,
constexpr double kWidestOverGap = 2;
/// or if it can't add more than this share of the targets' floor to their core.
constexpr double kShareOfFloor = 0.25;
/// A uniform medium has 82% of its core within so many softenings.
constexpr double kReachOfCore = 3;
/// A pair is expected to close in by at most this factor within a step. One that is quicker passes
/// without much of a deflection, or is a flyby (flyby.h).
constexpr double kMostClosing = 4;

constexpr std::size_t kVectors = kGroupPoints / kLanes;
constexpr std::size_t kGroups = kLeafPoints / kGroupPoints;
static_assert(kGroups == kGroupPoints, "groups and bodies share the type of their lanes");

using Softenings = std::array<double, kGroupPoints>;
/// A bit for each of kGroupPoints lanes.
using Lanes = unsigned;

Lanes lanes_where(Mask mask, std::size_t vector) { return bits_of(mask) << (vector * kLanes); }
Lanes part_of(Lanes lanes, std::size_t vector) {
  return (lanes >> (vector * kLanes)) & ((1u << kLanes) - 1);
}

/// `bits` are those of one vector.
Reals where(Lanes bits, Reals yes, Reals no) {
#if EA_VECTOR_BITS == 512
  return pick(static_cast<Mask>(bits), yes, no);
#else
  Reals chosen{};
  for (std::size_t lane = 0; lane < kLanes; ++lane) chosen[lane] = (bits >> lane) & 1;
  return pick(at_most(broadcast(1), chosen), yes, no);
#endif
}

Reals root_of(Reals x) {
#if EA_VECTOR_BITS == 512
  return _mm512_maskz_sqrt_pd(0xff, x);
#elif EA_VECTOR_BITS == 256
  return _mm256_sqrt_pd(x);
#else
  return Reals{std::sqrt(x[0]), std::sqrt(x[1])};
#endif
}

/// To 14 bits or more.
Reals inverse_root(Reals x) {
#if EA_VECTOR_BITS == 512
  return _mm512_maskz_rsqrt14_pd(0xff, x);
#else
  return 1 / root_of(x);
#endif
}

/// The pull of a unit mass over the softening. Within its peak, it is that of the peak.
Reals closest_steepness(Reals squared_distance, Reals softening) {
  const Reals core = softening * softening, squared = greater(squared_distance, core / 2);
  return root_of(squared / (squared + core)) / ((squared + core) * softening);
}

struct Sums {
  Reals core{}, pull{}, encounter{};
  Reals nearest = kInfinity - Reals{};  ///< The squared distance of any clump that was one mass.

  /// All of the clump's bodies are taken to be in one place.
  void add(Lanes bits, const Clump& clump, Reals squared_distance, Reals softening) {
    const Reals squared = softening * softening, inverse = inverse_root(squared_distance + squared);
    const Reals tide = clump.mass * inverse * inverse * inverse;
    const auto count = static_cast<double>(clump.points.size());
    const Reals steepness =
        tide * root_of(squared_distance) * greater(1 / (count * softening), kPeakPull * inverse);
    core += where(bits, tide * squared * inverse * inverse, Reals{});
    pull = where(bits, greater(pull, steepness), pull);
    nearest = where(bits, lesser(nearest, squared_distance), nearest);
  }
};

/// What a body needs to know of, or the most that any of a group does.
struct Needs {
  Reals softening, mass;
  /// One source matters if the heavier of the pair has at least `least_mass`, and their squared
  /// distance is at most that mass times `reach`.
  Reals least_mass, reach;

  Mask is_near(Reals squared_distance) const {
    return at_most(squared_distance, kReachOfCore * kReachOfCore * softening * softening);
  }
  Mask matters(double source_mass, Reals squared_distance) const {
    const Reals heavier = greater(mass, broadcast(source_mass));
    return at_most(least_mass, heavier) & at_most(squared_distance, heavier * reach);
  }
};

struct BodyLanes {
  Reals position[3], velocity[3], id;
  Needs needs;
  Sums sums;
};

struct GroupLanes {
  Reals low[3], high[3], squared_size;
  Reals volume_per_mass;  ///< A mass times this is the cubed distance at which its tide matters.
  Needs needs;
  Sums sums;
};

class Walk {
 public:
  Walk(Surroundings& around, Clumps& clumps, Velocities& velocities, const Settings& settings)
      : around_(around),
        clumps_(clumps),
        velocities_(velocities),
        settings_(settings),
        lengths_(clumps.space().lengths()),
        looks_ahead_(around.step_factor > 0),
        group_count_((around.points.size() + kGroupPoints - 1) / kGroupPoints) {}

  void run() {
    EA_CHECK(group_count_ <= kGroups);
    for (std::size_t vector = 0; vector < group_count_ * kVectors; ++vector) load_bodies(vector);
    if (looks_ahead_) find_spread();
    for (std::size_t group = 0; group < group_count_; ++group) prepare(group);
    visit(clumps_.root(), (1u << group_count_) - 1);
    for (std::size_t vector = 0; vector < group_count_ * kVectors; ++vector) store(vector);
  }

 private:
  /// Lanes beyond the last body are copies of it.
  std::size_t body_in(std::size_t vector, std::size_t lane) const {
    return std::min(vector * kLanes + lane, around_.points.size() - 1);
  }
  Reals load(std::size_t vector, const auto& value_of) const {
    Reals values{};
    for (std::size_t lane = 0; lane < kLanes; ++lane)
      values[lane] = value_of(body_in(vector, lane));
    return values;
  }

  void load_bodies(std::size_t vector) {
    BodyLanes& bodies = bodies_[vector];
    for (std::size_t lane = 0; lane < kLanes; ++lane) {
      const std::size_t body = body_in(vector, lane);
      const Point& point = around_.points[body];
      const Velocity64 velocity =
          looks_ahead_ ? velocities_.at(around_.first_place + body) : Velocity64{};
      for (int axis = 0; axis < 3; ++axis) {
        bodies.position[axis][lane] = point.position[axis];
        bodies.velocity[axis][lane] = velocity[axis];
      }
      bodies.id[lane] = as_real(point.id);
      bodies.needs.mass[lane] = looks_ahead_ ? point.mass : 0;
      bodies.needs.softening[lane] = around_.softenings[body];
    }
  }

  /// Sources are taken to move much as the leaf's own bodies do.
  void find_spread() {
    Box range;
    for (const BodyLanes& bodies : std::span(bodies_, group_count_ * kVectors)) {
      for (std::size_t lane = 0; lane < kLanes; ++lane) {
        range.include(
            Position{bodies.velocity[0][lane], bodies.velocity[1][lane], bodies.velocity[2][lane]});
      }
    }
    spread_ = std::sqrt(range.squared_diagonal());
  }

  /// Completes the needs of a group's bodies, and sums them up in the group's lane.
  void prepare(std::size_t group) {
    Box box;
    double softening = kInfinity, mass = 0, least_mass = kInfinity, reach = 0, floor = kInfinity;
    for (std::size_t vector = group * kVectors; vector < (group + 1) * kVectors; ++vector) {
      const auto& [position, velocity, id, needs, sums] = bodies_[vector];
      const Reals floors = load(vector, [&](std::size_t body) { return around_.floors[body]; });
      set_reach(vector, floors);
      for (std::size_t lane = 0; lane < kLanes; ++lane) {
        box.include(Position{position[0][lane], position[1][lane], position[2][lane]});
        softening = std::min(softening, needs.softening[lane]);
        mass = std::max(mass, needs.mass[lane]);
        least_mass = std::min(least_mass, needs.least_mass[lane]);
        reach = std::max(reach, needs.reach[lane]);
        floor = std::min(floor, floors[lane]);
      }
    }
    box_.include(box);
    GroupLanes& groups = groups_[group / kLanes];
    const std::size_t lane = group % kLanes;
    for (int axis = 0; axis < 3; ++axis) {
      groups.low[axis][lane] = box.low[axis];
      groups.high[axis][lane] = box.high[axis];
    }
    groups.squared_size[lane] = box.squared_diagonal();
    groups.volume_per_mass[lane] = kPeakPull / floor;
    groups.needs.softening[lane] = softening;
    groups.needs.mass[lane] = mass;
    groups.needs.least_mass[lane] = least_mass;
    groups.needs.reach[lane] = reach;
  }

  void set_reach(std::size_t vector, Reals floors) {
    Needs& needs = bodies_[vector].needs;
    Reals closing = broadcast(1);
    if (looks_ahead_) {
      floors /= load(vector, [&](std::size_t body) { return around_.margins[body]; });
      closing = lesser(1 + spread_ * root_of(around_.step_factor * needs.softening / needs.mass),
                       broadcast(kMostClosing));
    }
    const Reals pull = floors * needs.softening;
    needs.least_mass = pull * needs.softening * needs.softening / kPeakPull;
    needs.reach = closing * closing / pull;
  }

  template <bool kMayWrap = true>
  Reals squared_distance(const Reals (&from)[3], const Position& to) const {
    Reals sum{};
    for (int axis = 0; axis < 3; ++axis) {
      Reals apart = from[axis] - to[axis];
      if (kMayWrap) apart = lesser(magnitude(apart), lengths_[axis] - magnitude(apart));
      sum += apart * apart;
    }
    return sum;
  }

  Reals squared_gap(const Reals (&low)[3], const Reals (&high)[3], const Box& box) const {
    Reals sum{};
    for (int axis = 0; axis < 3; ++axis) {
      const Reals below = box.low[axis] - high[axis], above = low[axis] - box.high[axis];
      const Reals gap =
          lesser(greater(greater(below, above), Reals{}), lengths_[axis] + lesser(below, above));
      sum += gap * gap;
    }
    return sum;
  }

  /// What each of the groups does with a clump, if it does not ignore it.
  struct Verdict {
    Lanes as_one_for_all = 0, as_one_for_each = 0, in_parts = 0;
  };

  Verdict judge(const Clump& clump, std::size_t vector) const {
    const GroupLanes& groups = groups_[vector];
    const auto lanes = [&](Mask mask) { return lanes_where(mask, vector); };
    const Reals gap = squared_gap(groups.low, groups.high, clump.box);
    const Reals core = groups.needs.softening * groups.needs.softening, softened = gap + core;
    const Reals volume = clump.mass * groups.volume_per_mass, tide = volume * volume;
    const Reals sixth_power = softened * softened * softened;
    const Lanes has_member = lanes(groups.needs.matters(clump.heaviest, gap));
    const Lanes wanted = has_member | lanes(groups.needs.is_near(gap) | at_most(sixth_power, tide));
    if (wanted == 0) return {};

    const Lanes is_bright = lanes(at_most(kShareOfFloor * kShareOfFloor * sixth_power, tide));
    const Reals widest = kWidestOverGap * kWidestOverGap * gap + core;
    Lanes is_small = lanes(at_most(broadcast(clump.squared_size), widest));
    // A group may be little more than the target itself.
    if (clump.is_group()) is_small &= ~(has_member | lanes(at_most(gap, Reals{})));
    const Lanes for_all =
        (is_small & lanes(at_most(groups.squared_size, widest))) | ~(is_bright | has_member);
    return {wanted & for_all, wanted & ~for_all & is_small, wanted & ~for_all & ~is_small};
  }

  void visit(Clump& clump, Lanes active) {
    Lanes for_each = 0, in_parts = 0;
    for (std::size_t vector = 0; vector < kVectors; ++vector) {
      if (part_of(active, vector) == 0) continue;
      const Verdict verdict = judge(clump, vector);
      if (const Lanes bits = part_of(verdict.as_one_for_all & active, vector))
        add_to_groups(clump, groups_[vector], bits);
      for_each |= verdict.as_one_for_each & active;
      in_parts |= verdict.in_parts & active;
    }
    for_each_vector(for_each, [&](BodyLanes& bodies) {
      bodies.sums.add(~0u, clump, squared_distance(bodies.position, clump.centre),
                      bodies.needs.softening);
    });
    if (in_parts == 0) return;
    if (clump.is_group()) return add_members(clump, in_parts);
    clumps_.open(clump, [&](Clump& first, Clump& second) {
      visit(first, in_parts);
      visit(second, in_parts);
    });
  }

  void for_each_vector(Lanes groups, const auto& visit) {
    for (; groups != 0; groups &= groups - 1) {
      for (BodyLanes& bodies : std::span(&bodies_[std::countr_zero(groups) * kVectors], kVectors))
        visit(bodies);
    }
  }

  /// Two boxes that are evenly filled are no closer than the rms distance of their points.
  void add_to_groups(const Clump& clump, GroupLanes& groups, Lanes bits) const {
    Reals middle[3];
    for (int axis = 0; axis < 3; ++axis) middle[axis] = (groups.low[axis] + groups.high[axis]) / 2;
    const Reals squared = greater(squared_distance(middle, clump.centre),
                                  (groups.squared_size + clump.squared_size) / 12);
    groups.sums.add(bits, clump, squared, groups.needs.softening);
  }

  void add_members(const Clump& group, Lanes targets) {
    const std::span<const SourcePoint> sources = clumps_.sources_of(group);
    Softenings softenings;
    for (std::size_t i = 0; i < sources.size(); ++i)
      softenings[i] = softening_of(settings_, sources[i].id);
    const bool may_wrap = clumps_.space().may_wrap(box_, group.box);
    for_each_vector(targets, [&](BodyLanes& bodies) {
      const Reals nearest = may_wrap ? add_cores<true>(sources, softenings, bodies)
                                     : add_cores<false>(sources, softenings, bodies);
      if (!any(bodies.needs.matters(group.heaviest, nearest))) return;
      for (std::size_t i = 0; i < sources.size(); ++i)
        add_pull(sources[i], group.points.begin + i, softenings[i], bodies);
    });
  }

  static Mask is_other(const BodyLanes& bodies, const SourcePoint& source) {
    return at_most(broadcast(1), magnitude(bodies.id - as_real(source.id)));
  }

  /// Most pairs end here, so it has no branch. Returns the least squared distance.
  template <bool kMayWrap>
  Reals add_cores(std::span<const SourcePoint> sources, const Softenings& softenings,
                  BodyLanes& bodies) const {
    Reals nearest = broadcast(kInfinity), sum{};
    for (std::size_t i = 0; i < sources.size(); ++i) {
      const Mask others = is_other(bodies, sources[i]);
      const Reals squared = squared_distance<kMayWrap>(bodies.position, sources[i].where());
      const Reals softening = greater(bodies.needs.softening, broadcast(softenings[i]));
      const Reals core = softening * softening, inverse = inverse_root(squared + core);
      const Reals per_area = inverse * inverse;
      sum += pick(others, sources[i].mass * inverse * per_area * (core * per_area), Reals{});
      nearest = pick(others, lesser(nearest, squared), nearest);
    }
    bodies.sums.core += sum;
    return nearest;
  }

  void add_pull(const SourcePoint& source, std::uint64_t index, double own_softening,
                BodyLanes& bodies) {
    const Reals squared = squared_distance(bodies.position, source.where());
    const Mask matters = is_other(bodies, source) & bodies.needs.matters(source.mass, squared);
    if (!any(matters)) return;
    const Reals softening = greater(bodies.needs.softening, broadcast(own_softening));
    const Reals inverse = inverse_root(squared + softening * softening);
    const Reals pull = source.mass * inverse * inverse * inverse * root_of(squared) / softening;
    Sums& sums = bodies.sums;
    sums.pull = pick(matters, greater(sums.pull, pull), sums.pull);
    if (!looks_ahead_) return;
    const Reals ahead = encounter(bodies, source, index, squared, softening);
    sums.encounter = pick(matters, greater(sums.encounter, ahead), sums.encounter);
  }

  /// A pull allows a step of c r. Within such a step a pair that closes in at the speed w gets to
  /// r / (1 + c w), unless it misses by more. A source of unknown velocity comes head-on.
  Reals encounter(const BodyLanes& bodies, const SourcePoint& source, std::uint64_t index,
                  Reals squared, Reals softening) {
    const Reals mass = greater(bodies.needs.mass, broadcast(source.mass));
    Reals speed = broadcast(spread_), squared_miss{};
    if (const std::optional<Velocity64> velocity = velocities_.of_index(index)) {
      Reals approach{}, squared_speed{};
      for (int axis = 0; axis < 3; ++axis) {
        const Reals apart = source.position[axis] - bodies.position[axis];
        const Reals wrapped = apart - pick(at_most(apart, Reals{}), broadcast(-lengths_[axis]),
                                           broadcast(lengths_[axis]));
        const Reals relative = bodies.velocity[axis] - (*velocity)[axis];
        approach += relative * pick(at_most(magnitude(apart), magnitude(wrapped)), apart, wrapped);
        squared_speed += relative * relative;
      }
      const Mask recedes = at_most(approach, Reals{});
      speed = pick(recedes, Reals{}, approach / root_of(squared));
      squared_miss = pick(recedes, squared, squared - approach * approach / squared_speed);
    }
    const Reals closing = lesser(1 + speed * root_of(around_.step_factor * softening / mass),
                                 broadcast(kMostClosing));
    return mass *
           closest_steepness(greater(squared / (closing * closing), squared_miss), softening);
  }

  void store(std::size_t vector) {
    const auto& [position, velocity, id, needs, own] = bodies_[vector];
    const std::size_t group = vector / kVectors, lane = group % kLanes;
    const Sums& common = groups_[group / kLanes].sums;
    const Reals local = greater(greater(own.pull, broadcast(common.pull[lane])),
                                kPeakPull * (own.core + common.core[lane]));
    Reals encounter = own.encounter;
    const Reals nearest = lesser(own.nearest, broadcast(common.nearest[lane]));
    if (looks_ahead_) {
      const Reals exerted = needs.mass * closest_steepness(nearest, needs.softening);
      encounter = pick(at_most(encounter, exerted), exerted, encounter);  // NaN without a clump.
    }
    std::memcpy(&around_.local[vector * kLanes], &local, sizeof local);
    std::memcpy(&around_.encounter[vector * kLanes], &encounter, sizeof encounter);
  }

  Surroundings& around_;
  Clumps& clumps_;
  Velocities& velocities_;
  const Settings& settings_;
  const Position lengths_;
  const bool looks_ahead_;
  const std::size_t group_count_;
  Box box_;            // Of the bodies.
  double spread_ = 0;  // The most by which the bodies' velocities differ.
  BodyLanes bodies_[kGroups * kVectors];
  GroupLanes groups_[kVectors] = {};
};

void walk(Surroundings& around, Clumps& clumps, Velocities& velocities, const Settings& settings) {
  Walk(around, clumps, velocities, settings).run();
}

}  // namespace
}  // namespace epocharray::trees::gravity

#include "trees/simd/target_end.h"

namespace epocharray::trees::gravity {

template <>
void search_with<EA_VECTOR_BITS>(Surroundings& around, Clumps& clumps, Velocities& velocities,
                                 const Settings& settings) {
  walk(around, clumps, velocities, settings);
}

}  // namespace epocharray::trees::gravity
