#include "trees/sort_plan.h"

#include "trees/local_tree.h"
#include "trees/runs.h"

namespace epocharray::trees {
namespace {

/// Runs grow until a bucket's pieces have this many blocks, and then groups until theirs have that.
constexpr std::uint64_t kAmplePieceBlocks = 4;
constexpr double kFairPieceBlocks = 2;
/// A group that turns out larger than this over the mean may have to be collected in two helpings.
constexpr double kGroupHeadroom = 1.1;
/// The build's phases can't be cut finer than its groups.
constexpr std::uint64_t kLeastGroupsPerThread = 3;

/// Other passes take half of the cache. A first sort reads nothing twice, so it can have nearly
/// all: the rest is for the blocks on their way in and out.
std::uint64_t memory_for_thread(const Layout& layout, std::uint64_t block_points) {
  constexpr std::uint64_t kLeastBlocksLeft = 32;
  const std::uint64_t all = 2 * layout.thread_bytes;
  const std::uint64_t left = std::max(all / 8, kLeastBlocksLeft * block_points * sizeof(Point));
  return all - std::min(left, layout.thread_bytes);
}

}  // namespace

SortPlan::SortPlan(const Layout& layout, std::uint64_t block_points)
    : layout_(layout),
      block_points_(block_points),
      thread_bytes_(memory_for_thread(layout, block_points)),
      groups_(layout.buckets) {
  most_run_points_ =
      std::min<std::uint64_t>(thread_bytes_ / (sizeof(Point) + Runs::kWorkspaceBytes),
                              kAmplePieceBlocks * block_points * layout.buckets);
  if (layout.buckets % layout.lanes != 0 || layout.coarse_buckets > 1) return;

  const double wanted = kFairPieceBlocks * block_points * layout.buckets / most_run_points_;
  const double bucket_points = kGroupHeadroom * (layout.points + 1) / layout.buckets;
  const double fitting =
      (thread_bytes_ / bucket_points - 8 * LocalTree::kWorkspaceWords) / sizeof(Point);
  const auto group_buckets =
      static_cast<std::uint64_t>(std::max(1.0, std::min(wanted + 0.5, fitting)));
  const std::uint64_t lane_buckets = layout.buckets / layout.lanes;
  groups_ = layout.lanes *
            std::max(Layout::ceil_div(lane_buckets, group_buckets),
                     std::min(lane_buckets, kLeastGroupsPerThread * layout.threads_per_lane));
}

std::uint64_t SortPlan::run_points(int phases) const {
  return even_run_records(layout_.points, layout_.threads() * phases, most_run_points_,
                          block_points_);
}

Range SortPlan::buckets_of(std::uint64_t group) const {
  return {Layout::ceil_div(group * layout_.buckets, groups_),
          Layout::ceil_div((group + 1) * layout_.buckets, groups_)};
}

std::uint64_t SortPlan::group_of(std::uint64_t bucket) const {
  return bucket * groups_ / layout_.buckets;
}

std::vector<std::uint32_t> SortPlan::order() const {
  const std::uint64_t turns = Layout::ceil_div(groups_, layout_.lanes);
  std::vector<std::uint32_t> order;
  for (std::uint64_t turn = 0; turn < turns; ++turn) {
    for (std::uint64_t group = turn; group < groups_; group += turns) {
      const Range buckets = buckets_of(group);
      for (std::uint64_t bucket = buckets.begin; bucket < buckets.end; ++bucket) {
        order.push_back(bucket);
      }
    }
  }
  return order;
}

}  // namespace epocharray::trees
