// Cells for some of a tree's points that are not consecutive in it.
#pragma once

#include <vector>

#include "trees/gravity/cell.h"

namespace epocharray::trees::gravity {

/// A tree of cells over Targets, all opened. It serves only as targets, so its upper cells have no
/// moments. Not thread-safe; reuses its memory.
class TargetCells {
 public:
  explicit TargetCells(LeafExpander expander) : expander_(expander) {}

  /// Returns the root, which is valid until the next call and for as long as `targets` is.
  const Cell& build(const Targets& targets, const Units& units);
  /// Only a centre and a radius for each group, which is all that the Prefetcher needs. Valid until
  /// the next call of this function.
  std::span<const Cell> outline(const Targets& targets, const Units& units);

 private:
  void make(std::uint64_t index, const Targets& targets, const Units& units);

  LeafExpander expander_;
  std::vector<Cell> cells_;  // First one for each node, then those inside the leaves.
  std::vector<Group> groups_;
  std::vector<Cell> outline_;
  std::size_t used_cells_ = 0;
  std::size_t used_groups_ = 0;
};

}  // namespace epocharray::trees::gravity
