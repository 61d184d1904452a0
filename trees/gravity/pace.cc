#include "trees/gravity/pace.h"

#include "trees/gravity/flyby.h"
#include "trees/gravity/surroundings.h"
#include "trees/simd/instruction_set.h"

namespace epocharray::trees::gravity {
namespace {

/// A body of up to this many times the least mass feels about as much as it makes others feel.
constexpr double kLightMasses = 2;
/// A heavy body should be fast whenever half of a fast body's pull comes from it.
constexpr double kMarginOfPull = 2;

auto* searcher() {
#ifdef __x86_64__
  if (fastest_instruction_set() == InstructionSet::avx512) return &search_with<512>;
  if (fastest_instruction_set() == InstructionSet::avx2) return &search_with<256>;
#endif
  return &search_with<128>;
}

}  // namespace

Velocity64 frame_of(std::span<const Point> all_points) {
  Velocity64 frame{};
  double mass = 0;
  for (const Point& point : all_points) {
    mass += point.mass;
    for (int axis = 0; axis < 3; ++axis) frame[axis] += double{point.mass} * point.velocity[axis];
  }
  for (double& part : frame) part = mass > 0 ? part / mass : 0;
  return frame;
}

Velocity64 frame_of(const Leapfrog& leapfrog, TreeReader& tree) {
  Node root;
  const double mass = read_root(tree, root).mass * leapfrog.physics().mass_scale;
  if (mass == 0 || leapfrog.physics().expansion) return {};
  const auto [x, y, z] = leapfrog.state().last.momentum;
  return {x / mass, y / mass, z / mass};
}

std::vector<Range> leaves_below(std::span<const Node> nodes, std::uint64_t index) {
  std::vector<Range> leaves;
  for (std::vector<std::uint64_t> left{index}; !left.empty();) {
    const Node& node = nodes[left.back()];
    left.pop_back();
    if (!node.is_leaf()) {
      left.insert(left.end(), {node.children + 1, node.children});
    } else if (!node.points.empty()) {
      leaves.push_back(node.points);
    }
  }
  return leaves;
}

Pacer::Pacer(const Leapfrog& leapfrog, const Velocity64& frame, std::optional<float> lightest)
    : leapfrog_(leapfrog),
      settings_(leapfrog.settings()),
      frame_(frame),
      lightest_(lightest),
      constant_(
          std::abs(leapfrog.physics().gravitational_constant * leapfrog.physics().mass_scale)) {
  const double longest = lightest ? leapfrog.longest_split_length() : leapfrog.longest_length();
  if (constant_ != 0) harmless_ = leapfrog.steepness_for(longest) / constant_;
}

bool Pacer::is_needed() const {
  return leapfrog_.physics().dt == 0 && constant_ != 0 &&
         std::ranges::min(Kinds(settings_).lengths()) > 0;
}

double Pacer::steepness_of(const Bodies& bodies, std::size_t place) const {
  const auto [x, y, z] = bodies.forces[place].acceleration;
  return std::sqrt(squared_distance({x, y, z}, {})) /
         softening_of(settings_, bodies.points[place].id);
}

/// A pair interacts only at the steps of its slower body, and a black hole hardly feels the stars
/// that it whirls around. So a heavy body's encounters count for more.
double Pacer::margin_of(const Point& point) const {
  const double extra_mass = point.mass - kLightMasses * *lightest_;
  return extra_mass > 0 ? std::max(1.0, kMarginOfPull * extra_mass / point.mass) : 1;
}

/// No acceleration foretells a chance encounter. Two bodies that a long drift brings close would
/// miss the pull on their way in, and lose energy on their way out. So individual steps look ahead.
/// For a global step only the greatest steepness matters, which spares most of the search.
Pace Pacer::of(const Bodies& bodies, std::span<const Range> leaves, Clumps& clumps,
               std::span<Rung> rungs) const {
  double steepest = 0;
  for (const Range leaf : lightest_ ? std::span<const Range>() : leaves) {
    for (std::size_t place = leaf.begin; place < leaf.end; ++place)
      steepest = std::max(steepest, steepness_of(bodies, place));
  }
  const auto search = searcher();
  Velocities velocities(bodies, leapfrog_, frame_);
  const double flyby_floor = std::max(harmless_, steepest);
  Flybys flybys(clumps, bodies, velocities, settings_, flyby_floor);
  Surroundings around;
  around.step_factor = lightest_ ? 2 * leapfrog_.physics().step_accuracy : 0;
  for (const Range leaf : leaves) {
    around.points = bodies.points.subspan(leaf.begin, leaf.size());
    around.first_place = leaf.begin;
    Surroundings::Column<double> felt;
    for (std::size_t i = 0; i < leaf.size(); ++i) {
      felt.at(i) = lightest_ ? steepness_of(bodies, leaf.begin + i) : steepest;
      around.softenings[i] = softening_of(settings_, around.points[i].id);
      around.floors[i] = std::max(harmless_, felt[i]);
      around.margins[i] = lightest_ ? margin_of(around.points[i]) : 1;
    }
    search(around, clumps, velocities, settings_);
    for (std::size_t i = 0; i < leaf.size(); ++i) {
      const double local = std::max(felt[i], around.local[i]), encounter = around.encounter[i];
      steepest = std::max({steepest, local, encounter});
      if (!lightest_) continue;
      rungs[leaf.begin + i] = rung_of(constant_ * std::max(local, around.margins[i] * encounter));
    }
    // The step of all bodies has heeded the flybys of a part.
    if (!settings_.is_part) flybys.add(leaf);
  }
  const double flyby = flybys.greatest() > flyby_floor ? flybys.greatest() : 0;
  return {constant_ * steepest, constant_ * flyby, constant_ * harmless_};
}

}  // namespace epocharray::trees::gravity
