// The first pass of a search for a few neighbours: in float32, with twice as many lanes.
#pragma once

#include "trees/knn/search.h"

namespace epocharray::trees {

/// Finds which k points are nearest, wherever the next one is farther by more than rounding could
/// explain. Only those k are then measured and ordered in float64, so its answers are exact. For
/// the other queries, about one in 500 of random points, it has none.
class Shortlist : public NeighbourSearch {
 public:
  static constexpr int kMaxK = 64;
  /// A run of so few queries is not taken for a dense part of a tree.
  static constexpr std::size_t kFewQueries = 4096;

  /// The points of the last run that `neighbours` must not be asked for, in ascending order.
  virtual std::span<const std::uint32_t> undecided() const = 0;
};

template <InstructionSet Set>
std::unique_ptr<Shortlist> make_shortlist(const SearchSettings& settings);

/// Asks `exact` for what `shortlist` leaves undecided.
std::unique_ptr<NeighbourSearch> in_two_passes(std::unique_ptr<Shortlist> shortlist,
                                               std::unique_ptr<NeighbourSearch> exact);

}  // namespace epocharray::trees
