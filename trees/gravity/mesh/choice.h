// Chooses a mesh whose error, measured on a sample of the points, is within the accuracy.
#pragma once

#include <functional>

#include "trees/gravity/mesh/mesh.h"

namespace epocharray::trees::gravity {

/// What a mesh gives for one point of the sample.
struct MeshProbe {
  Position acceleration{};
  /// What an error is relative to. It is 0 if the point is too crowded for the mesh.
  double strength = 0;
};

/// `which` are places in the sample, which has tuning::kMeshSample points.
std::vector<MeshProbe> probe_mesh(TreeReader& tree, const Mesh& mesh, const Settings& settings,
                                  Range which);

/// The steps of the choice, in memory or in a job. There is one mesh at a time.
struct MeshMaker {
  std::function<bool(const MeshShape&)> is_even;
  std::function<std::unique_ptr<const Mesh>(const MeshShape&)> make;
  std::function<std::vector<MeshProbe>(const Mesh&)> probe;  ///< The whole sample.
  std::function<void()> drop = [] {};
};

/// Returns null if a mesh would not pay, or if none is accurate enough.
std::unique_ptr<const Mesh> choose_mesh(const Space& space, std::uint64_t points,
                                        const Settings& settings, const MeshMaker& maker);

}  // namespace epocharray::trees::gravity
