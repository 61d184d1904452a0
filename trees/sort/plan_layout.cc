#include "trees/sort/plan_layout.h"

#include <fmt/format.h>

#include <bit>
#include <numeric>

#include "dataflow/shuffle/partitions.h"
#include "trees/memory/local_tree.h"
#include "trees/memory/planes.h"

namespace epocharray::trees {
namespace {

constexpr std::uint64_t kSortBytesPerPoint = sizeof(Point) + LocalTree::kWorkspaceBytes;
/// Enough buckets and items that every phase of a pass has some for every thread.
constexpr std::uint64_t kBucketsPerThread = 12;
constexpr std::uint64_t kItemsPerThread = 16;
constexpr std::uint64_t kMinBucketPoints = 1 << 14;
/// Buckets may be smaller than kMinBucketPoints, down to this, if some threads would otherwise have
/// none.
constexpr std::uint64_t kTinyBucketPoints = 1 << 11;
/// A bucket's nodes are built outside the cache, within a thread's allowance.
constexpr std::uint64_t kMaxBucketPoints = 1 << 21;
constexpr std::uint64_t kMinItemPoints = 1 << 10;
/// With this many samples, a bucket gets more than 2.5 times its share of the points less than once
/// in 10^9 times.
constexpr std::uint64_t kSamplesPerBucket = 128;
constexpr std::uint64_t kLeastSamplesPerPartition = 256;
constexpr std::uint64_t kMostSamplesPerPartition = 1024;
constexpr double kBucketHeadroom = 2.5;
/// It is just as rare that a partition gets more than this many times its share.
constexpr double kPartitionHeadroom = 1.5;
/// This bounds the serial work: one thread cuts no more planes than this from one sample.
constexpr std::uint64_t kMostBucketsPerPartition = 2048;
/// Every worker has the planes between the partitions, which come in a reduction of at most 4 MiB.
/// This allows three partitions for each of 20,000 machines.
constexpr std::uint64_t kMostPartitions = (2 << 20) / sizeof(Plane);
/// A sample for the partitions is larger than this only if they would get too few points each.
constexpr std::uint64_t kAmplePartitionSamples = 1 << 21;
/// To give every worker equally many buckets, their number may grow by up to an eighth.
constexpr std::uint64_t kBucketsOverRounding = 8;

std::uint64_t count_buckets(const Layout& layout, std::uint64_t threads) {
  const auto fitting = static_cast<std::uint64_t>(layout.max_bucket_points / kBucketHeadroom);
  const std::uint64_t least =
      layout.points <= kMinBucketPoints
          ? kMinBucketPoints
          : std::clamp(ceil_div(layout.points, threads), kTinyBucketPoints, kMinBucketPoints);
  const std::uint64_t balanced = std::max(layout.points / (threads * kBucketsPerThread), least);
  const std::uint64_t buckets = ceil_div(
      layout.points, std::max<std::uint64_t>(1, std::min({fitting, balanced, kMaxBucketPoints})));
  if (buckets <= layout.workers) return std::max<std::uint64_t>(buckets, 1);
  return ceil_div(buckets, layout.workers) * layout.workers;
}

/// How many planes can be cut from a sample that takes at most `bytes`.
std::uint64_t planes_from(double bytes, std::uint64_t samples_per_plane) {
  return static_cast<std::uint64_t>(bytes) / (sizeof(SamplePoint) * samples_per_plane);
}

[[noreturn]] void refuse(const Layout& layout) {
  throw UsageError(fmt::format(
      "{} points can't be sorted with {} bytes for each thread: give the workers a larger --cache, "
      "fewer --threads, or a new store a larger --block-size",
      layout.points, layout.thread_bytes));
}

/// Leaves space as one partition if one thread can cut all of its planes, and they fit in a block.
/// Otherwise this rounds the number of buckets up, so that all partitions have equally many.
void divide_into_partitions(Layout& layout, const ClusterSize& cluster) {
  const std::uint64_t in_a_block =
      std::min(kMostBucketsPerPartition, cluster.block_bytes / sizeof(Plane));
  if (layout.buckets <= std::min(in_a_block, planes_from(cluster.worker_bytes, kSamplesPerBucket)))
    return;
  const std::uint64_t most_buckets = std::min(
      in_a_block, planes_from(layout.thread_bytes / kPartitionHeadroom, kSamplesPerBucket));
  const std::uint64_t most_partitions =
      std::min(kMostPartitions, planes_from(cluster.worker_bytes, kLeastSamplesPerPartition));
  if (layout.buckets > most_buckets * most_partitions) refuse(layout);

  Grouping partitions = choose_partitions(layout, layout.buckets);
  partitions.waves =
      std::max(partitions.waves, ceil_div(layout.buckets, partitions.shards * most_buckets));
  if (partitions.count() > most_partitions) partitions = {layout.buckets, 1, most_partitions};
  layout.partitions = partitions.count();
  layout.partition_waves = partitions.waves;

  const std::uint64_t each = ceil_div(layout.buckets, layout.partitions);
  const std::uint64_t multiple = layout.workers / std::gcd(layout.workers, layout.partitions);
  const std::uint64_t rounded = ceil_div(each, multiple) * multiple;
  const bool may_round = rounded <= std::min(most_buckets, each + each / kBucketsOverRounding);
  layout.buckets = layout.partitions * (may_round ? rounded : each);
}

std::uint64_t stride_for(const Layout& layout, std::uint64_t samples) {
  return std::max<std::uint64_t>(1, ceil_div(layout.points, samples));
}

}  // namespace

Layout layout_for(const ClusterSize& cluster, std::uint64_t points) {
  Layout layout = basic_layout(cluster, points);
  layout.max_bucket_points = layout.thread_bytes / kSortBytesPerPoint;
  layout.buckets = count_buckets(layout, cluster.threads);
  divide_into_partitions(layout, cluster);
  layout.item_points = std::bit_floor(
      std::max(std::min(points / (cluster.threads * kItemsPerThread), points / layout.buckets),
               kMinItemPoints));
  layout.sample_stride = stride_for(layout, layout.buckets * kSamplesPerBucket);
  layout.partition_sample_stride = stride_for(
      layout,
      std::min({layout.partitions * kMostSamplesPerPartition,
                std::max(kAmplePartitionSamples, layout.partitions * kLeastSamplesPerPartition),
                cluster.worker_bytes / sizeof(SamplePoint)}));
  return layout;
}

Layout plan_layout(Job& job, const std::string& name, std::uint64_t points) {
  return layout_for(measure_cluster(job, name), points);
}

}  // namespace epocharray::trees
