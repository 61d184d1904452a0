// The order of the points within a leaf, which node.h describes.
#pragma once

#include "trees/node.h"
#include "trees/simd/instruction_set.h"

namespace epocharray::trees {

template <InstructionSet Set>
void order_leaf_with(std::span<const Point> points, const Box& box, std::span<Point> into);

/// Copies a leaf's `points` into that order, which is the same for every instruction set. `box`
/// holds all of them.
inline void order_leaf(std::span<const Point> points, const Box& box, std::span<Point> into,
                       [[maybe_unused]] InstructionSet set = fastest_instruction_set()) {
#ifdef __x86_64__
  using enum InstructionSet;
  if (set == avx512) return order_leaf_with<avx512>(points, box, into);
  if (set == avx2) return order_leaf_with<avx2>(points, box, into);
#endif
  order_leaf_with<InstructionSet::plain>(points, box, into);
}

}  // namespace epocharray::trees
