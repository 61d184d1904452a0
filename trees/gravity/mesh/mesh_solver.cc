#include "trees/gravity/mesh/mesh_solver.h"

#include <cmath>

#include "trees/gravity/far_images.h"
#include "trees/gravity/multipole.h"
#include "trees/gravity/point_walk.h"
#include "trees/gravity/tuning.h"

namespace epocharray::trees::gravity {
namespace {

/// In units of the reach: the widest target set, and the distance beyond which float32 never fails.
constexpr double kWidestTargetSet = 2.5;
constexpr double kClose = 0.1;
/// Bounds the memory for a target set's sources, to 5 MiB.
constexpr std::size_t kMostLeaves = 1024;
/// So few targets, such as probes, reach only some of the leaves around their set's box.
constexpr std::size_t kFewTargets = 4;

/// New places get that softening `length`.
void make_room(FloatPoints& points, std::size_t more, float length) {
  if (points.count + more + kGroupPoints <= points.mass.size()) return;
  const std::size_t size = points.count + more + kGroupPoints + 4096;
  for (auto* column : {&points.position[0], &points.position[1], &points.position[2], &points.mass})
    column->resize(size);
  points.length.resize(size, length);
}

void set(FloatPoints& points, std::size_t i, const std::array<float, 3>& position, float mass,
         float length) {
  for (int axis = 0; axis < 3; ++axis) points.position[axis][i] = position[axis];
  points.mass[i] = mass;
  points.length[i] = length;
}

}  // namespace

MeshSolver::MeshSolver(TreeReader& tree, const Mesh& mesh, const Settings& settings)
    : tree_(tree),
      stages_(mesh.stages),
      shape_(stages_.shape()),
      reader_(mesh),
      kinds_(settings),
      accuracy_(settings.accuracy) {
  Node root;
  mean_mass_ = read_root(tree, root).mass / shape_.points;
  Lattice lattice{};
  for (int axis = 0; axis < 3; ++axis) lattice.lengths[axis] = shape_.lengths[axis] / shape_.reach;
  const double softening = shape_.softening / shape_.reach;
  mean_potential_ = shape_.points * (mean_softening_potential(lattice, softening) -
                                     stages_.split().rest_integral() / lattice.volume());

  for (const double length : kinds_.lengths()) lengths_.push_back(length / shape_.reach);
  const double close = std::max(kClose, settings.kernel == Kernel::spline
                                            ? kSplineReach * kinds_.largest() / shape_.reach
                                            : 0);
  law_ = {settings.kernel, static_cast<float>(softening * softening),
          static_cast<float>(close * close)};
  std::ranges::copy(stages_.split().potential(), law_.potential.begin());
  std::ranges::copy(stages_.split().pull(), law_.pull.begin());
}

void MeshSolver::add_target_sets(std::span<const Point> points, Range range) {
  const Box box = box_of(points.subspan(range.begin, range.size()));
  if (box.width(box.widest_axis()) <= kWidestTargetSet * shape_.reach)
    return target_sets_.push_back({range, box});
  const std::uint64_t middle =
      range.begin + (range.size() > kGroupPoints ? first_half(range.size()) : range.size() / 2);
  add_target_sets(points, {range.begin, middle});
  add_target_sets(points, {middle, range.end});
}

bool MeshSolver::descend(std::span<const TargetSet> target_sets, std::span<const NodeImage> nodes,
                         const auto& visit) {
  Box box;
  for (const TargetSet& target_set : target_sets) box.include(target_set.box);
  std::vector<NodeImage> near;
  const double largest = target_sets.size() == 1 ? -1 : box.squared_diagonal() / 16;
  if (!find_near(tree_, nodes, box, shape_.reach, largest,
                 target_sets.size() == 1 ? kMostLeaves : 8 * kMostLeaves, near))
    return false;
  if (target_sets.size() == 1) return visit(target_sets[0], near);
  return descend(target_sets.first(target_sets.size() / 2), near, visit) &&
         descend(target_sets.subspan(target_sets.size() / 2), near, visit);
}

bool MeshSolver::for_each_target_set(const auto& visit) {
  const Box everywhere = grown({{}, shape_.lengths}, {shape_.reach, shape_.reach, shape_.reach});
  return descend(target_sets_, roots_in(tree_, everywhere), visit);
}

/// The density of points around the target set over the mean, if each leaf is evenly filled.
double MeshSolver::crowding_of(const TargetSet& target_set,
                               std::span<const NodeImage> leaves) const {
  const Box around = grown(target_set.box, {shape_.reach, shape_.reach, shape_.reach});
  double points = 0;
  for (const NodeImage& leaf : leaves) {
    const Box box = leaf.box();
    double share = 1;
    for (int axis = 0; axis < 3; ++axis) {
      const double common =
          std::min(box.high[axis], around.high[axis]) - std::max(box.low[axis], around.low[axis]);
      if (common < box.width(axis)) share *= std::max(common, 0.0) / box.width(axis);
    }
    points += share * leaf.node.points.size();
  }
  return points / shape_.points *
         (shape_.volume() / (around.width(0) * around.width(1) * around.width(2)));
}

bool MeshSolver::evaluate(std::span<const Point> points, std::span<const Range> leaves,
                          std::span<Force> forces, Work& work) {
  target_sets_.clear();
  for (const Range leaf : leaves) add_target_sets(points, leaf);
  return evaluate_target_sets(points, forces, work);
}

std::optional<Force> MeshSolver::evaluate_in_leaf(std::uint64_t index) {
  const Node leaf = leaf_holding(tree_, index);
  std::vector<Point> points;
  for (const SourcePoint& source : tree_.read_sources(leaf)) points.push_back(join(source, {}));
  target_sets_.clear();
  add_target_sets(points, {0, points.size()});
  const std::uint64_t place = index - leaf.points.begin;
  const auto holds_it = [&](const TargetSet& target_set) { return place < target_set.points.end; };
  const Box box = std::ranges::find_if(target_sets_, holds_it)->box;
  target_sets_ = {{{0, 1}, box}};
  Force force;
  Work unused;
  if (!evaluate_target_sets({&points[place], 1}, {&force, 1}, unused)) return std::nullopt;
  return force;
}

bool MeshSolver::evaluate_target_sets(std::span<const Point> points, std::span<Force> forces,
                                      Work& work) {
  neutral_points_.clear();
  call_points_ = points.size();
  double budget = tuning::kMostCrowding * points.size();
  const auto prepare = [&](const TargetSet& target_set, std::span<const NodeImage> near) {
    for (const NodeImage& leaf : near) tree_.request_contents(leaf.node);
    reader_.prefetch(target_set.box);
    return (budget -= crowding_of(target_set, near) * target_set.points.size()) >= 0;
  };
  const auto fill = [&](const TargetSet& target_set, std::span<const NodeImage> near) {
    const auto [first, end] = target_set.points;
    solve(target_set, near, points.subspan(first, end - first), forces.subspan(first, end - first),
          work);
    work.mesh_points += end - first;
    return true;
  };
  if (mean_mass_ <= 0) return false;
  if (target_sets_.size() > 1) return for_each_target_set(prepare) && for_each_target_set(fill);
  return for_each_target_set([&](const TargetSet& target_set, std::span<const NodeImage> near) {
    return prepare(target_set, near) && fill(target_set, near);
  });
}

std::vector<std::size_t> MeshSolver::neutral_points() {
  std::ranges::sort(neutral_points_);
  double allowance = tuning::kMildNeutralShare * call_points_;
  std::vector<std::size_t> places;
  for (const auto& [ratio, place] : neutral_points_) {
    if ((allowance -= ratio * ratio) < 0) places.push_back(place);
  }
  std::ranges::sort(places);
  return places;
}

/// Positions are relative to the target set's centre. A target is rounded exactly as its own copy
/// among the sources is.
void MeshSolver::gather(const TargetSet& target_set, std::span<const Point> targets,
                        std::span<const NodeImage> leaves) {
  const Position centre = target_set.box.centre();
  const double scale = 1 / shape_.reach, per_mass = 1 / mean_mass_;
  const auto offset = [&](const Position& position, const Position& from) {
    std::array<float, 3> result;
    for (int axis = 0; axis < 3; ++axis) result[axis] = (position[axis] - from[axis]) * scale;
    return result;
  };
  targets_.count = sources_.count = 0;
  make_room(targets_, targets.size(), lengths_[0]);
  targets_.count = targets.size();
  for (std::size_t i = 0; i < targets.size() + kGroupPoints; ++i) {
    const Point& target = targets[std::min(i, targets.size() - 1)];
    set(targets_, i, offset(target.position, centre), 0, length_of(target.id));
  }
  for (const NodeImage& leaf : leaves) {
    const auto is_in_reach = [&](const Point& target) {
      return squared_gap(leaf.box(), {target.position, target.position}) <=
             shape_.reach * shape_.reach;
    };
    if (targets.size() <= kFewTargets && std::ranges::none_of(targets, is_in_reach)) continue;
    const Position from{centre[0] - leaf.shift[0], centre[1] - leaf.shift[1],
                        centre[2] - leaf.shift[2]};
    make_room(sources_, leaf.node.points.size(), lengths_[0]);
    const std::span<const SourcePoint> points = tree_.read_sources(leaf.node);
    stages_.kernels().append(points, from, scale, per_mass, sources_);
    if (lengths_.size() == 1) continue;
    float* lengths = &sources_.length[sources_.count - points.size()];
    for (const SourcePoint& source : points) *lengths++ = length_of(source.id);
  }
  for (std::size_t i = 0; i < kGroupPoints; ++i)
    set(sources_, sources_.count + i, {1e6, 0, 0}, 0, lengths_[0]);
}

MeshSolver::Field MeshSolver::long_range(const Point& target) {
  Position place;
  for (int axis = 0; axis < 3; ++axis)
    place[axis] = target.position[axis] * (1 / shape_.spacing(axis));
  const std::array<float, 4> found = stages_.kernels().interpolate(block_, place);
  Field field{found[0] + mean_potential_};
  for (int axis = 0; axis < 3; ++axis)
    field[1 + axis] = found[1 + axis] * (shape_.reach / shape_.spacing(axis));
  return field;
}

/// The most that the long-range pull departs from a straight line, over three cells of the block.
/// The smooth pull of long waves hardly counts, since the mesh gets that right.
double MeshSolver::pull_of_lumps() const {
  const auto [nx, ny, nz] = block_.size;
  const std::int64_t strides[3] = {ny * nz, nz, 1};
  float steps[3] = {};
  for (std::int64_t x = 2; x + 1 < nx; ++x) {
    for (std::int64_t y = 2; y + 1 < ny; ++y) {
      for (std::int64_t z = 2; z + 1 < nz; ++z) {
        const float* cell = &block_.values[(x * ny + y) * nz + z];
        for (int axis = 0; axis < 3; ++axis) {
          const auto at = [&](int place) { return cell[place * strides[axis]]; };
          steps[axis] = std::max(steps[axis], std::abs(at(1) - at(-2) - 3 * (at(0) - at(-1))));
        }
      }
    }
  }
  const auto along = [&](int axis) { return steps[axis] * shape_.reach / shape_.spacing(axis); };
  return std::max({along(0), along(1), along(2)});
}

MeshSolver::Field MeshSolver::sum_in_float64(const Point& target,
                                             std::span<const NodeImage> leaves) {
  Field field{};
  for (const NodeImage& leaf : leaves) {
    for (const SourcePoint& source : tree_.read_sources(leaf.node)) {
      Position toward;
      for (int axis = 0; axis < 3; ++axis) {
        toward[axis] =
            toward_image(target.position[axis], source.position[axis], leaf.shift[axis]) /
            shape_.reach;
      }
      const double squared = squared_distance(toward, {}), s = 1 - law_.softening_squared - squared;
      if (s <= 0) continue;
      const bool is_itself = source.id == target.id && squared == 0;
      const auto [potential, pull] =
          is_itself ? std::pair(0.0, 0.0)
                    : pair_field(law_.kernel, squared,
                                 std::max(length_of(source.id), length_of(target.id)));
      const double mass = source.mass / mean_mass_,
                   rest = pull - polynomial_at(stages_.split().pull(), s);
      field[0] += mass * (potential - polynomial_at(stages_.split().potential(), s));
      for (int axis = 0; axis < 3; ++axis) field[1 + axis] += mass * rest * toward[axis];
    }
  }
  return field;
}

void MeshSolver::solve(const TargetSet& target_set, std::span<const NodeImage> leaves,
                       std::span<const Point> targets, std::span<Force> forces, Work& work) {
  gather(target_set, targets, leaves);
  reader_.read(target_set.box, block_);
  const double rounding =
      0x1p-24 * std::max(1.0, std::sqrt(target_set.box.squared_diagonal()) / shape_.reach);
  const double least =
      tuning::kLeastPull *
      std::pow(shape_.points * std::pow(shape_.reach, 3) / shape_.volume(), 2.0 / 3);
  const double per_potential = mean_mass_ / shape_.reach;
  const double lumps = shape_.is_witness ? 0 : pull_of_lumps();
  // A witness has only probes for targets, which lie far apart.
  const auto sum_pairs = shape_.is_witness ? &MeshKernels::sum_lone_pairs : &MeshKernels::sum_pairs;
  ShortRange near;
  for (std::size_t i = 0; i < targets.size(); ++i) {
    const std::size_t lane = i % kGroupPoints;
    if (lane == 0) near = (stages_.kernels().*sum_pairs)(law_, targets_, i, sources_);
    const Field far = long_range(targets[i]);
    Field field;
    for (int k = 0; k < 4; ++k) field[k] = far[k] + near.field[k][lane];
    const double strength =
        std::max(std::sqrt(squared_distance({field[1], field[2], field[3]}, {})), least);
    const double allowed = tuning::kRoundingShare * accuracy_ * strength;
    if (near.coincident[lane] != 1 || !(near.tide[lane] * rounding <= allowed && strength < 1e37)) {
      std::ranges::transform(far, sum_in_float64(targets[i], leaves), field.begin(), std::plus());
      ++work.close_points;
    }
    if (strength * tuning::kMeshNeutralRatio < lumps)
      neutral_points_.push_back({lumps / strength, target_set.points.begin + i});
    forces[i].potential = -field[0] * per_potential;
    for (int axis = 0; axis < 3; ++axis)
      forces[i].acceleration[axis] = field[1 + axis] * per_potential / shape_.reach;
  }
}

}  // namespace epocharray::trees::gravity
