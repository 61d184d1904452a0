// Choosing the Layout of a set of points, from the size of the cluster.
#pragma once

#include "dataflow/passes/layout.h"
#include "epocharray/job.hpp"
#include "trees/dataflow.h"

namespace epocharray::trees {

/// Throws UsageError if the caches are too small to sort so many points.
Layout layout_for(const ClusterSize& cluster, std::uint64_t points);
/// Collective: a small phase. Calls `layout_for` with the size of this job.
Layout plan_layout(Job& job, const std::string& name, std::uint64_t points);

}  // namespace epocharray::trees
