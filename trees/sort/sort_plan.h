// How large the runs of a sort of points are, and how their pieces get to the buckets.
#pragma once

#include <optional>

#include "dataflow/passes/layout.h"
#include "dataflow/shuffle/grouping.h"
#include "trees/dataflow.h"

namespace epocharray::trees {

/// Every run has a piece for every bucket, so with more workers the pieces shrink, and each costs a
/// request and the read of a block. Longer runs make them larger again, and so does collecting a
/// *group* of consecutive buckets, whose pieces lie side by side. Both remedies take memory, and
/// leave less work to steal and to overlap with I/O. So runs and groups grow only as far as the
/// pieces need it. If even that is not enough, the shuffle takes two levels. journal/first-sort.md
/// has the measurements.
struct SortPlan {
  SortPlan(const Layout& layout, std::uint64_t block_points);

  /// What each thread may take for a run or a group.
  std::uint64_t thread_bytes;
  std::uint64_t most_run_points;
  /// Whether every worker has the memory for a checksum of each extent, which derived points need.
  /// One takes as much as a delivered part does in the map.
  bool may_derive;
  /// The buckets that the build collects at once.
  Grouping groups;
  /// The partitions of the first level, if the sort has two levels.
  std::optional<Grouping> partitions;
  /// Whether the load's runs are stored on the machines that will read them
  /// (dataflow/shuffle/runs.h).
  bool is_delivered = false;
  /// Whether a reader's cache keeps a block of every run from one bucket to the next. Each block is
  /// then read once, however small the pieces are, so runs are short and groups are single buckets.
  bool merges_in_cache = false;
};

}  // namespace epocharray::trees
