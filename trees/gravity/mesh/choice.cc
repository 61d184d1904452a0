#include "trees/gravity/mesh/choice.h"

#include <cmath>

#include "trees/gravity/mesh/mesh_solver.h"
#include "trees/gravity/reference.h"
#include "trees/gravity/tuning.h"

namespace epocharray::trees::gravity {
namespace {

using Forces = std::vector<std::optional<Force>>;

/// Appends the witness's forces. Probes that follow each other in the tree share most of their
/// sources, so it takes a few together, unless one of them is too crowded.
void ask_witness(TreeReader& tree, MeshSolver& solver, std::span<const std::uint64_t> indices,
                 Forces& forces) {
  constexpr std::size_t kMostTogether = 4;
  if (indices.size() <= kMostTogether) {
    std::vector<Point> points;
    for (const std::uint64_t index : indices) points.push_back(point_in(tree, index));
    const Range leaf{0, points.size()};
    std::vector<Force> found(points.size());
    Work unused;
    if (solver.evaluate(points, {&leaf, 1}, found, unused)) {
      forces.insert(forces.end(), found.begin(), found.end());
      return;
    }
    if (indices.size() == 1) return forces.push_back(std::nullopt);
  }
  ask_witness(tree, solver, indices.first(indices.size() / 2), forces);
  ask_witness(tree, solver, indices.subspan(indices.size() / 2), forces);
}

/// Infinite if no point could be measured.
double rms_error(std::span<const MeshProbe> found, std::span<const MeshProbe> right) {
  double squares = 0, count = 0;
  for (std::size_t i = 0; i < found.size(); ++i) {
    if (found[i].strength == 0 || right[i].strength == 0) continue;
    squares += squared_distance(found[i].acceleration, right[i].acceleration) /
               std::pow(right[i].strength, 2);
    ++count;
  }
  return count > 0 ? std::sqrt(squares / count) : kInfinity;
}

}  // namespace

std::vector<MeshProbe> probe_mesh(TreeReader& tree, const Mesh& mesh, const Settings& settings,
                                  Range which) {
  const MeshShape& shape = mesh.stages.shape();
  Node root;
  const double least =
      read_root(tree, root).mass / shape.volume() *
      tuning::least_acceleration(std::cbrt(shape.volume() / shape.points),
                                 std::ranges::max(shape.lengths), settings.accuracy);
  const std::vector<std::uint64_t> sample = draw_sample(shape.points, tuning::kMeshSample, 0);
  MeshSolver solver(tree, mesh, settings);
  const auto indices = std::span(sample).subspan(which.begin, which.size());
  Forces forces;
  if (shape.is_witness) {
    ask_witness(tree, solver, indices, forces);
  } else {
    for (const std::uint64_t index : indices) forces.push_back(solver.evaluate_in_leaf(index));
  }
  std::vector<MeshProbe> probes(forces.size());
  for (std::size_t i = 0; i < probes.size(); ++i) {
    if (!forces[i]) continue;
    const auto [x, y, z] = forces[i]->acceleration;
    probes[i] = {{x, y, z}, std::max(least, std::hypot(double{x}, y, z))};
  }
  return probes;
}

std::optional<MeshShape> choose_mesh(const Space& space, std::uint64_t points,
                                     const Settings& settings, const MeshMaker& maker) {
  const auto shape_at = [&](int level) { return mesh_shape_for(space, points, settings, level); };
  if (!shape_at(0) || !maker.is_even(*shape_at(0))) return std::nullopt;
  const std::vector<MeshProbe> right = maker.try_out(witness_of(*shape_at(0)));
  maker.drop();
  for (int level = 0; level <= tuning::kMostFinerMeshes && shape_at(level); ++level) {
    const double error = rms_error(maker.try_out(*shape_at(level)), right);
    const double share =
        level < tuning::kMostFinerMeshes ? tuning::kClearShare : tuning::kPassingShare;
    if (error <= share * settings.accuracy) return shape_at(level);
    maker.drop();
  }
  return std::nullopt;
}

}  // namespace epocharray::trees::gravity
