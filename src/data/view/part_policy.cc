#include "data/view/part_policy.h"

#include <algorithm>
#include <utility>

namespace epocharray {
namespace {

constexpr uint64_t kSampledOneIn = 8;
constexpr double kFading = 1 - 1.0 / 64;
/// Above this, the second round trips cost more than the parts save.
constexpr double kHighestReturnRate = 0.3;

}  // namespace

bool PartPolicy::copy_takes_part(BlockId block, uint32_t bytes, size_t blocks) {
  uint32_t& spent = misses_[block].spent_bytes;
  if (bytes == block_bytes_ || spent >= block_bytes_) return false;
  spent += bytes + block_bytes_ / blocks;
  return true;
}

bool PartPolicy::checkout_takes_part(BlockId block, uint32_t bytes) {
  Misses& misses = misses_[block];
  Habit& habit = habit_of(block);
  if (std::exchange(misses.is_on_trial, false)) habit.returns += 1;
  const bool is_repeated = std::exchange(misses.spent_bytes, block_bytes_) >= block_bytes_;
  if (is_repeated || bytes > block_bytes_ / kSmallCheckoutsPerBlock) return false;
  const bool is_sampled = scramble(raw(block)) % kSampledOneIn == 0;
  if (!is_sampled && habit.returns > kHighestReturnRate * habit.trials) return false;
  habit.trials = habit.trials * kFading + 1;
  habit.returns *= kFading;
  misses.is_on_trial = true;
  return true;
}

PartPolicy::Habit& PartPolicy::habit_of(BlockId block) {
  Habit& habit = habits_[raw(array_of(block)) % habits_.size()];
  if (habit.array != array_of(block)) habit = {array_of(block)};
  return habit;
}

}  // namespace epocharray
