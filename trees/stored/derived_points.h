// A part of a Tree that is kept out of tree.h, since it needs headers that are not installed.
#pragma once

#include "dataflow/shuffle/runs.h"
#include "trees/tree.h"

namespace epocharray::trees {

/// What a tree keeps if its points are derived arrays (sort/derived_points.h).
struct DerivedPoints {
  Runs runs;
  RawArray states;  ///< The derived ones, even if a copy has replaced them in the tree.
};

}  // namespace epocharray::trees
