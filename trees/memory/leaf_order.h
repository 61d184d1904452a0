// The order of the points within a leaf, which node.h describes.
#pragma once

#include <numeric>

#include "trees/node.h"
#include "trees/simd/instruction_set.h"

namespace epocharray::trees {

/// The points of one leaf, which lie scattered among others.
struct ScatteredLeaf {
  const Point* points;
  std::span<const std::uint32_t> indices;
  /// Those of the next leaf. They are prefetched a few at a time while this one is being ordered,
  /// so that the wait for memory overlaps the computing.
  std::span<const std::uint32_t> upcoming = {};
};

template <InstructionSet Set>
Node order_leaf_with(const ScatteredLeaf& leaf, Point* into);

/// Copies a leaf's points into that order, which is the same for every instruction set. Returns a
/// node with their `box` and `min_id`.
inline Node order_leaf(const ScatteredLeaf& leaf, Point* into,
                       [[maybe_unused]] InstructionSet set = fastest_instruction_set()) {
#ifdef __x86_64__
  using enum InstructionSet;
  if (set == avx512) return order_leaf_with<avx512>(leaf, into);
  if (set == avx2) return order_leaf_with<avx2>(leaf, into);
#endif
  return order_leaf_with<InstructionSet::plain>(leaf, into);
}

inline Node order_leaf(std::span<const Point> points, Point* into,
                       InstructionSet set = fastest_instruction_set()) {
  std::vector<std::uint32_t> indices(points.size());
  std::iota(indices.begin(), indices.end(), 0u);
  return order_leaf(ScatteredLeaf{points.data(), indices}, into, set);
}

}  // namespace epocharray::trees
