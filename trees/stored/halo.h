// Fetches the surroundings of the points that a thread will work on a good while from now.
#pragma once

#include <deque>

#include "trees/tree.h"

namespace epocharray::trees {

/// A traversal that looks a few batches ahead is too late for blocks on a busy network, and looking
/// further in the same detail costs more than the waits. This walk is coarse: its targets are
/// *stretches* of many batches, and it stops at nodes of about a block. It never waits. Where nodes
/// have not arrived it asks for them, and the next call gets further. For one thread.
class HaloPrefetcher {
 public:
  /// It fetches the nodes and the SourcePoints that are within `reach` of their own radii of a
  /// stretch. It does nothing if `cache_bytes`, this thread's share, has no room for that.
  HaloPrefetcher(const Tree& tree, double reach, std::uint64_t cache_bytes);

  /// `later` are the points that the thread expects, in order.
  void advance(std::span<const Range> later);

 private:
  struct Stretch {
    Node target;
    std::vector<Node> unopened;
  };

  void find_stretches(const Node& node, Range points);
  void explore(Stretch& stretch);
  bool is_near(const Node& target, const Node& source) const;
  /// False if they are still being fetched.
  bool read_children(const Node& node, std::array<Node, 2>& children) const;

  const Tree& tree_;
  const double reach_;
  const std::uint64_t stretch_points_;
  std::deque<Stretch> stretches_;  // The latest.
};

}  // namespace epocharray::trees
