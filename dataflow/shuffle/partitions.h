// An exchange in two levels, for when one would take too many pieces from too many holders.
//
// The first level's runs have a piece for each *partition*, which is some of one machine's buckets.
// That machine's workers then each take slices of it, and store them as runs by bucket. So a worker
// reads large pieces from a small part of the holders, and the buckets are collected off the
// network. The price is to write the records once more.
#pragma once

#include "dataflow/shuffle/grouping.h"
#include "dataflow/shuffle/runs.h"
#include "dataflow/shuffle/shuffle.h"

namespace epocharray::dataflow {

/// The groups are the partitions, and the shards are the machines.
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

/// Collective. The second level: turns runs by partition into runs by bucket. Consumes the former.
Runs refine(Job& job, const Layout& layout, Runs by_partition, const Refinement& how);

}  // namespace epocharray::dataflow
