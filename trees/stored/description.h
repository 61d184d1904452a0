// A tree as a short text, by which a later run, or a later step of a loop, finds it in the store.
#pragma once

#include "trees/tree.h"

namespace epocharray::trees {

/// JSON with everything in the handle that is not stored in the tree's arrays. It leaves out the
/// migration, whose arrays the caller should drop first (`Tree::drop_migration`).
std::string description_of(const Tree& tree);

/// Runs no phase. `summarizer` must be like the one that the tree was built with; or null, if
/// nobody will read summaries or rebuild the tree. Throws UsageError if an array is gone.
Tree tree_described_by(Job& job, const std::string& description, const Summarizer* summarizer);

/// The same two for a set whose points are whole.
std::string description_of(const PointSet& set);
PointSet set_described_by(Job& job, const std::string& description);

}  // namespace epocharray::trees
