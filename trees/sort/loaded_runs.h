// What a load hands to the build: the inside of LoadedPoints.
#pragma once

#include "dataflow/shuffle/runs.h"
#include "trees/sort/sort_plan.h"
#include "trees/space.h"
#include "trees/stored/buckets.h"

namespace epocharray::trees {

struct LoadedRuns {
  std::string name;  ///< Its arrays' names, and those of the tree made from it, start with this.
  Layout layout;
  Space space;
  SortPlan plan;
  Buckets buckets;  ///< Without their sizes.
  Runs runs;        ///< By bucket or, if the plan has two levels, by partition.

  /// Collective.
  void drop() const {
    runs.drop();
    buckets.drop();
  }
};

}  // namespace epocharray::trees
