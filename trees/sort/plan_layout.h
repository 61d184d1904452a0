// Choosing the Layout of a set of points, from the size of the cluster.
#pragma once

#include "epocharray/job.hpp"
#include "trees/passes/layout.h"

namespace epocharray::trees {

/// Collective: a small phase. Throws UsageError if the caches are too small to sort so many points.
Layout plan_layout(Job& job, const std::string& name, std::uint64_t points);

}  // namespace epocharray::trees
