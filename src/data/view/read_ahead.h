// Guesses a worker's next misses from its last ones.
#pragma once

#include <cstddef>
#include <vector>

#include "base/ids.h"

namespace epocharray {

/// Follows a few *streams*: misses of consecutive blocks. From a stream's third miss on it names
/// blocks to prefetch, and twice as many with each further one, up to an extent's worth.
class ReadAhead {
 public:
  ReadAhead(uint64_t max_blocks, int threads);

  /// Returns how many of the blocks after `missed` to prefetch. `end` is the end of its array.
  uint64_t note_miss(BlockId missed, BlockId end);

 private:
  struct Stream {
    BlockId expected{};
    uint32_t misses = 0;
  };

  const uint64_t max_blocks_;
  std::vector<Stream> streams_;
  size_t oldest_ = 0;
};

}  // namespace epocharray
