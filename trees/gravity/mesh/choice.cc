#include "trees/gravity/mesh/choice.h"

#include <cmath>

#include "trees/gravity/mesh/mesh_solver.h"
#include "trees/gravity/reference.h"
#include "trees/gravity/tuning.h"

namespace epocharray::trees::gravity {
namespace {

/// Probes that follow each other in the tree share most of their sources.
constexpr std::uint64_t kProbesTogether = 4;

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
  std::vector<MeshProbe> probes(which.size());
  std::vector<Point> points;
  for (std::uint64_t i = which.begin; i < which.end; ++i)
    points.push_back(point_in(tree, sample[i]));
  const auto measure = [&](Range some) {
    const Range leaf{0, some.size()};
    std::vector<Force> forces(some.size());
    Work unused;
    if (!solver.evaluate(std::span(points).subspan(some.begin, some.size()), {&leaf, 1}, forces,
                         unused))
      return false;
    for (std::size_t i = 0; i < forces.size(); ++i) {
      const auto [x, y, z] = forces[i].acceleration;
      probes[some.begin + i] = {{x, y, z}, std::max(least, std::hypot(double{x}, y, z))};
    }
    return true;
  };
  for (std::uint64_t first = 0; first < points.size(); first += kProbesTogether) {
    const Range some{first, std::min<std::uint64_t>(first + kProbesTogether, points.size())};
    if (measure(some)) continue;
    // Some of them are too crowded for the mesh.
    for (std::uint64_t i = some.begin; i < some.end; ++i) measure({i, i + 1});
  }
  return probes;
}

std::unique_ptr<const Mesh> choose_mesh(const Space& space, std::uint64_t points,
                                        const Settings& settings, const MeshMaker& maker) {
  const auto shape_at = [&](int level) { return mesh_shape_for(space, points, settings, level); };
  if (!shape_at(0) || !maker.is_even(*shape_at(0))) return nullptr;
  const std::vector<MeshProbe> right = maker.probe(*maker.make(witness_of(*shape_at(0))));
  maker.drop();
  for (int level = 0; level <= tuning::kMostFinerMeshes && shape_at(level); ++level) {
    std::unique_ptr<const Mesh> mesh = maker.make(*shape_at(level));
    const double error = rms_error(maker.probe(*mesh), right);
    const double share =
        level < tuning::kMostFinerMeshes ? tuning::kClearShare : tuning::kPassingShare;
    if (error <= share * settings.accuracy) return mesh;
    maker.drop();
  }
  return nullptr;
}

}  // namespace epocharray::trees::gravity
