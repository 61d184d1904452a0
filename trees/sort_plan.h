// How large the runs of a sort are, and how many buckets are collected from them at once.
#pragma once

#include <vector>

#include "trees/layout.h"

namespace epocharray::trees {

/// Every run has a piece for every bucket, so with more workers the pieces shrink, and each costs a
/// request and the read of a block. Longer runs make them larger again, and so does collecting a
/// *group* of consecutive buckets, whose pieces lie side by side. Both take memory, and leave less
/// to steal and to overlap, so they grow only as far as the pieces need it.
class SortPlan {
 public:
  SortPlan(const Layout& layout, std::uint64_t block_points);

  /// What each thread may take for a run or a group.
  std::uint64_t thread_bytes() const { return thread_bytes_; }
  std::uint64_t most_run_points() const { return most_run_points_; }
  /// Whole blocks, and so many that every thread gets equally many runs in each of `phases`.
  std::uint64_t run_points(int phases) const;

  /// Every lane has equally many.
  std::uint64_t groups() const { return groups_; }
  Range buckets_of(std::uint64_t group) const;
  std::uint64_t group_of(std::uint64_t bucket) const;
  /// The buckets in the order in which they are built: every lane's first group, and so on. Runs in
  /// that order can be discarded from their start, phase by phase.
  std::vector<std::uint32_t> order() const;

 private:
  Layout layout_;
  std::uint64_t block_points_;
  std::uint64_t thread_bytes_;
  std::uint64_t most_run_points_;
  std::uint64_t groups_;
};

}  // namespace epocharray::trees
