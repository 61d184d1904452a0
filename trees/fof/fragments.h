// The groups, before they have their numbers.
//
// The tree's order is cut into *parts* that a thread holds in memory. A *fragment* is a group of
// one part taken alone, without links across the faces of a periodic box. Most groups are a single
// fragment. The others are the connected components of the graph of links between fragments.
#pragma once

#include "trees/components.h"
#include "trees/fof/entry.h"

namespace epocharray::trees::fof {

/// Which fragment each point is in. A fragment is named by the index of its part's first point,
/// plus its number within the part, which is the *label* of its points.
struct Labels {
  Array<std::uint16_t> array;
  std::uint64_t part_points = 1;  ///< A power of two.

  std::uint64_t start_of_part(std::uint64_t point) const { return point & ~(part_points - 1); }
};

/// A copy refers to the same arrays.
class Fragments {
 public:
  /// Those of some points of one part.
  struct Part {
    std::uint64_t start;                ///< The fragment with the label 0.
    std::vector<std::uint16_t> labels;  ///< For each point.
    /// For each label up to the highest of those: its group's lowest fragment, or
    /// Components::kAlone if it is a whole group.
    std::vector<std::uint64_t> roots;
  };

  /// Collective: two sweeps, and the rounds of Components.
  Fragments(Job& job, const std::string& name, const Tree& tree, const Settings& settings);

  std::uint64_t part_points() const { return labels_.part_points; }
  /// For sorting the groups, from a sample of the fragments. The caller drops them.
  const Array<Entry>& splitters() const { return splitters_; }
  /// In a phase, on any thread. The points must lie in one part.
  Part read(Range points) const;
  /// Collective.
  void drop() const;

 private:
  Labels labels_;
  Array<Entry> splitters_;
  Components components_;
};

}  // namespace epocharray::trees::fof
