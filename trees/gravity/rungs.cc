#include "trees/gravity/rungs.h"

#include <bit>
#include <cmath>
#include <numbers>
#include <numeric>

#include "base/check.h"
#include "trees/gravity/multipole.h"
#include "trees/gravity/surroundings.h"

namespace epocharray::trees::gravity {
namespace {

/// A body of up to this many times the least mass feels about as much as it makes others feel.
constexpr double kLightMasses = 2;

/// A heavy body should be fast whenever half of a fast body's pull comes from it.
constexpr double kMarginOfPull = 2;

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

constexpr int kExponentBias = std::numeric_limits<double>::max_exponent - 1;

/// The *steepness* is the acceleration over the softening, and a rung is its square's exponent.
Rung rung_of(double steepness) {
  return static_cast<Rung>(std::bit_cast<std::uint64_t>(steepness * steepness) >>
                           (std::numeric_limits<double>::digits - 1));
}
double steepest_on(Rung rung) { return std::sqrt(std::ldexp(2.0, rung - kExponentBias)); }

/// The highest rung all of whose bodies may take a step of that length.
Rung last_rung_for(const Leapfrog& leapfrog, double length) {
  constexpr double kRounding = 1e-9;
  return rung_of(leapfrog.steepness_for(length) * (1 + kRounding)) - 1;
}

/// A search for the nearest neighbour of a point.
struct Probe {
  const Point* point;
  double squared_distance;  ///< It starts as a limit.
};

void find_nearest(TreeReader& tree, const Node& node, std::span<Probe> probes) {
  const Space& space = tree.space();
  const auto far = std::ranges::partition(probes, [&](const Probe& probe) {
    const Position& at = probe.point->position;
    return space.squared_gap({at, at}, node.box) < probe.squared_distance;
  });
  probes = probes.first(probes.size() - far.size());
  if (probes.empty()) return;
  if (!node.is_leaf()) {
    Node children[2];
    Part unused[2];
    read_parts(tree, 0, node.children, children, unused);
    for (const Node& child : children) find_nearest(tree, child, probes);
    return;
  }
  const std::span<const SourcePoint> sources = tree.read_sources(node);
  for (auto& [point, least] : probes) {
    for (const SourcePoint& source : sources) {
      const double squared = space.squared_distance(point->position, source.where());
      if (squared < least && source.id != point->id) least = squared;
    }
  }
}

/// So many consecutive points of a tree share one estimate of their spacing and their mass.
constexpr std::size_t kCrowdPoints = 128;
/// Among N random points, the closest pair is about this times N^(-1/3) times as far apart as two
/// that follow each other in the tree.
constexpr double kClosestOverSpacing = 0.43;

double median(std::span<double> values) {
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

/// The closest pair that chance makes at any one time. Its mass is 0 if there is none.
struct Encounter {
  double mass = 0;
  double distance = 0;

  double pull(double softening) const {
    const double r = std::max(distance, softening / std::numbers::sqrt2);  // The peak lies there.
    const double squared = r * r + softening * softening;
    return mass * r / (squared * std::sqrt(squared));
  }
};

/// Medians, because a hard binary or a black hole says nothing of the crowd around it.
Encounter closest_encounter(std::span<const Point> crowd, std::uint64_t all_bodies) {
  std::array<double, kCrowdPoints> masses{}, squared_spacings{};
  std::size_t count = 0;
  for (const Point* last = nullptr; const Point& point : crowd) {
    if (point.mass == 0) continue;
    if (last != nullptr) {
      masses[count] = point.mass;
      squared_spacings[count++] = squared_distance(point.position, last->position);
    }
    last = &point;
  }
  if (count < kGroupPoints) return {};
  const double spacing = std::sqrt(median({squared_spacings.data(), count}));
  return {median({masses.data(), count}),
          kClosestOverSpacing * spacing / std::cbrt(static_cast<double>(all_bodies))};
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
        solver_bodies_(space.periodic() ? kSolverBodiesInBox : kSolverBodies) {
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
    return std::min(kCostInMemory * (bodies + solver_bodies_), bodies + kCostOfSyncs);
  }

  double of_step(double bodies, int depth) const {
    return depth <= 0 ? of_forces(bodies)
                      : kCostOfSplitting * of_forces(bodies) + of_substeps_[depth];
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

Rungs::Rungs(const Leapfrog& leapfrog, float lightest)
    : settings_(leapfrog.settings()),
      constant_(leapfrog.physics().gravitational_constant * leapfrog.physics().mass_scale),
      light_mass_(kLightMasses * lightest),
      harmless_steepness_(leapfrog.state().last_length == 0
                              ? 0
                              : leapfrog.steepness_for(2 * leapfrog.state().last_length)) {}

/// A pair interacts only at the steps of its slower body. A black hole hardly feels the stars that
/// it whirls around, so a heavy body also counts its pull on its nearest neighbour.
///
/// No acceleration foretells a chance encounter. Two bodies that a long drift brings close would
/// miss the pull on their way in, and lose energy on their way out. So every body also counts the
/// pull of the closest encounter that is to be expected, which is what sets a global step.
std::vector<Rung> Rungs::of(std::span<const Point> points, std::span<const Force> forces,
                            std::span<const Pace> paces, TreeReader& tree) const {
  std::vector<Rung> rungs(points.size());
  std::vector<Probe> probes;
  const auto extra_mass = [&](const Point& point) {
    return kMarginOfPull * (point.mass - light_mass_);
  };
  Node root;
  read_root(tree, root);
  Encounter encounter;
  for (std::size_t i = 0; i < points.size(); ++i) {
    if (i % kCrowdPoints == 0) {
      const std::span<const Point> so_far = points.first(std::min(i + kCrowdPoints, points.size()));
      encounter =
          closest_encounter(so_far.last(std::min(kCrowdPoints, so_far.size())), root.points.size());
    }
    const double softening = softening_of(settings_, points[i].id), inverse = 1 / softening;
    const auto [x, y, z] = forces[i].acceleration;
    const double felt =
        std::max(std::sqrt(squared_distance({x, y, z}, {})), encounter.pull(softening));
    const double peak = kPeakPull * extra_mass(points[i]) * inverse * inverse;
    const double steepness = std::abs(constant_) * std::max(felt, peak) * inverse;
    rungs[i] = rung_of(steepness);
    if (peak > felt && steepness > harmless_steepness_)
      probes.push_back({&points[i], extra_mass(points[i]) / felt});
  }
  find_nearest(tree, root, probes);
  for (const auto& [point, squared] : probes) {
    const double pull = constant_ * extra_mass(*point) / squared;  // Without a neighbour, `felt`.
    Rung& rung = rungs[point - points.data()];
    rung = std::min(rung, rung_of(pull / softening_of(settings_, point->id)));
  }
  for (std::size_t i = 0; i < points.size(); ++i)
    rungs[i] = std::max(rungs[i], rung_of(paces[i].local));
  return rungs;
}

StepPlan plan_step(const Leapfrog& leapfrog, const Survey& survey, const Space& space,
                   const Goal& goal) {
  const Costs costs(leapfrog, survey, space);
  const double best =
      costs.cheapest_length(goal.time ? leapfrog.length_until(*goal.time) : kInfinity);
  const std::optional<Rung> last_slow = costs.last_slow_rung(best);
  return {last_slow ? leapfrog.step_of(best, goal) : leapfrog.next_step(goal), last_slow};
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
