// The logs of steps in the store, and making a bucket's points again from them.
//
// A bucket after a step depends only on its earlier self, its arrivals and its log. So it can be
// replayed alone and in memory, from the base on, with no gravity.
#pragma once

#include "trees/memory/local_tree.h"
#include "trees/stored/derived_points.h"

namespace epocharray::trees {

/// A replay holds a bucket twice, and sorts it.
inline constexpr std::uint64_t kReplayBytesPerPoint =
    2 * sizeof(Point) + LocalTree::kWorkspaceBytes;

/// Collective. Makes the array for the logs of a step.
LoggedStep begin_logged_step(Job& job, Tree from, const Buckets& to);
/// After this call, the item's writes are saved all together.
void put_log(const LoggedStep& step, std::uint64_t bucket, std::span<const std::uint64_t> log);

/// The most points that any bucket has at any time of the history.
std::uint64_t most_points_in(const History& history);

/// For one thread, in a phase. The history must outlive it.
class BucketReplay {
 public:
  BucketReplay(const History& history, std::uint64_t bucket);

  /// Starts to fetch what `run` will read.
  void prefetch() const;
  std::uint64_t memory_bytes() const { return most_points_ * kReplayBytesPerPoint; }

  struct Result {
    std::span<const Point> points;  ///< In the order in which the last step gave them to its sort.
    std::span<std::uint64_t> workspace;  ///< For that sort.
  };
  /// The last step must have logged the bucket. The result lies in `memory`.
  Result run(std::span<std::byte> memory) const;

 private:
  void collect(const LoggedStep& step, double migration_dt, std::span<const Point> sorted,
               std::span<Point> into) const;

  const History& history_;
  std::uint64_t bucket_;
  std::uint64_t most_points_ = 0;
};

/// Collective. Makes the points of `tree`, which the history's last step leads to, derived arrays.
/// Then it calls `take_step`, whose items must each put their log before they write any point.
std::shared_ptr<const DerivedPoints> derive_from(Job& job, const History& history, const Tree& tree,
                                                 const std::function<void()>& take_step);

}  // namespace epocharray::trees
