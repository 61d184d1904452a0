// The neighbours of a stretch of a tree's own points, for a program that computes with them.
#pragma once

#include "trees/resident/searches.h"

namespace epocharray::trees {

/// What resident and stored trees have in common. Any thread may call its functions.
struct AnyTree {
  std::function<void(std::uint64_t first, std::span<Point> into)> get;
  std::function<std::unique_ptr<TreeReader>()> reader;
};

/// A point's neighbours are the other points within `radius`, if that is set, and else the nearest
/// `k` of them.
struct Reach {
  std::optional<double> radius;
  int k = 0;
};

/// Point i is the row `rows[i]`. Its neighbours are those from `offsets[i]` to `offsets[i + 1]`,
/// nearest first.
struct NeighbourLists {
  std::span<std::uint64_t> rows, offsets, neighbours;
  std::span<double> distances;
};

class NeighbourLister {
 public:
  /// Counts the neighbours of these points of the tree. The first two arguments must outlive it.
  NeighbourLister(Threads& threads, const AnyTree& tree, Range points, const Reach& reach);

  /// Of all lists together.
  std::uint64_t size() const { return firsts_.back(); }
  void list(const Matches::Measure& measure, const NeighbourLists& lists) const;

 private:
  Range piece(std::uint64_t index) const;

  Threads& threads_;
  const AnyTree& tree_;
  Range points_;
  Reach reach_;
  std::vector<Subtree> pieces_;
  std::vector<std::uint64_t> firsts_;  // Where each piece's neighbours start, and then their end.
};

}  // namespace epocharray::trees
