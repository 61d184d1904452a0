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
  /// Makes the mesh, and probes it on the whole sample.
  std::function<std::vector<MeshProbe>(const MeshShape&)> try_out;
  std::function<void()> drop = [] {};
};

/// Returns the shape that was tried last. Returns nothing if a mesh would not pay, or if none is
/// accurate enough.
std::optional<MeshShape> choose_mesh(const Space& space, std::uint64_t points,
                                     const Settings& settings, const MeshMaker& maker);

}  // namespace epocharray::trees::gravity
