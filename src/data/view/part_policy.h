// Whether a miss should fetch the whole block, or only the bytes that are wanted.
#pragma once

#include <array>

#include "data/fetch/recent_blocks.h"

namespace epocharray {

/// A part is cheap but is not cached, and a whole block costs more but serves later reads. Nobody
/// knows whether those will come, so this is the problem of renting or buying. The rule is the
/// usual one: fetch parts of a block until they have cost as much as the block would have. No
/// pattern of reads then costs more than twice what foresight could achieve.
///
/// It outlives the epochs, so that short ones need not each learn the program's habits anew.
class PartPolicy {
 public:
  /// A checkout of more than this share of its block gains too little from a part.
  static constexpr uint32_t kSmallCheckoutsPerBlock = 16;

  PartPolicy(size_t cache_frames, uint32_t block_bytes)
      : block_bytes_(block_bytes), misses_(cache_frames) {}

  /// For a call that misses `blocks` blocks, and wants `bytes` of this one. They share the wait for
  /// a round trip, which is taken to cost as much as moving a block.
  bool copy_takes_part(BlockId block, uint32_t bytes, size_t blocks);

  /// A checkout has the round trip to itself, so by that rule the second miss of a block takes all
  /// of it. Many programs nearly always come back to an array's blocks. For those the first miss
  /// takes all of it too, except in a sample of blocks that shows whether that is still so.
  bool checkout_takes_part(BlockId block, uint32_t bytes);
  /// A part that was prefetched has served no read. That counts as much against parts as a return.
  void note_unused(BlockId block) { habit_of(block).returns += 1; }

  /// Takes a run list of the blocks that a commit has changed. Buying those would not have paid.
  void forget(std::string_view blocks) { misses_.forget(blocks); }

 private:
  struct Misses {
    uint32_t spent_bytes = 0;
    bool is_on_trial = false;  ///< A checkout took a part, and no other has missed the block since.
  };
  /// Of the latest checkouts that took a part of one array: how many there were, and how many of
  /// their blocks were missed again. Both fade with each new one.
  struct Habit {
    ArrayId array{};
    double trials = 1;
    double returns = 1;
  };

  Habit& habit_of(BlockId block);

  const uint32_t block_bytes_;
  RecentBlocks<Misses> misses_;
  std::array<Habit, 64> habits_{};
};

}  // namespace epocharray
