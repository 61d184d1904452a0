// The second half of a sort: each bucket is collected, sorted in memory, and written with its
// subtree. Shared by the first build and by the rebuild after a step.
#pragma once

#include "trees/runs.h"
#include "trees/tree.h"

namespace epocharray::trees {

/// Gives a tree that has no arrays yet its empty ones. Their names differ from those of the tree
/// whose points are in the array `previous`, so that both can exist at once.
Tree new_tree(Job& job, Tree tree, const std::string& previous);

/// Sorts one bucket's points, and writes them with their subtree. `workspace` as for LocalTree.
void sort_and_write(Phase& phase, const Tree& tree, std::uint64_t bucket,
                    std::span<const Point> points, std::span<std::uint64_t> workspace);
/// Writes the top of the tree, after the pass that wrote all of its buckets.
void join_buckets(Job& job, Tree& tree, const PassResults& results);

/// Points of a bucket that do not come from runs. All of it may be left out.
struct Residents {
  std::function<int(std::uint64_t bucket)> home = nullptr;
  std::function<void(std::uint64_t bucket)> prefetch = nullptr;
  std::function<void(std::uint64_t bucket, std::span<Point> into)> read = nullptr;
};

/// Fills the tree's arrays. `schedule` is over its buckets. Discards the runs as they are read.
void write_tree(Job& job, Tree& tree, const Schedule& schedule, const Runs& runs,
                const Residents& residents);

}  // namespace epocharray::trees
