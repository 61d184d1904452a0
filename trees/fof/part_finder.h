// All the work on one part of a tree (fragments.h). It needs no job.
#pragma once

#include "trees/fof/links.h"

namespace epocharray::trees::fof {

/// Not thread-safe. Keep one for each thread, since it reuses its memory.
class PartFinder {
 public:
  PartFinder(const Space& space, double link) : space_(space), local_(link), linker_(space, link) {}

  /// Finds the fragments of the part that starts at the index `first` of the tree that `sources`
  /// reads, and their links. All results are valid until the next call.
  const PartLinks& link(std::uint64_t first, std::span<const Node> nodes,
                        std::span<const Point> points, TreeReader& sources) {
    local_.find(nodes, points);
    return linker_.run(first, nodes, local_, sources);
  }
  std::span<const std::uint16_t> labels() const { return local_.labels(); }

  /// After `link`, which has returned `found`. A fragment that is certain to be a whole group goes
  /// to `take_group(fragment, sums)`, and any other to `take_subtotal`.
  void sum(std::uint64_t first, std::span<const Point> points, const PartLinks& found,
           auto take_group, auto take_subtotal) {
    const std::span<const std::uint16_t> label_of = labels();
    Sums::of_labels(points, label_of, sums_);
    boxes_.assign(space_.periodic() ? sums_.size() : 0, {});
    for (std::size_t i = 0; i < label_of.size() && !boxes_.empty(); ++i) {
      if (found.may_go_on[label_of[i]]) boxes_[label_of[i]].include(points[i].position);
    }
    for (std::size_t label = 0; label < sums_.size(); ++label) {
      if (found.may_go_on[label]) {
        const Slabs slabs = boxes_.empty() ? Slabs{} : slabs_of(boxes_[label], space_);
        take_subtotal(Subtotal{first + label, slabs, found.linked[label], sums_[label]});
      } else {
        take_group(first + label, sums_[label]);
      }
    }
  }

 private:
  Space space_;
  LocalGroups local_;
  Linker linker_;
  std::vector<Sums> sums_;
  std::vector<Box> boxes_;
};

}  // namespace epocharray::trees::fof
