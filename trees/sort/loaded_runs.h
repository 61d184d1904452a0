// What a load hands to the build: the inside of LoadedPoints.
#pragma once

#include "trees/exchange/runs.h"
#include "trees/memory/buckets.h"
#include "trees/sort/sort_plan.h"

namespace epocharray::trees {

struct LoadedRuns {
  std::string name;  ///< Its arrays' names, and those of the tree made from it, start with this.
  Layout layout;
  SortPlan plan;
  Buckets buckets;  ///< Without their sizes.
  Runs runs;        ///< By bucket or, if the plan has two levels, by district.
};

}  // namespace epocharray::trees
