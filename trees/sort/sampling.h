// The first step of a load: cutting space into buckets, by a sample of the source.
#pragma once

#include "trees/load.h"
#include "trees/stored/buckets.h"

namespace epocharray::trees {

/// Collective. All threads read the sample into an array, and then one of them chooses the planes.
/// With several partitions, one thread chooses the partitions from a small sample, and all threads
/// then cut them into buckets by a large sample. The buckets don't have their sizes yet.
Buckets choose_buckets(Job& job, const std::string& name, const Layout& layout,
                       const PointSource& source, const PointOrigin& origin);

}  // namespace epocharray::trees
