// The smooth part of the potential of a tree's points.
#pragma once

#include <functional>
#include <memory>

#include "trees/gravity/mesh/stages.h"

namespace epocharray::trees::gravity {

struct Mesh {
  const MeshStages stages;
  const std::unique_ptr<MeshStore> store;  ///< After all stages.
};

/// Runs `body` for each item, perhaps on several threads.
using ForEach =
    std::function<void(std::uint64_t items, const std::function<void(std::uint64_t item)>& body)>;
inline void in_turn(std::uint64_t items, const std::function<void(std::uint64_t item)>& body) {
  for (std::uint64_t item = 0; item < items; ++item) body(item);
}

/// Makes one mesh of a tree after another, in memory. Not thread-safe.
class MemoryMeshes {
 public:
  explicit MemoryMeshes(InstructionSet instructions) : instructions_(instructions) {}

  /// Runs all stages, unless the last mesh had that shape.
  std::shared_ptr<const Mesh> get(TreeReader& tree, const MeshShape& shape,
                                  const ForEach& for_each = in_turn);
  /// Frees what is kept for making further meshes.
  void forget_waves() { waves_ = std::vector<float>(); }

 private:
  InstructionSet instructions_;
  // The witness has the cells of the first mesh, so the masses' waves are the same for both.
  Index3 bricks_of_waves_{};
  std::vector<float> waves_;
  std::shared_ptr<const Mesh> last_;
};

/// Runs all stages of the mesh that choose_mesh takes. Returns null if it takes none.
std::shared_ptr<const Mesh> mesh_in_memory(TreeReader& tree, const Settings& settings,
                                           InstructionSet instructions,
                                           const ForEach& for_each = in_turn);

/// Reads a mesh, and keeps the last few bricks. Not thread-safe.
class MeshReader {
 public:
  explicit MeshReader(const Mesh& mesh) : mesh_(mesh) {}

  /// Both are for the cells that the stencils of points in `box` need.
  void prefetch(const Box& box) const;
  void read(const Box& box, Block& block);

 private:
  static constexpr int kKeptSide = 4;
  struct Kept {
    std::uint64_t place = UINT64_MAX;
    std::vector<float> cells;
  };

  /// Calls visit(brick, its place in the store), where the brick may lie beyond the box.
  void for_each_brick(const Block& block, auto visit) const;
  void frame(const Box& box, Block& block) const;
  const float* cells_of(const Index3& brick, std::uint64_t place);

  const Mesh& mesh_;
  std::array<Kept, kKeptSide * kKeptSide * kKeptSide> kept_;
};

}  // namespace epocharray::trees::gravity
