#include "trees/sort/sort_plan.h"

#include <gtest/gtest.h>

#include <numeric>

namespace epocharray::trees {
namespace {

constexpr std::uint64_t kBlockPoints = 1024;

/// The main job on machines of ten workers with 128 MB each.
Layout small_workers(std::uint64_t machines) {
  return {.points = machines * 36'000'000,
          .lanes = machines * 10,
          .machines = machines,
          .thread_bytes = 54'500'000,
          .buckets = machines * 140};
}

TEST(SortPlan, GroupsGrowWithTheJobUntilItTakesTwoLevels) {
  EXPECT_EQ(SortPlan(small_workers(2), kBlockPoints).groups.most_buckets(), 1);
  const SortPlan middle(small_workers(32), kBlockPoints);
  EXPECT_GT(middle.groups.most_buckets(), 3);
  EXPECT_FALSE(middle.districts);

  const SortPlan large(small_workers(100), kBlockPoints);
  ASSERT_TRUE(large.districts);
  EXPECT_EQ(large.districts->lanes, 100);
  EXPECT_EQ(large.groups.most_buckets(), 1);
}

TEST(SortPlan, LargeWorkersAndTinyInputsTakeOneLevel) {
  const Layout large{.points = 45'000'000'000,
                     .lanes = 400,
                     .machines = 400,
                     .threads_per_lane = 2,
                     .thread_bytes = 960'000'000,
                     .buckets = 21'600};
  EXPECT_FALSE(SortPlan(large, kBlockPoints).districts);
  Layout tiny = small_workers(100);
  tiny.points = 1000;
  tiny.buckets = 1;
  EXPECT_FALSE(SortPlan(tiny, kBlockPoints).districts);
}

TEST(Grouping, HasEveryBucketInOneGroupAlsoIfThereAreMoreGroups) {
  for (const Grouping groups : {Grouping{100, 7, 3}, Grouping{5, 4, 3}, Grouping{12, 4, 3}}) {
    std::vector<std::uint32_t> order = groups.buckets_by_turn(), all(groups.buckets);
    const auto turn_of = [&](std::uint64_t bucket) {
      return groups.group_of(bucket) % groups.turns;
    };
    EXPECT_TRUE(std::ranges::is_sorted(order, {}, turn_of));
    std::ranges::sort(order);
    std::iota(all.begin(), all.end(), 0u);
    EXPECT_EQ(order, all);
    for (const std::uint64_t bucket : all) {
      const Range range = groups.buckets_of(groups.group_of(bucket));
      EXPECT_TRUE(range.begin <= bucket && bucket < range.end);
      EXPECT_LE(range.size(), groups.most_buckets());
    }
  }
}

}  // namespace
}  // namespace epocharray::trees
