// The second half of a first sort: from the runs of a load to a tree.
#include <fmt/format.h>

#include "base/check.h"
#include "dataflow/passes/thread_scratch.h"
#include "dataflow/shuffle/partitions.h"
#include "trees/memory/local_tree.h"
#include "trees/sort/derived_points.h"
#include "trees/sort/disk_budget.h"
#include "trees/sort/loaded_runs.h"
#include "trees/sort/reload.h"
#include "trees/sort/tree_writer.h"
#include "trees/tree.h"

namespace epocharray::trees {
namespace {

/// Collects the buckets of a first sort from their runs, a group at a time, and writes them.
class GroupBuilder {
 public:
  GroupBuilder(Job& job, TreeWriter& writer, const LoadedRuns& loaded)
      : job_(job),
        writer_(writer),
        tree_(writer.tree()),
        runs_(loaded.runs),
        plan_(loaded.plan),
        reload_(loaded.reload.get()),
        scratch_(job, most_bytes()) {}

  /// Returns null unless the points are derived.
  std::shared_ptr<const DerivedPoints> run(std::optional<ShortLife> life) const {
    const DiskBudget budget(job_, tree_.layout,
                            {.consumed = {runs_.records()},
                             .added_bytes = writer_.added_bytes(),
                             .is_guess = may_have_many_migrants(),
                             .wants_to_derive = life && plan_.may_derive});
    std::optional<double> step_bytes;
    if (life && writer_.migration() != nullptr) step_bytes = life->filled_bytes;
    const double extents_in_bucket = 1.0 * tree_.layout.points / tree_.buckets.count() /
                                     tree_.points.states().records_per_extent();
    const double discardable = std::max(0.0, 1 - 1 / extents_in_bucket);
    if (reload_ != nullptr && budget.may_derive_from_input(step_bytes, discardable)) {
      return reload_->derive_tree(job_, tree_, runs_,
                                  [&] { write_all(budget, /*keeps_runs=*/false); });
    }
    if (reload_ == nullptr && budget.may_derive_output(step_bytes)) {
      return derive_points(job_, tree_, runs_, [&] { write_all(budget, /*keeps_runs=*/true); });
    }
    write_all(budget, /*keeps_runs=*/false);
    return nullptr;
  }

 private:
  void write_all(const DiskBudget& budget, bool keeps_runs) const {
    const Schedule schedule = budget.schedule(plan_.groups.count());
    const auto release = [&](Phase& phase, int index) {
      if (keeps_runs) return;
      runs_.discard_read(phase, index, [&](std::uint64_t bucket) {
        return schedule.phase_of(plan_.groups.group_of(bucket));
      });
    };
    writer_.run({.name = "build " + tree_.name,
                 .schedule = schedule,
                 .home = runs_.homes(),
                 .ahead = [&](std::uint64_t group) { prefetch(group); },
                 .gather = [&](std::uint64_t group) { collect(parts_of(group)[0]); },
                 .body = [&](Phase& phase, std::uint64_t group) { build(phase, group); },
                 .release = release});
  }

  /// Estimates the share of migrants from a few points of some buckets, in a small phase.
  bool may_have_many_migrants() const {
    constexpr std::uint64_t kSampledBuckets = 64, kPointsEach = 256;
    const Migration* migration = writer_.migration();
    if (migration == nullptr) return false;
    const std::uint64_t count = std::min(kSampledBuckets, tree_.buckets.count());
    const Results found = job_.phase("sample the migrants of " + tree_.name, [&](Phase& phase) {
      phase.for_each(count, [&](std::uint64_t item) {
        const std::uint64_t bucket = item * tree_.buckets.count() / count;
        std::vector<Point> points(std::min(kPointsEach, tree_.buckets.points_of(bucket).size()));
        runs_.read_part(bucket, {0, points.size()}, std::as_writable_bytes(std::span(points)));
        const Buckets::Cell cell(tree_.buckets, bucket);
        const auto leaves = [&](const Point& point) {
          return migration->destination(cell, point) != bucket;
        };
        phase.sum("points", points.size());
        phase.sum("migrants", std::ranges::count_if(points, leaves));
      });
    });
    return found.integer("migrants") > Migration::kSafeShare * found.integer("points");
  }

  std::uint64_t thread_bytes() const { return plan_.thread_bytes - writer_.thread_bytes(); }

  Range points_of(Range buckets) const {
    return {tree_.buckets.offset(buckets.begin), tree_.buckets.offset(buckets.end)};
  }

  /// The memory for the buckets' points, and to sort the largest of them.
  std::uint64_t bytes_for(Range buckets) const {
    std::uint64_t most = 0;
    for (std::uint64_t bucket = buckets.begin; bucket < buckets.end; ++bucket) {
      most = std::max(most, tree_.buckets.points_of(bucket).size());
    }
    return points_of(buckets).size() * sizeof(Point) + most * LocalTree::kWorkspaceBytes;
  }

  /// The group's buckets, in as few ranges as fit in memory: nearly always one.
  std::vector<Range> parts_of(std::uint64_t group) const {
    const Range all = plan_.groups.buckets_of(group);
    if (all.empty()) return {all};
    std::vector<Range> parts{{all.begin, all.begin + 1}};
    for (std::uint64_t bucket = all.begin + 1; bucket < all.end; ++bucket) {
      if (bytes_for({parts.back().begin, bucket + 1}) > thread_bytes()) {
        parts.push_back({bucket, bucket});
      }
      ++parts.back().end;
    }
    return parts;
  }

  std::uint64_t most_bytes() const {
    const std::uint64_t largest = tree_.buckets.most_points();
    const auto bytes_with = [&](std::uint64_t buckets) {
      return largest * (buckets * sizeof(Point) + LocalTree::kWorkspaceBytes);
    };
    return std::max(bytes_with(1),
                    std::min(bytes_with(plan_.groups.most_buckets()), thread_bytes()));
  }

  /// If the plan `merges_in_cache`, most of the blocks are cached already.
  void prefetch(std::uint64_t group) const {
    runs_.prefetch(parts_of(group)[0], plan_.merges_in_cache ? 1 : Runs::kUsualPrefetchShare);
  }

  void collect(Range buckets) const {
    const Range place = points_of(buckets);
    for (std::uint64_t bucket = buckets.begin; bucket < buckets.end; ++bucket)
      writer_.expect(bucket);
    runs_.read(buckets, std::as_writable_bytes(scratch_.get<Point>(place.size())));
  }

  /// The group's first part must have been collected already.
  void build(Phase& phase, std::uint64_t group) const {
    for (const Range buckets : parts_of(group)) {
      if (buckets.begin != plan_.groups.buckets_of(group).begin) collect(buckets);
      std::span<const Point> points = scratch_.get<Point>(points_of(buckets).size());
      const std::uint64_t workspace_offset = points.size_bytes();
      for (std::uint64_t bucket = buckets.begin; bucket < buckets.end; ++bucket) {
        const std::uint64_t count = tree_.buckets.points_of(bucket).size();
        writer_.write(
            phase, bucket, points.first(count),
            scratch_.get<std::uint64_t>(count * LocalTree::kWorkspaceWords, workspace_offset));
        points = points.subspan(count);
      }
    }
  }

  Job& job_;
  TreeWriter& writer_;
  const Tree& tree_;
  const Runs& runs_;
  const SortPlan& plan_;
  const Reload* const reload_;
  const ThreadScratch scratch_;
};

/// The second level of a two-level sort, which shuffles the runs from partitions into buckets. It
/// takes one phase if the disks have room.
Runs refine_points(Job& job, const LoadedRuns& loaded) {
  const auto route = [&](std::span<const std::byte> records, std::span<std::uint32_t> to) {
    loaded.buckets.route({reinterpret_cast<const Point*>(records.data()), to.size()}, to);
  };
  const auto schedule = [&](std::uint64_t items, std::uint64_t shards) {
    Layout layout = loaded.layout;
    layout.shards = shards;
    const DiskBudget budget(job, layout, {.consumed = {loaded.runs.records()}});
    return budget.has_room_for_both() ? Schedule::even(items, shards, 1) : budget.schedule(items);
  };
  return refine(
      job, loaded.layout, loaded.runs,
      {loaded.name + ".refined", *loaded.plan.partitions, route, schedule, loaded.plan.groups});
}

/// The rank that will build each bucket. If the runs were delivered, that is their reader.
/// Otherwise it is a rank on the machine that is assigned the bucket's shard.
TreeWriter::HomeOf first_homes(const Job& job, const LoadedRuns& loaded) {
  return [&job, readers = loaded.runs.homes(), groups = loaded.plan.groups](std::uint64_t bucket) {
    const std::uint64_t group = groups.group_of(bucket);
    return readers ? readers(group) : static_cast<int>(group * job.size() / groups.count());
  };
}

}  // namespace

Tree build_tree(Job& job, LoadedPoints points, const TreeShape& shape,
                std::optional<double> next_dt, std::optional<ShortLife> life) {
  LoadedRuns loaded = *points.contents;
  if (loaded.plan.partitions) {
    loaded.runs = refine_points(job, loaded);
    loaded.reload = nullptr;
  }
  loaded.runs.index(job, loaded.layout.thread_bytes);
  loaded.buckets = loaded.buckets.with_sizes(job, loaded.runs.measurer());
  // If the runs' directory disagreed with the load, points would be lost silently.
  EA_CHECK(loaded.buckets.total_points() == loaded.layout.points);
  if (loaded.buckets.most_points() > loaded.layout.max_bucket_points) {
    loaded.drop();
    throw UsageError(fmt::format("{} points of '{}' can't be told apart: are their ids unique?",
                                 loaded.buckets.most_points(), loaded.name));
  }
  TreeWriter writer(job,
                    {loaded.name, loaded.layout, loaded.space, shape, std::move(loaded.buckets)},
                    loaded.name + ".tree0", next_dt, first_homes(job, loaded));
  auto derived = GroupBuilder(job, writer, loaded).run(life);
  if (derived && loaded.reload) loaded.runs.records().drop();
  writer.tree().nodes.put_top(job, writer.tree().buckets, shape.summarizer);
  if (!derived) job.phase("drop the runs of " + loaded.name, [&](Phase&) { loaded.runs.drop(); });
  Tree tree = writer.tree();
  tree.derived = std::move(derived);
  return tree;
}

}  // namespace epocharray::trees
