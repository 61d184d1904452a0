// A first tree whose points have one copy, and are sorted again from the runs if that is lost.
#pragma once

#include "dataflow/shuffle/runs.h"
#include "trees/tree.h"

namespace epocharray::trees {

/// Collective. Makes the tree's two columns of points derived arrays, and calls `build` to fill
/// them. The nodes and the migration stay ordinary arrays: they are small.
std::shared_ptr<const DerivedPoints> derive_points(Job& job, const Tree& tree, const Runs& runs,
                                                   const std::function<void()>& build);

/// Collective. Drops the derived points that a call which ended in an exception has left under this
/// name. Until then their sources can't be replaced.
void drop_abandoned_points(Job& job, const std::string& name);

/// Collective. If the tree's states are derived, this moves them to an ordinary array, in which a
/// pass may change them.
void make_states_writable(Job& job, Tree& tree);

}  // namespace epocharray::trees
