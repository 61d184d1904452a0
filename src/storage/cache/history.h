// What the cache remembers of the blocks that it has evicted.
#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"
#include "storage/cache/prospects.h"

namespace epocharray {

/// The pasts of blocks that left the cache, so that a block is known again even if it never stayed
/// until its next use. Of fixed size: it forgets the oldest, and may on rare occasions take one
/// block for another, which costs a poor choice of victim at worst.
class History {
 public:
  explicit History(size_t blocks);

  void remember(BlockId block, Past past, Ticks now);
  /// Forgets what it returns.
  std::optional<Past> recall(BlockId block);
  /// Counts a tick of waiting for all that it remembers, by a sample that differs with each tick.
  /// The work is cut into `steps` parts, of which each call does one.
  void count_waiting(Prospects& prospects, Ticks now, size_t step, size_t steps) const;

 private:
  struct Slot {
    uint32_t fingerprint = 0;  ///< 0 if it is free.
    Past past;
  };
  using Bucket = std::array<Slot, 8>;

  Bucket& bucket_of(BlockId block);

  std::vector<Bucket> buckets_;
};

}  // namespace epocharray
