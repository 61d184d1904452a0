#include "trees/gravity/rungs.h"

#include <bit>
#include <cmath>
#include <numeric>

#include "base/check.h"

namespace epocharray::trees::gravity {
namespace {

/// The error of a fast body's force acts for the whole split step. So that step may last only this
/// many of the shortest steps, over the accuracy of the forces.
constexpr double kMostErrorOfKick = 0.25;

// Rough costs, in units of one body's step in a pass (journal/individual-steps.md).
constexpr double kCostOfSyncs = 100'000;
constexpr double kCostInMemory = 2;
/// Starting a solver counts as this many bodies in memory. In open space it costs only 20. The rest
/// keeps the few hardest orbits together on the shortest step, since they cause most of the error.
constexpr double kSolverBodies = 100, kSolverBodiesInBox = 2000;
/// A step that is split stores its forces, and picks the fast bodies.
constexpr double kCostOfSplitting = 1.3;
/// In memory that is free. But a split step is a little less accurate, so it should gain something.
constexpr double kCostOfSplittingInMemory = 1.02;

constexpr int kExponentBias = std::numeric_limits<double>::max_exponent - 1;

double steepest_on(Rung rung) { return std::sqrt(std::ldexp(2.0, rung - kExponentBias)); }

/// The highest rung all of whose bodies may take a step of that length.
Rung last_rung_for(const Leapfrog& leapfrog, double length) {
  constexpr double kRounding = 1e-9;
  return rung_of(leapfrog.steepness_for(length) * (1 + kRounding)) - 1;
}

/// Estimates what steps of each length would cost a set of bodies, with all their substeps. A
/// step's *depth* is the number of rungs that are too fast for it.
class Costs {
 public:
  Costs(const Leapfrog& leapfrog, const Survey& survey, const Space& space)
      : leapfrog_(leapfrog),
        top_(rung_of(survey.sums.steepest)),
        shortest_(leapfrog.length_for(survey.sums.steepest)),
        longest_(survey.flyby > 0 ? leapfrog.length_for(survey.flyby) : kInfinity),
        solver_bodies_(space.periodic() ? kSolverBodiesInBox : kSolverBodies),
        is_in_memory_(survey.is_in_memory) {
    const auto& counts = survey.census.counts;
    bodies_ = static_cast<double>(std::reduce(counts.begin(), counts.end()));
    if (bodies_ <= solver_bodies_) return;
    const double halvings = std::log2(kMostErrorOfKick / leapfrog.physics().settings.accuracy);
    deepest_ = std::min(static_cast<int>(kRungsPerHalving * halvings), kDepths - 1);
    std::int64_t fast = 0;  // Heavy bodies may be above the top.
    for (int above = 1; above < kDepths; ++above) fast += counts[Census::place_of(top_ + above)];
    for (int depth = 1; depth <= deepest_; ++depth) {
      fast += counts[Census::place_of(top_ + 1 - depth)];
      of_substeps_[depth] = cheapest_substeps(static_cast<double>(fast), depth);
    }
  }

  /// The longest step that all bodies may take.
  double shortest() const { return shortest_; }

  double cheapest_length(double at_most) const {
    double best = std::min(shortest_, at_most);
    for (int depth = 1; depth <= deepest_; ++depth) {
      const double length = std::min(leapfrog_.length_for(steepest_on(top_ - depth)), at_most);
      if (per_time(length) < per_time(best)) best = length;
    }
    return best;
  }

  std::optional<Rung> last_slow_rung(double length) const {
    if (length <= shortest_) return std::nullopt;
    const Rung last = last_rung_for(leapfrog_, length);
    return last < top_ ? std::optional(last) : std::nullopt;
  }

  /// Infinite if steps may not be that long.
  double per_time(double length) const {
    const int depth = top_ - last_slow_rung(length).value_or(top_);
    return depth <= deepest_ && length <= longest_ ? of_step(bodies_, depth) / length : kInfinity;
  }

 private:
  static constexpr int kDepths = Census::kRungs / 2;

  double of_forces(double bodies) const {
    const double in_memory = kCostInMemory * (bodies + solver_bodies_);
    return is_in_memory_ ? in_memory : std::min(in_memory, bodies + kCostOfSyncs);
  }

  double of_step(double bodies, int depth) const {
    if (depth <= 0) return of_forces(bodies);
    return (is_in_memory_ ? kCostOfSplittingInMemory : kCostOfSplitting) * of_forces(bodies) +
           of_substeps_[depth];
  }

  /// Substeps need the forces once more than their number.
  double cheapest_substeps(double bodies, int depth) const {
    double least = kInfinity;
    if (bodies >= std::numeric_limits<Slot>::max()) return least;
    for (int halvings = 1; depth > 0; ++halvings) {
      depth -= kRungsPerHalving;
      least = std::min(least, (1 << halvings) * of_step(bodies, depth));
    }
    return of_forces(bodies) + least;
  }

  const Leapfrog& leapfrog_;
  const Rung top_;
  const double shortest_, longest_;
  const double solver_bodies_;
  const bool is_in_memory_;
  double bodies_ = 0;
  int deepest_ = 0;
  std::array<double, kDepths> of_substeps_{};
};

/// The first id that the fast bodies of this id's kind get.
std::uint64_t first_fast_id(std::span<const KindSoftening> kinds, std::uint64_t id) {
  const std::uint64_t earlier = std::ranges::count_if(
      kinds, [&](const KindSoftening& kind) { return kind.first_id > 0 && kind.first_id <= id; });
  return earlier << std::numeric_limits<Slot>::digits;
}

Physics for_substeps(const Physics& outer) {
  Physics physics = outer;
  physics.settings.has_coarse_images = true;
  physics.settings.is_part = true;
  for (KindSoftening& kind : physics.settings.kinds)
    kind.first_id = first_fast_id(outer.settings.kinds, kind.first_id);
  return physics;
}

}  // namespace

void Survey::add(const Survey& other) {
  add(Pace{other.sums.steepest, other.flyby, other.floor});
  std::ranges::transform(sums.values, other.sums.values, sums.values.begin(), std::plus());
  std::ranges::transform(census.counts, other.census.counts, census.counts.begin(), std::plus());
}

StepPlan plan_step(const Leapfrog& leapfrog, const Survey& survey, const Space& space,
                   const Goal& goal) {
  const Costs costs(leapfrog, survey, space);
  const double at_most = std::min(goal.time ? leapfrog.length_until(*goal.time) : kInfinity,
                                  survey.floor > 0 ? leapfrog.length_for(survey.floor) : kInfinity);
  const double best = costs.cheapest_length(at_most);
  const std::optional<Rung> last_slow = costs.last_slow_rung(best);
  return {last_slow ? leapfrog.step_of(best, goal) : leapfrog.next_step(goal), last_slow,
          would_split(leapfrog, survey, space) && costs.cheapest_length(kInfinity) > at_most};
}

bool would_split(const Leapfrog& leapfrog, const Survey& survey, const Space& space) {
  if (survey.sums.steepest == 0) return false;
  const Costs costs(leapfrog, survey, space);
  return costs.last_slow_rung(costs.cheapest_length(kInfinity)).has_value();
}

/// The fast bodies' pulls on each other are in the outer kicks too. A negative closing kick takes
/// them out of the opening one, and `landing_of` does the same for the closing one.
Substeps::Substeps(const Leapfrog& outer, const Leapfrog::Step& whole)
    : outer_kinds_(outer.physics().settings.kinds),
      physics_(std::make_shared<Physics>(for_substeps(outer.physics()))),
      whole_(whole),
      leapfrog_(*physics_, {.time = outer.state().time,
                            .last_length = whole.length / 2,
                            .closing_kick = -whole.opening_kick}) {}

Point Substeps::enter(Point point, Slot slot) const {
  point.id = first_fast_id(outer_kinds_, point.id) | slot;
  return point;
}

/// A step starts at a multiple of its length, and is at most twice as long as the one before.
StepPlan Substeps::plan(const Survey& survey, const Space& space) const {
  EA_CHECK(!has_ended());
  const Costs costs(leapfrog_, survey, space);
  int halvings = std::max({1, kMostHalvings - std::countr_zero(ticks_), last_halvings_ - 1});
  double length = std::ldexp(std::abs(whole_.length), -halvings), best = length;
  for (; length > costs.shortest() && halvings < kMostHalvings; ++halvings) {
    length /= 2;
    if (costs.per_time(length) <= costs.per_time(best)) best = length;
  }
  const bool is_possible = costs.per_time(best) < kInfinity;  // `step_of` refuses a length of 0.
  return {leapfrog_.step_of(is_possible ? best : 0, {}), costs.last_slow_rung(best)};
}

void Substeps::pass(const Leapfrog::Step& step) {
  last_halvings_ = std::ilogb(whole_.length / step.length);
  ticks_ += kTicks >> last_halvings_;
  EA_CHECK(ticks_ <= kTicks);
  Leapfrog::Step exact = step;
  if (has_ended()) exact.end_time = whole_.end_time;
  leapfrog_.pass(exact);
}

Landing Substeps::landing_of(const Point& point, const Force& force) const {
  Sums unused;
  Measured now = leapfrog_.measure(point, force, physics_->settings, unused);
  for (int axis = 0; axis < 3; ++axis)
    now.velocity[axis] -= now.acceleration[axis] * whole_.closing_kick;
  return {point.position, now.velocity};
}

}  // namespace epocharray::trees::gravity
