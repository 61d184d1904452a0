// The second half of a sort: each bucket is collected, sorted in memory, and written with its
// subtree. Shared by the first build and by the rebuild after a step.
#pragma once

#include "trees/passes/pass.h"
#include "trees/tree.h"

namespace epocharray::trees {

/// Collective. Gives a tree that has no arrays yet its empty ones. Their names differ from those of
/// the tree whose points are in the array `previous`, so that both can exist at once.
Tree new_tree(Job& job, Tree tree, const std::string& previous);

/// Starts the round trips that writing the bucket will need.
void expect_bucket(const Tree& tree, std::uint64_t bucket);
/// Sorts one bucket's points, and writes them with their subtree. `workspace` as for LocalTree.
void sort_and_write(Phase& phase, const Tree& tree, std::uint64_t bucket,
                    std::span<const Point> points, std::span<std::uint64_t> workspace);
/// Collective. Writes the top of the tree, after the pass that wrote all of its buckets.
void join_buckets(Job& job, Tree& tree, const PassResults& results);

}  // namespace epocharray::trees
