#include "trees/sort/sort_plan.h"

#include <gtest/gtest.h>

#include "dataflow/passes/schedule.h"
#include "trees/memory/planes.h"
#include "trees/sort/plan_layout.h"

namespace epocharray::trees {
namespace {

constexpr std::uint64_t kBlockPoints = 1024;

/// The main job on machines of ten workers with 128 MB each.
Layout small_workers(std::uint64_t machines) {
  return {.points = machines * 36'000'000,
          .shards = machines * 10,
          .machines = machines,
          .thread_bytes = 54'500'000,
          .buckets = machines * 140};
}

TEST(SortPlan, GroupsGrowWithTheJobUntilItTakesTwoLevels) {
  EXPECT_EQ(SortPlan(small_workers(2), kBlockPoints).groups.most_buckets(), 1);
  const SortPlan middle(small_workers(32), kBlockPoints);
  EXPECT_GT(middle.groups.most_buckets(), 3);
  EXPECT_FALSE(middle.partitions);

  const SortPlan large(small_workers(100), kBlockPoints);
  ASSERT_TRUE(large.partitions);
  EXPECT_EQ(large.partitions->shards, 100);
  EXPECT_EQ(large.groups.most_buckets(), 1);
}

TEST(SortPlan, WorkersThatActAsOneGetTheirRunsDeliveredAndNeedNoSecondLevel) {
  Layout layout = small_workers(100);
  layout.shards = 100;
  layout.threads_per_shard = 10;
  const SortPlan plan(layout, kBlockPoints);
  EXPECT_TRUE(plan.is_delivered);
  EXPECT_FALSE(plan.partitions);
}

TEST(SortPlan, LargeWorkersAndTinyInputsTakeOneLevel) {
  const Layout large{.points = 45'000'000'000,
                     .shards = 400,
                     .machines = 400,
                     .threads_per_shard = 2,
                     .thread_bytes = 960'000'000,
                     .buckets = 21'600};
  EXPECT_FALSE(SortPlan(large, kBlockPoints).partitions);
  Layout tiny = small_workers(100);
  tiny.points = 1000;
  tiny.buckets = 1;
  EXPECT_FALSE(SortPlan(tiny, kBlockPoints).partitions);
}

/// A worker can lend about 85% of its cache, and a pass takes half of that.
ClusterSize cluster_of(std::uint64_t machines, std::uint64_t workers_each, std::uint64_t threads,
                       std::uint64_t cache_bytes) {
  const std::uint64_t workers = machines * workers_each, lent = cache_bytes * 85 / 200;
  return {workers, machines, workers * threads, lent, lent / threads, kBlockPoints * sizeof(Point)};
}

TEST(SortPlan, ALargeWorkerMergesShortRunsIfItsCacheHoldsABlockOfEach) {
  const auto plan_for = [](const ClusterSize& cluster, std::uint64_t points) {
    return SortPlan(layout_for(cluster, points), kBlockPoints);
  };
  const SortPlan hundred = plan_for(cluster_of(100, 1, 2, 1'280'000'000), 3'600'000'000);
  EXPECT_TRUE(hundred.merges_in_cache);
  EXPECT_EQ(hundred.groups.most_buckets(), 1);
  EXPECT_GE(3'600'000'000 / hundred.most_run_points, 200 * 12);

  const SortPlan full = plan_for(cluster_of(400, 1, 2, 4'000'000'000), 45'000'000'000);
  EXPECT_TRUE(full.merges_in_cache && full.may_derive);
  EXPECT_LE(45'000'000'000 / full.most_run_points * 400, 1 << 21);

  const SortPlan cramped = plan_for(cluster_of(16, 1, 1, 128'000'000), 1'000'000'000);
  EXPECT_TRUE(cramped.is_delivered);
  EXPECT_FALSE(cramped.merges_in_cache);
}

TEST(Layout, TheLargestJobsFitInSmallCachesAndWithManyThreads) {
  constexpr std::uint64_t kPoints = 45'000'000'000, kLarge = 4'000'000'000;
  const std::pair<ClusterSize, std::uint64_t> jobs[] = {
      {cluster_of(400, 10, 1, 128'000'000), kPoints},
      {cluster_of(1, 16, 1, 128'000'000), kPoints},
      {cluster_of(400, 1, 32, kLarge), kPoints},
      {cluster_of(2, 1, 64, kLarge), 10 * kPoints},
      {cluster_of(400, 1, 64, kLarge), 10 * kPoints},
      {cluster_of(4000, 1, 64, kLarge), 10 * kPoints}};
  for (const auto& [cluster, points] : jobs) {
    const Layout layout = layout_for(cluster, points);
    EXPECT_LE(2.5 * points / layout.buckets, layout.max_bucket_points);
    EXPECT_EQ(layout.buckets % layout.partitions, 0);
    EXPECT_LE(layout.buckets / layout.partitions * sizeof(Plane), cluster.block_bytes);
    EXPECT_LE(layout.partitions * sizeof(Plane), 1 << 20);  // They are a reduction.
    EXPECT_LE(points / layout.partition_sample_stride * sizeof(SamplePoint), cluster.worker_bytes);
    EXPECT_LE(1.5 * points / layout.sample_stride / layout.partitions * sizeof(SamplePoint),
              layout.thread_bytes);
    const SortPlan plan(layout, kBlockPoints);
    ASSERT_TRUE(plan.partitions);
    EXPECT_EQ(plan.partitions->count(), layout.partitions);
  }
  EXPECT_THROW(layout_for(cluster_of(1, 1, 1, 1 << 20), kPoints), UsageError);
}

TEST(SortPlan, TheDirectoryAndTheMapStaySmallAtTenTimesTheSize) {
  ClusterSize crowded = cluster_of(400, 64, 1, 2'000'000'000);
  crowded.machines_act_as_one = true;
  for (const auto& [cluster, points] :
       {std::pair(cluster_of(4000, 1, 2, 4'000'000'000), 450'000'000'000),
        std::pair(crowded, 1'440'000'000'000)}) {
    const Layout layout = layout_for(cluster, points);
    EXPECT_EQ(layout.partitions, cluster.machines * layout.partition_waves);
    const SortPlan plan(layout, kBlockPoints);
    ASSERT_TRUE(plan.partitions);
    EXPECT_FALSE(plan.is_delivered || plan.may_derive);
    const std::uint64_t pieces = points / plan.most_run_points * layout.partitions;
    EXPECT_GT(points / pieces, kBlockPoints);
  }
}

TEST(Layout, AMachineHasWholePartitionsAndItsShardsEquallyManyBuckets) {
  const Layout layout = layout_for(cluster_of(100, 10, 1, 128'000'000), 3'600'000'000);
  EXPECT_EQ(layout.partitions, 100 * layout.partition_waves);
  EXPECT_EQ(layout.buckets % layout.shards, 0);
}

TEST(Layout, MachinesThatActAsOneHaveAShardEachAndTheSameBuckets) {
  ClusterSize cluster = cluster_of(100, 10, 1, 128'000'000);
  const Layout apart = layout_for(cluster, 3'600'000'000);
  cluster.machines_act_as_one = true;
  const Layout layout = layout_for(cluster, 3'600'000'000);
  EXPECT_EQ(layout.shards, 100);
  EXPECT_EQ(layout.threads(), apart.threads());
  EXPECT_EQ(layout.buckets, apart.buckets);
  EXPECT_TRUE(SortPlan(apart, kBlockPoints).partitions);
  EXPECT_TRUE(SortPlan(layout, kBlockPoints).is_delivered);
}

TEST(Schedule, GivesTheWorkersOfEachShardEquallyManyTurns) {
  const auto workers_of = [](std::uint64_t items, std::uint64_t turn_items) {
    const Schedule schedule = Schedule::even(items, 2, 1);
    std::string workers;
    for (std::uint64_t item = 0; item < items; ++item)
      workers += std::to_string(schedule.worker_of(item, 3, turn_items));
    return workers;
  };
  EXPECT_EQ(workers_of(24, 2), "001122001122001122001122");
  EXPECT_EQ(workers_of(18, 2), "000111222000111222");
  EXPECT_EQ(workers_of(24, UINT64_MAX), "000011112222000011112222");
  EXPECT_EQ(workers_of(4, 2), "0101");
}

TEST(Grouping, HasEveryBucketInOneGroupAlsoIfThereAreMoreGroups) {
  for (const Grouping groups : {Grouping{100, 7, 3}, Grouping{5, 4, 3}, Grouping{12, 4, 3}}) {
    for (std::uint64_t bucket = 0; bucket < groups.buckets; ++bucket) {
      const Range range = groups.buckets_of(groups.group_of(bucket));
      EXPECT_TRUE(range.begin <= bucket && bucket < range.end);
      EXPECT_LE(range.size(), groups.most_buckets());
    }
  }
}

}  // namespace
}  // namespace epocharray::trees
