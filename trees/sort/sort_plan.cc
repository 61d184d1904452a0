#include "trees/sort/sort_plan.h"

#include "dataflow/passes/arrays.h"
#include "dataflow/shuffle/partitions.h"
#include "trees/memory/local_tree.h"

namespace epocharray::trees {
namespace {

/// Runs are no longer than it takes for a bucket's pieces to have this many blocks.
constexpr std::uint64_t kAmplePieceBlocks = 4;
/// If the longest runs leave the pieces smaller, groups grow until a group's pieces have this many
/// blocks.
constexpr double kFairPieceBlocks = 4;
/// A group that turns out larger than this many times the mean may have to be collected in two
/// parts.
constexpr double kGroupHeadroom = 1.1;
/// The build's phases can't be cut finer than its groups.
constexpr std::uint64_t kLeastGroupsPerThread = 3;

/// With smaller pieces, reading each block for several of them costs more than a second level.
constexpr double kLeastPieceBlocks = 0.2;
/// Among more workers than this, each small piece also has a connection of its own, and every
/// reader waits for the slowest machine. So a second level pays off at larger pieces already.
constexpr std::uint64_t kManyWorkers = 256;
constexpr double kLeastPieceBlocksAmongMany = 0.8;

/// Runs are delivered only if each shard's part has at least this many blocks, since a part starts
/// a new extent and ends with half a block of padding on average.
constexpr double kLeastDeliveredBlocks = 6;

/// Short runs let a writer fill one run while the previous one is being sent, and let fast machines
/// take work from slow ones. They stop shrinking where their padding or their number would begin to
/// cost.
constexpr std::uint64_t kAmpleRunsPerThread = 16;
constexpr std::uint64_t kFairDeliveredBlocks = 12;
/// Each part of a delivered run takes an extent at least, and every worker has a map of them all.
/// Runs are shortened only up to the first number of parts. They are delivered up to the second, or
/// while a worker has the third in bytes of memory for each part.
constexpr std::uint64_t kMostMergedParts = 1 << 21;
constexpr std::uint64_t kFewDeliveredParts = 1 << 19;
constexpr std::uint64_t kWorkerBytesPerPart = 768;
/// Each run's row of the directory has a piece for every bucket. With longer rows than this, its
/// index takes level after level, and a reader makes more requests for that than for its points. In
/// two levels, each partition has a few short rows of its own.
constexpr std::uint64_t kMostBucketsInOneLevel = 1 << 16;
/// The blocks that a merge keeps cached, one of each run, take at most a quarter of a worker's
/// memory.
constexpr std::uint64_t kMemoryOverOpenBlocks = 4;

/// Other passes take half of the cache as working memory. A first sort reads nothing twice, so it
/// can take nearly all of it. The rest is for the blocks on their way in and out.
std::uint64_t memory_for_thread(const Layout& layout, std::uint64_t block_points) {
  constexpr std::uint64_t kLeastBlocksLeft = 32;
  const std::uint64_t all = 2 * layout.thread_bytes;
  const std::uint64_t left = std::max(all / 8, kLeastBlocksLeft * block_points * sizeof(Point));
  return all - std::min(left, layout.thread_bytes);
}

/// Some groups are empty, if the shards can't have equally many buckets.
Grouping single_buckets(const Layout& layout) {
  if (layout.buckets < layout.shards) return {layout.buckets, layout.buckets, 1};
  return {layout.buckets, layout.shards, ceil_div(layout.buckets, layout.shards)};
}

/// `piece_blocks` is the size of a single bucket's piece of one run.
Grouping choose_groups(const Layout& layout, std::uint64_t thread_bytes, double piece_blocks) {
  const double bucket_points = kGroupHeadroom * (layout.points + 1) / layout.buckets;
  const double fitting =
      (thread_bytes / bucket_points - LocalTree::kWorkspaceBytes) / sizeof(Point);
  const auto group_buckets = static_cast<std::uint64_t>(
      std::max(1.0, std::min(kFairPieceBlocks / piece_blocks + 0.5, fitting)));
  Grouping groups = single_buckets(layout);
  const std::uint64_t workers_per_shard = ceil_div(layout.workers, layout.shards);
  const std::uint64_t wanted =
      ceil_div(groups.waves, group_buckets * workers_per_shard) * workers_per_shard;
  groups.waves =
      std::min(groups.waves, std::max(wanted, kLeastGroupsPerThread * layout.threads_per_shard));
  return groups;
}

std::uint64_t most_delivered_parts(const Layout& layout) {
  const std::uint64_t worker_bytes = 2 * layout.thread_bytes * layout.threads() / layout.workers;
  return std::max(kFewDeliveredParts, worker_bytes / kWorkerBytesPerPart);
}

/// The shortest runs that a shard of one worker can merge through its cache.
std::uint64_t merged_run_points(const Layout& layout, std::uint64_t thread_bytes,
                                std::uint64_t block_points) {
  const std::uint64_t open_blocks = thread_bytes * layout.threads_per_shard /
                                    (kMemoryOverOpenBlocks * block_points * sizeof(Point));
  const std::uint64_t runs =
      std::min({open_blocks, kAmpleRunsPerThread * layout.threads(),
                std::min(kMostMergedParts, most_delivered_parts(layout)) / layout.shards});
  return std::max(ceil_div(layout.points, std::max<std::uint64_t>(1, runs)),
                  kFairDeliveredBlocks * block_points * layout.shards);
}

}  // namespace

SortPlan::SortPlan(const Layout& layout, std::uint64_t block_points)
    : thread_bytes(memory_for_thread(layout, block_points)),
      most_run_points(std::min(RunBuffer::records_in(thread_bytes, sizeof(Point)),
                               kAmplePieceBlocks * block_points * layout.buckets)),
      may_derive(layout.points / (kExtentBlocks * block_points) <= most_delivered_parts(layout)) {
  const double run_points = std::min(most_run_points, layout.points / layout.threads() + 1);
  const double run_blocks = run_points / block_points;
  groups = choose_groups(layout, thread_bytes, run_blocks / layout.buckets);

  const auto can_deliver = [&](const Grouping& to) {
    return to.shards > 1 && run_blocks / to.shards >= kLeastDeliveredBlocks &&
           layout.points / run_points * to.shards <= most_delivered_parts(layout);
  };
  is_delivered = can_deliver(groups);
  const std::uint64_t merged = merged_run_points(layout, thread_bytes, block_points);
  const bool has_long_rows = layout.buckets > kMostBucketsInOneLevel;
  merges_in_cache = is_delivered && !has_long_rows && layout.workers == layout.shards &&
                    merged <= most_run_points;
  if (merges_in_cache) {
    most_run_points = merged;
    groups = single_buckets(layout);
    return;
  }
  const bool has_many_workers = layout.workers > kManyWorkers && !is_delivered;
  const double least = has_many_workers ? kLeastPieceBlocksAmongMany : kLeastPieceBlocks;
  const Grouping first_level =
      layout.partitions > 1 ? Grouping{layout.buckets, layout.partitions / layout.partition_waves,
                                       layout.partition_waves}
                            : choose_partitions(layout, layout.buckets);
  if (has_long_rows ||
      (run_blocks / groups.count() < least && 2 * first_level.count() < groups.count())) {
    groups = single_buckets(layout);
    partitions = first_level;
    is_delivered = can_deliver(first_level);
  }
}

}  // namespace epocharray::trees
