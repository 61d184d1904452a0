// The first pass of a search for a few neighbours: in float32, with twice as many lanes.
#pragma once

#include "trees/knn/search.h"

namespace epocharray::trees {

/// Finds the k nearest points of each query for which the next point is farther by more than
/// rounding could explain. Only those k are then measured and ordered in float64, so the answers
/// are exact. The other queries, about one in 500 of random points, are left undecided.
class Shortlist : public NeighbourSearch {
 public:
  static constexpr int kMaxK = 64;
  /// In a run with at most this many queries, they are assumed to lie far apart.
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
