// The machinery behind `sweep`, for passes that have more to do for each item than to visit its
// batches.
#pragma once

#include "trees/sweep.h"

namespace epocharray::trees {

/// A pass whose items are ranges of a tree's points, which its threads go through batch by batch.
class BatchPass {
 public:
  /// The points of an item. Called inside phases, from many threads.
  using Cut = std::function<Range(std::uint64_t item)>;
  /// Does an item's work, and calls `for_each_batch` once as a part of it.
  using ItemBody = std::function<void(Phase& phase, std::uint64_t item)>;

  /// How much of the cache a pass's working memory leaves for blocks. With little, a machine's
  /// workers take turns at its items, so that they can copy halos from each other's caches, and
  /// they read less far ahead (journal/step-reads.md).
  enum class CacheLeft { most, little };

  /// `tree` must outlive this object.
  BatchPass(Job& job, const Tree& tree, Cut cut, CacheLeft cache_left = CacheLeft::most,
            std::uint64_t batch_points = Batch::kMaxPoints);

  /// The Pass to give to run_pass. It refers to this object.
  Pass pass(std::string name, Schedule schedule, ItemBody body);
  /// Called from many threads.
  void for_each_batch(Phase& phase, std::uint64_t item, const BatchBody& body);
  /// Called within an item. The item that the calling thread expects to run next.
  std::optional<std::uint64_t> next_item() const { return expected_[Phase::thread_index()]; }

 private:
  int home_of(std::uint64_t item, const Schedule& schedule) const;
  void run_batches(Phase& phase, std::uint64_t item, const BatchBody& body);

  const Job& job_;
  const Tree& tree_;
  Cut cut_;
  CacheLeft cache_left_;
  std::uint64_t batch_points_;
  std::vector<std::optional<std::uint64_t>> expected_;  // For each thread.
};

}  // namespace epocharray::trees
