// From the points to the smooth part of their potential, in six stages: the masses are spread over
// the mesh, which is then transformed along z and y, solved along x, and transformed back.
//
// Each stage reads one half of a store and writes the other. Its items are independent, write
// consecutive cells, and need a few MiB of memory. No sum depends on who runs them.
#pragma once

#include <vector>

#include "trees/gravity/mesh/kernels.h"
#include "trees/node.h"

namespace epocharray::trees::gravity {

/// A node of the tree, or of one of its periodic images.
struct NodeImage {
  Node node;
  Position shift;

  Box box() const {
    Box box = node.box;
    for (int axis = 0; axis < 3; ++axis)
      box.low[axis] += shift[axis], box.high[axis] += shift[axis];
    return box;
  }
};

inline Box grown(Box box, const Position& by) {
  for (int axis = 0; axis < 3; ++axis) box.low[axis] -= by[axis], box.high[axis] += by[axis];
  return box;
}

/// The images of the root that may touch `box`.
std::vector<NodeImage> roots_in(TreeReader& tree, const Box& box);

/// Sets `near` to the parts of `nodes` within `reach` of `box`. Each is a leaf, or has a squared
/// diagonal of at most `largest`. Returns false, and stops, if there are more than `most`.
bool find_near(TreeReader& tree, std::span<const NodeImage> nodes, const Box& box, double reach,
               double largest, std::size_t most, std::vector<NodeImage>& near);

/// Floats in memory, or in an array.
class MeshStore {
 public:
  virtual ~MeshStore() = default;
  virtual void prefetch(Range cells) const = 0;
  virtual void get(std::uint64_t first, std::span<float> into) const = 0;
  virtual void put(std::uint64_t first, std::span<const float> from) = 0;
};

/// Thread-safe.
class MeshStages {
 public:
  static constexpr int kStages = 6;
  /// So many of them depend only on the points and the cells, and not on the split.
  static constexpr int kStagesOfMasses = 3;

  MeshStages(const MeshShape& shape, InstructionSet instructions);

  const MeshShape& shape() const { return shape_; }
  const Split& split() const { return split_; }
  const MeshKernels& kernels() const { return kernels_; }

  std::uint64_t store_cells() const { return half_ + shape_.all_cells(); }
  std::uint64_t items(int stage) const;
  /// All items of the earlier stages must have run.
  void run(int stage, std::uint64_t item, TreeReader& tree, MeshStore& store) const;
  /// Where a brick of the potential starts in the store. Its unit is the mean mass over the reach.
  std::uint64_t place_of_result(const Index3& brick) const { return place_of(kStages - 1, brick); }

 private:
  std::uint64_t place_of(int stage, const Index3& brick) const;
  void deposit(std::uint64_t item, TreeReader& tree, MeshStore& store) const;
  Block masses_in(const Index3& first, const Index3& size, TreeReader& tree) const;
  void transform(int stage, std::uint64_t item, MeshStore& store) const;
  void solve(const Index3& row, std::span<float> lines) const;

  const MeshShape shape_;
  const Split split_;
  const MeshKernels& kernels_;
  Index3 cubes_;        // The first stage's items, along each axis.
  std::uint64_t half_;  // Where the second half of the store begins.
  std::vector<double> squared_wave_numbers_[3];
  std::vector<double> sharpening_[3];  // What undoes the stencil's smoothing, both ways.
};

}  // namespace epocharray::trees::gravity
