#include "trees/sort/plan_layout.h"

#include <fmt/format.h>

#include <bit>

#include "trees/memory/local_tree.h"
#include "trees/memory/planes.h"

namespace epocharray::trees {
namespace {

constexpr std::uint64_t kSortBytesPerPoint = sizeof(Point) + LocalTree::kWorkspaceBytes;
constexpr std::uint64_t kMaxThreadBytes = std::uint64_t{1} << 30;
/// Enough buckets and items that every phase of a pass has some for every thread.
constexpr std::uint64_t kBucketsPerThread = 12;
constexpr std::uint64_t kItemsPerThread = 16;
constexpr std::uint64_t kMinBucketPoints = 1 << 14;
/// A bucket's nodes are built outside the cache, within a thread's allowance.
constexpr std::uint64_t kMaxBucketPoints = 1 << 21;
constexpr std::uint64_t kMinItemPoints = 1 << 10;
/// With 32 samples a bucket, fewer than one in 10^9 gets 2.5 times its share of the points.
constexpr std::uint64_t kMinSamplesPerBucket = 32;
constexpr std::uint64_t kMaxSamplesPerBucket = 128;
constexpr double kBucketHeadroom = 2.5;

std::uint64_t count_buckets(const Layout& layout, std::uint64_t threads) {
  const auto fitting = static_cast<std::uint64_t>(layout.max_bucket_points / kBucketHeadroom);
  const std::uint64_t balanced =
      std::max(layout.points / (threads * kBucketsPerThread), kMinBucketPoints);
  const std::uint64_t buckets = ceil_div(
      layout.points, std::max<std::uint64_t>(1, std::min({fitting, balanced, kMaxBucketPoints})));
  if (buckets <= layout.lanes) return std::max<std::uint64_t>(buckets, 1);
  return ceil_div(buckets, layout.lanes) * layout.lanes;
}

std::uint64_t choose_sample_stride(const Layout& layout) {
  // One thread sorts the sample.
  const std::uint64_t per_bucket =
      std::min(layout.thread_bytes / (sizeof(SamplePoint) * layout.buckets), kMaxSamplesPerBucket);
  if (per_bucket < kMinSamplesPerBucket) {
    throw UsageError(fmt::format(
        "{} points can't be sorted with {} bytes for each thread: give the workers a larger "
        "--cache or fewer --threads",
        layout.points, layout.thread_bytes));
  }
  return std::max<std::uint64_t>(1, ceil_div(layout.points, layout.buckets * per_bucket));
}

}  // namespace

Layout plan_layout(Job& job, const std::string& name, std::uint64_t points) {
  const Results cluster = job.phase("plan " + name, [&](Phase& phase) {
    phase.sum("workers", 1);
    phase.max("machines", job.machines());
    phase.sum("threads", job.threads());
    phase.min("thread_bytes", job.pinnable_bytes() / 2 / job.threads());
  });
  const std::uint64_t threads = cluster.integer("threads");

  Layout layout{.points = points};
  layout.lanes = cluster.integer("workers");
  layout.machines = cluster.integer("machines");
  layout.threads_per_lane = ceil_div(threads, layout.lanes);
  layout.thread_bytes = std::min<std::uint64_t>(cluster.integer("thread_bytes"), kMaxThreadBytes);
  layout.max_bucket_points = layout.thread_bytes / kSortBytesPerPoint;
  layout.buckets = count_buckets(layout, threads);
  layout.item_points = std::bit_floor(std::max(
      std::min(points / (threads * kItemsPerThread), points / layout.buckets), kMinItemPoints));
  layout.sample_stride = choose_sample_stride(layout);
  return layout;
}

}  // namespace epocharray::trees
