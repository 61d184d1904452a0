// The mesh of a tree in arrays, which all workers choose together.
#pragma once

#include <mutex>

#include "trees/gravity/mesh/mesh.h"
#include "trees/tree.h"

namespace epocharray::trees::gravity {

/// A large mesh lies in an array, and each of its stages is a pass. A small one is made by every
/// worker in its own memory.
class JobMesh {
 public:
  /// Collective. In open space it runs no phase.
  JobMesh(Job& job, const Tree& tree, const Settings& settings);

  /// Within a phase, on any thread. Null if choose_mesh takes no mesh.
  const Mesh* get();
  /// Collective.
  void drop();

 private:
  Job& job_;
  const Tree& tree_;
  const Settings settings_;
  const bool is_stored_;
  bool chooses_alone_ = false;
  bool is_choosing_ = true;
  std::optional<MeshShape> shape_;  // The one on trial, and then the chosen one.
  std::mutex mutex_;
  MemoryMeshes own_{fastest_instruction_set()};
  std::shared_ptr<const Mesh> mesh_;
};

}  // namespace epocharray::trees::gravity
