// The groups, before they have their numbers.
//
// The tree's order is cut into *parts* that a thread holds in memory. A *fragment* is a group of
// one part taken alone, without links across the faces of a periodic box. Most groups are a single
// fragment. The others are the connected components of the graph of links between fragments.
//
// A fragment's number within its part is the *label* of its points. Its name in the whole tree is
// that plus the index of the part's first point.
#pragma once

#include "dataflow/shuffle/components.h"
#include "trees/fof/entry.h"

namespace epocharray::trees::fof {

/// A copy refers to the same arrays.
class Fragments {
 public:
  /// The fragments of some points of one part.
  struct Part {
    std::uint64_t start;                ///< The fragment with the label 0.
    std::vector<std::uint16_t> labels;  ///< For each point.
    /// For each label up to the highest in `labels`: the lowest fragment of its group, or
    /// Components::kAlone if the fragment is a whole group.
    std::vector<std::uint64_t> roots;
  };

  /// Collective: one sweep, and some passes over far less data. It sends the groups to `entries`,
  /// and finishes that sort. `entries` must expect twice as many items as the layout has.
  Fragments(Job& job, const std::string& name, const Tree& tree, const Settings& settings,
            SortedRecords<Entry>& entries);

  /// A power of two.
  std::uint64_t part_points() const { return part_points_; }
  /// The points' ids, in the tree's order. Reading them here takes a fraction of the bytes.
  const Array<std::uint64_t>& ids() const { return ids_; }
  /// Starts to fetch the ids, and what `read` needs.
  void prefetch(Range points) const;
  /// In a phase, on any thread. The points must lie in one part.
  Part read(Range points) const;
  /// Collective.
  void drop() const;

 private:
  class Finder;

  std::uint64_t start_of_part(std::uint64_t point) const { return point & ~(part_points_ - 1); }
  void link_again(Job& job, const std::string& name, const Tree& tree, double link,
                  std::uint64_t item_links);
  void name_the_fragments(std::span<Components::Edge> links) const;

  std::uint64_t part_points_;
  Array<std::uint16_t> labels_;
  Array<std::uint64_t> ids_;
  Components components_;
};

}  // namespace epocharray::trees::fof
