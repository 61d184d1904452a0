// The pairs within a radius, of some points in memory and those of any tree. It needs no job.
#pragma once

#include "trees/pairs/matches.h"

namespace epocharray::trees {

struct MatchQueries {
  std::span<const Node> nodes;
  std::span<const Point> points;
  double radius = 0;
  /// Set if the points are those of the source tree from that index on. Each is then matched only
  /// with the points before it, and a pair has its lower id first.
  std::optional<std::uint64_t> own_first;
};

/// It is quick however many there are.
std::uint64_t count_matches(const MatchQueries& queries, TreeReader& sources);

/// Gets the matches some at a time, in no particular order.
using MatchSink = std::function<void(std::span<const Match> matches)>;
void find_matches(const MatchQueries& queries, TreeReader& sources, const Matches::Measure& measure,
                  const MatchSink& sink);

}  // namespace epocharray::trees
