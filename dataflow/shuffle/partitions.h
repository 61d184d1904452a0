// A shuffle in two levels, for when a single level would make each reader fetch too many small
// pieces from too many workers.
//
// The first level's runs have a piece for each *partition*, which is some of one machine's buckets.
// In the second level, that machine's workers each take slices of the partition, and store them as
// runs by bucket. So a worker fetches large pieces from only some of the other workers, and the
// buckets are later collected without the network. The price is to write the records once more.
#pragma once

#include "dataflow/shuffle/grouping.h"
#include "dataflow/shuffle/runs.h"
#include "dataflow/shuffle/shuffle.h"

namespace epocharray::dataflow {

/// In the result, the groups are the partitions, and `shards` counts the machines.
Grouping choose_partitions(const Layout& layout, std::uint64_t buckets);
/// The shape of the runs of the first level.
Runs::Shape shape_by_partition(const Grouping& partitions, std::uint64_t runs,
                               std::uint64_t run_records);

struct Refinement {
  std::string name;  ///< Of the new runs.
  Grouping partitions;
  Router route;  ///< To buckets.
  /// Collective. Cuts the pass into phases. Each phase discards the input that it has used up.
  std::function<Schedule(std::uint64_t items, std::uint64_t shards)> schedule;
  Grouping waves = {};  ///< As in Runs::Shape.
};

/// Collective. The second level: turns runs by partition into runs by bucket. Drops `by_partition`.
Runs refine(Job& job, const Layout& layout, Runs by_partition, const Refinement& how);

}  // namespace epocharray::dataflow
