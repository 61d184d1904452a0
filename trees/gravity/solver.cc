#include "trees/gravity/solver.h"

#include <fmt/format.h>

#include <numeric>

#include "base/check.h"
#include "epocharray/errors.hpp"
#include "trees/gravity/cell_cache.h"
#include "trees/gravity/mesh/mesh_solver.h"
#include "trees/gravity/reference.h"
#include "trees/gravity/tuning.h"
#include "trees/memory_tree.h"

namespace epocharray::trees::gravity {
namespace {

/// The number of near images grows with the square of this, and must fit in 16 bits.
constexpr double kLargestAspect = 64;
/// Fewer points of one kind are not worth a call of their own.
constexpr std::uint64_t kLeastStretch = 1024;

/// A step's sum of squared errors, in units of the accuracy, then fits in 63 bits.
constexpr double kMostSquaredError = 1e6;

/// How often the solver has met points that its estimates don't suit.
std::uint64_t troubles_in(const Work& work) {
  return work.repeated_points + work.wide_leaves + work.split_calls;
}

void validate_box(const Space& space, Kernel kernel, double softening) {
  const double longest = std::ranges::max(space.lengths());
  if (longest > kLargestAspect * space.shortest_length()) {
    throw UsageError(fmt::format(
        "for gravity, the sides of a box may differ by a factor of {}, and ({}) differ by more",
        kLargestAspect, fmt::join(space.lengths(), ", ")));
  }
  if (kernel == Kernel::spline && kSplineReach * softening > longest / 2) {
    throw UsageError(fmt::format(
        "a spline with a softening of {} reaches {:g}, which is more than half of the box",
        softening, kSplineReach * softening));
  }
}

/// Appends to `points` the `wanted` points below the node at `index`, without their states. For
/// each leaf, appends to `leaves` the range that its points have in `points`.
void collect_points(TreeReader& tree, std::uint64_t index, Range wanted, std::vector<Point>& points,
                    std::vector<Range>& leaves) {
  Node node;
  Part unused;
  read_parts(tree, 0, index, {&node, 1}, &unused);
  const Range common{std::max(node.points.begin, wanted.begin),
                     std::min(node.points.end, wanted.end)};
  if (common.begin >= common.end) return;
  if (!node.is_leaf()) {
    collect_points(tree, node.children, wanted, points, leaves);
    return collect_points(tree, node.children + 1, wanted, points, leaves);
  }
  leaves.push_back({points.size(), points.size() + common.size()});
  for (const SourcePoint& source :
       tree.read_sources(node).subspan(common.begin - node.points.begin, common.size())) {
    points.push_back(join(source, {}));
  }
}

/// Consecutive points whose leaves all hold only that kind; or without one, whose leaves are mixed.
struct Stretch {
  Range points;
  std::optional<int> kind;
};

/// Appends the stretches of the `wanted` points below the node at `index`.
void collect_stretches(TreeReader& tree, int kinds, std::uint64_t index, Range wanted,
                       std::vector<Stretch>& stretches) {
  Node node;
  std::optional<int> only;
  int present = 0;
  for (int kind = 0; kind < kinds; ++kind) {
    Part part;
    read_parts(tree, kind, index, {&node, 1}, &part);
    if (part.points > 0) only = ++present == 1 ? std::optional(kind) : std::nullopt;
  }
  const Range common{std::max(node.points.begin, wanted.begin),
                     std::min(node.points.end, wanted.end)};
  if (common.begin >= common.end) return;
  if (!only && !node.is_leaf()) {
    collect_stretches(tree, kinds, node.children, wanted, stretches);
    collect_stretches(tree, kinds, node.children + 1, wanted, stretches);
  } else if (!stretches.empty() && stretches.back().kind == only) {
    stretches.back().points.end = common.end;
  } else {
    stretches.push_back({common, only});
  }
}

Reference::Body body_of(const Point& point, std::uint64_t index, const Kinds& kinds) {
  return {index, point.position, point.mass, kinds.of(point.id)};
}

/// A factor on the tolerance of a call, from a leaf's worth of its consecutive points.
template <class AnyPoint>
float share_for_repeats(std::span<const AnyPoint> points) {
  std::size_t repeats = 0;
  for (std::size_t i = 1; i < points.size(); ++i) {
    const auto is_same = [&](const AnyPoint& other) {
      const AnyPoint& point = points[i];
      return other.position[0] == point.position[0] && other.position[1] == point.position[1] &&
             other.position[2] == point.position[2];
    };
    repeats +=
        std::ranges::any_of(points.first(i).last(std::min<std::size_t>(i, kGroupPoints)), is_same);
  }
  return repeats > tuning::kManyRepeats * points.size() ? tuning::kRepeatsShare : 1;
}

/// The bodies at those `places`, with the solver's forces.
std::vector<Reference::Body> bodies_at(const auto& places, const auto& body_at,
                                       std::span<const Force> forces) {
  std::vector<Reference::Body> bodies;
  for (const std::size_t place : places) bodies.emplace_back(body_at(place)).force = forces[place];
  return bodies;
}

double sum_of(const std::vector<double>& terms) {
  return std::accumulate(terms.begin(), terms.end(), 0.0);
}

void redo(Reference right, const auto& places, const auto& body_at, std::span<Force> forces) {
  std::vector<Reference::Body> bodies = bodies_at(places, body_at, forces);
  right.refine(bodies);
  for (std::size_t i = 0; i < bodies.size(); ++i) forces[places[i]] = bodies[i].force;
}

}  // namespace

void validate(const Settings& settings, const Space& space) {
  const Kinds kinds(settings);
  if (space.periodic()) validate_box(space, settings.kernel, kinds.largest());
  if (!(settings.accuracy >= Settings::kFinestAccuracy &&
        settings.accuracy <= Settings::kCoarsestAccuracy)) {
    throw UsageError(fmt::format("the accuracy must be from {} to {}, not {}",
                                 Settings::kFinestAccuracy, Settings::kCoarsestAccuracy,
                                 settings.accuracy));
  }
}

Rotation rotation_after(const Rotation& last, double surveyed_points, double surveyed_squares) {
  return {surveyed_squares < tuning::kTrustedShare * tuning::kTrustedShare * surveyed_points,
          last.turn + 1};
}

std::size_t Solver::memory_bytes() { return CellCache::memory_bytes(); }

Solver::Solver(TreeReader& tree, const Settings& settings, InstructionSet instructions,
               std::span<std::byte> memory)
    : tree_(tree), settings_(settings), instructions_(instructions), kinds_(settings) {
  validate(settings, tree.space());
  Node root;
  read_root(tree, root);
  tree_points_ = root.points.size();
  if (memory.empty()) {
    own_memory_ = std::make_unique_for_overwrite<std::byte[]>(memory_bytes());
    memory = {own_memory_.get(), memory_bytes()};
  }
#ifdef __x86_64__
  if (instructions == InstructionSet::avx512) kernels_ = make_kernels<512>(tree, settings, memory);
  if (instructions == InstructionSet::avx2) kernels_ = make_kernels<256>(tree, settings, memory);
#endif
  if (!kernels_) kernels_ = make_kernels<128>(tree, settings, memory);
}

Solver::~Solver() = default;

void Solver::set_mesh(const Mesh* mesh) {
  mesh_solver_ = mesh ? std::make_unique<MeshSolver>(tree_, *mesh, settings_) : nullptr;
  has_chosen_mesh_ = true;
}

MeshSolver* Solver::mesh_solver() {
  if (!has_chosen_mesh_ && tree_.space().periodic()) {
    own_mesh_ = mesh_in_memory(tree_, settings_, instructions_);
    set_mesh(own_mesh_.get());
  }
  return mesh_solver_.get();
}

Reference Solver::reference() {
  return {kernels_->cells(), kernels_->cells().start(), settings_.accuracy,
          point_walker_for(instructions_)};
}

std::uint64_t Solver::calls_surveyed_by(std::uint64_t index) const {
  const std::uint64_t period = rotation_.is_trusted ? tuning::rotation_period_for(tree_points_) : 1;
  return (index / tuning::kPointsPerTurn + rotation_.turn) % period == 0 ? period : 0;
}

/// The first sample stands for so many `calls` in the Work.
bool Solver::is_accurate(const auto& body_at, std::span<const Force> forces, std::uint64_t calls) {
  Reference right = reference();
  std::uint64_t more = std::max({tuning::kLeastSample, forces.size() / tuning::kPointsPerSample,
                                 tuning::kWholeSample * forces.size() / tree_points_});
  std::vector<Reference::Body> sample;
  double errors = 0;
  for (const double passing_share : tuning::kPassingShares) {
    const std::vector<Reference::Body> added = bodies_at(
        draw_sample(forces.size(), more, body_at(0).index + sample.size()), body_at, forces);
    errors += sum_of(right.estimate_errors(added));
    work_.measured_points += added.size();
    sample.insert(sample.end(), added.begin(), added.end());
    more = sample.size();
    const double error = std::sqrt(errors / sample.size());
    const std::uint64_t points = std::exchange(calls, 0) * forces.size();
    work_.surveyed_points += points;
    work_.surveyed_squares += std::llround(points * std::min(error * error, kMostSquaredError));
    if (error <= passing_share) return true;
    if (sample.size() > added.size() && error > tuning::kFailingShare) break;
  }
  // The error may be that of the walks.
  std::ranges::sort(sample, {}, &Reference::Body::index);
  return std::sqrt(sum_of(right.refine(sample)) / sample.size()) <= tuning::kPassingShares[0];
}

void Solver::mend_mesh(const auto& body_at, std::span<Force> forces) {
  const std::vector<std::size_t> places = mesh_solver_->neutral_points();
  if (places.empty()) return;
  if (places.size() > tuning::kFewNeutralPoints) {
    std::vector<std::uint64_t> chosen = draw_sample(places.size(), tuning::kNeutralSample, 0);
    for (std::uint64_t& place : chosen) place = places[place];
    std::vector<Reference::Body> sample = bodies_at(chosen, body_at, forces);
    work_.measured_points += sample.size();
    const double worst = std::ranges::max(reference().refine(sample));
    if (worst * places.size() <= tuning::kNeutralShare * forces.size()) return;
  }
  redo(reference(), places, body_at, forces);
  work_.weak_points += places.size();
}

void Solver::meet_accuracy(const auto& solve, float share, const auto& body_at,
                           std::span<Force> forces) {
  const std::uint64_t troubles = troubles_in(work_);
  for (const float finer : tuning::kTries) {
    solve(share * finer);
    std::uint64_t calls = 0;
    if (finer == tuning::kTries[0]) {
      const bool is_plain = share == 1 && troubles_in(work_) == troubles;
      calls = is_plain ? calls_surveyed_by(body_at(0).index) : 1;
      if (calls == 0) return;
    }
    if (is_accurate(body_at, forces, calls)) return;
    work_.missed_points += forces.size();
  }
  std::vector<std::size_t> all(forces.size());
  std::iota(all.begin(), all.end(), 0);
  redo(reference(), all, body_at, forces);
  work_.walked_points += forces.size();
}

/// CellCache has checked the pull on most points. Those that have nearly all the mass feel less.
void Solver::require_storable(const auto& body_at, std::span<const Force> forces) {
  if (settings_.is_part) return;
  const float weakest = weakest_pull(settings_.accuracy);
  const auto is_lost = [&](float part) { return std::abs(part) < weakest; };
  std::optional<Reference> right;
  for (std::size_t place = 0; place < forces.size(); ++place) {
    if (!std::ranges::all_of(forces[place].acceleration, is_lost)) continue;
    if (!right) right.emplace(reference());
    right->require_storable_pulls(bodies_at(std::array{place}, body_at, forces)[0]);
  }
}

void Solver::evaluate_by_kind(std::span<const Point> points, const auto& index_of, float share,
                              std::span<Force> forces) {
  for (int kind = 0; kind < kinds_.count(); ++kind) {
    std::vector<Point> chosen;
    for (std::size_t place = 0; place < points.size(); ++place) {
      if (kinds_.of(points[place].id) == kind) chosen.emplace_back(points[place]).user = place;
    }
    if (chosen.empty()) continue;
    MemoryTree targets(chosen, {.leaf_points = kLeafPoints});
    std::vector<std::uint64_t> indices;
    for (const Point& point : targets.points()) indices.push_back(index_of(point.user));
    std::vector<Force> found(indices.size());
    kernels_->evaluate({targets.points(), indices, targets.nodes()}, kind, share, found, work_);
    for (std::size_t i = 0; i < found.size(); ++i) forces[targets.points()[i].user] = found[i];
  }
}

void Solver::evaluate_stretches(Range points, float share, std::span<Force> forces) {
  std::vector<Stretch> stretches;
  collect_stretches(tree_, kinds_.count(), 0, points, stretches);
  std::vector<Point> others;
  std::vector<std::uint64_t> indices;
  for (const auto& [range, kind] : stretches) {
    if (kind && (range.size() >= kLeastStretch || stretches.size() <= 2)) {
      kernels_->evaluate(range, *kind, share,
                         forces.subspan(range.begin - points.begin, range.size()), work_);
      continue;
    }
    std::vector<Range> unused;
    collect_points(tree_, 0, range, others, unused);
    for (std::uint64_t index = range.begin; index < range.end; ++index) indices.push_back(index);
  }
  std::vector<Force> found(others.size());
  evaluate_by_kind(
      others, [&](std::size_t place) { return indices[place]; }, share, found);
  for (std::size_t i = 0; i < found.size(); ++i) forces[indices[i] - points.begin] = found[i];
}

void Solver::evaluate(Range points, std::span<Force> forces) {
  EA_CHECK(points.size() == forces.size());
  if (points.empty()) return;
  MeshSolver* mesh = mesh_solver();
  std::vector<Point> copies;
  std::vector<Range> leaves;
  if (mesh != nullptr) {
    copies.reserve(points.size());
    collect_points(tree_, 0, points, copies, leaves);
  }
  const auto index_of = [&](std::size_t place) { return points.begin + place; };
  const auto body_at = [&](std::size_t place) {
    return body_of(point_in(tree_, index_of(place)), index_of(place), kinds_);
  };
  if (mesh != nullptr && mesh->evaluate(copies, leaves, forces, work_))
    return mend_mesh(body_at, forces);
  const float for_repeats =
      share_for_repeats(tree_.read_sources(leaf_holding(tree_, points.begin + points.size() / 2)));
  const auto solve = [&](float share) {
    if (kinds_.count() == 1) return kernels_->evaluate(points, 0, share, forces, work_);
    evaluate_stretches(points, share, forces);
  };
  meet_accuracy(solve, for_repeats, body_at, forces);
  require_storable(body_at, forces);
}

void Solver::evaluate_scattered(const Targets& targets, std::span<Force> forces) {
  EA_CHECK(targets.points.size() == forces.size() && targets.indices.size() == forces.size());
  if (forces.empty()) return;
  const auto index_of = [&](std::size_t place) { return targets.indices[place]; };
  const auto body_at = [&](std::size_t place) {
    return body_of(targets.points[place], index_of(place), kinds_);
  };
  if (MeshSolver* mesh = mesh_solver()) {
    std::vector<Range> leaves;
    for (const Node& node : targets.nodes) {
      if (node.is_leaf()) leaves.push_back(node.points);
    }
    std::ranges::sort(leaves, {}, &Range::begin);
    if (mesh->evaluate(targets.points, leaves, forces, work_)) return mend_mesh(body_at, forces);
  }
  const float for_repeats =
      share_for_repeats(targets.points.first(std::min<std::size_t>(forces.size(), kLeafPoints)));
  const auto solve = [&](float share) {
    if (kinds_.count() == 1) return kernels_->evaluate(targets, 0, share, forces, work_);
    evaluate_by_kind(targets.points, index_of, share, forces);
  };
  meet_accuracy(solve, for_repeats, body_at, forces);
  require_storable(body_at, forces);
}

}  // namespace epocharray::trees::gravity
