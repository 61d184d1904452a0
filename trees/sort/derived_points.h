// A tree whose points have one copy, and are sorted again if that is lost.
#pragma once

#include "dataflow/shuffle/runs.h"
#include "trees/memory/local_tree.h"
#include "trees/tree.h"

namespace epocharray::trees {

/// Collective. Makes the tree's two columns of points derived arrays, and calls `build` to fill
/// them. The nodes and the migration stay ordinary arrays: they are small. `make` writes a bucket
/// again, through the handle that it is given.
void derive_buckets(Job& job, const Tree& tree, std::vector<RawArray> sources,
                    const std::function<void(const Tree& own, std::uint64_t bucket)>& make,
                    const std::function<void()>& build,
                    const std::optional<epocharray::detail::InputRecipe>& input = std::nullopt);
/// Memory for `make`, aligned for Points.
Scratch memory_for_remake(Job& job, const Layout& layout, std::uint64_t bytes);
/// Sorts a bucket's points into the order that TreeWriter::write gave them. It may take a second
/// try, and asks for a new sink for each. The tree's points and nodes need not exist any more.
void sort_as_written(const Tree& tree, std::uint64_t bucket, std::span<const Point> points,
                     std::span<std::uint64_t> workspace,
                     const std::function<LocalTree::LeafSink()>& begin_try);
/// The same, into the tree's points.
void write_again(const Tree& tree, std::uint64_t bucket, std::span<const Point> points,
                 std::span<std::uint64_t> workspace);

/// `derive_buckets` for a first tree, which is made from the runs of its load.
std::shared_ptr<const DerivedPoints> derive_points(
    Job& job, const Tree& tree, const Runs& runs, const std::function<void()>& build,
    const std::optional<epocharray::detail::InputRecipe>& input = std::nullopt);

/// Collective. Drops the derived points and runs that a call which ended in an exception has left
/// under this name. Until then their sources can't be replaced. It also drops an abandoned history.
void drop_abandoned_points(Job& job, const std::string& name);

/// Collective. If the tree's states are derived, this moves them to an ordinary array, in which a
/// pass may change them.
void make_states_writable(Job& job, Tree& tree);

}  // namespace epocharray::trees
