// What a load hands to the build: the inside of LoadedPoints.
#pragma once

#include "dataflow/shuffle/runs.h"
#include "trees/sort/sort_plan.h"
#include "trees/space.h"
#include "trees/stored/buckets.h"

namespace epocharray::trees {

class Reload;

struct LoadedRuns {
  std::string name;  ///< Its arrays' names, and those of the tree made from it, start with this.
  Layout layout;
  Space space;
  SortPlan plan;
  Buckets buckets;  ///< Without their sizes.
  Runs runs;        ///< By bucket or, if the plan has two levels, by partition.
  /// Null unless the runs are derived from the input.
  std::shared_ptr<const Reload> reload;

  /// The input's rows that a run of the load has.
  Range rows_of(std::uint64_t run) const {
    const std::uint64_t each = runs.shape().run_records;
    return {run * each, std::min((run + 1) * each, layout.points)};
  }

  /// Collective.
  void drop() const {
    runs.drop();
    buckets.drop();
  }
};

/// A load asks its source for as many points at a time as stay in the processor's cache until they
/// have been routed.
inline constexpr std::uint64_t kPointsPerCall = 1 << 12;

/// Finds the buckets of a load's points, or their partitions if the plan has two levels. In a
/// phase.
class Router {
 public:
  explicit Router(const LoadedRuns& loaded) : loaded_(loaded) {
    if (loaded.plan.partitions) return;
    planes_ = loaded.buckets.all_planes();
    if (!planes_.empty()) grid_.emplace(planes_);
  }

  void route(std::span<const Point> points, std::span<std::uint32_t> to) const {
    const std::optional<Grouping>& partitions = loaded_.plan.partitions;
    if (grid_) return grid_->route(points, to);
    if (partitions && loaded_.layout.partitions > 1) return loaded_.buckets.top().route(points, to);
    loaded_.buckets.route(points, to);
    if (!partitions) return;
    for (std::uint32_t& bucket : to) bucket = partitions->group_of(bucket);
  }

 private:
  const LoadedRuns& loaded_;
  std::vector<Plane> planes_;
  std::optional<PlaneGrid> grid_;
};

}  // namespace epocharray::trees
