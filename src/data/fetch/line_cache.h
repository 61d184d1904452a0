// A cache of the busy records in blocks that are otherwise cold.
#pragma once

#include <vector>

#include "base/interval_set.h"
#include "io/context.h"
#include "storage/cache/cache.h"

namespace epocharray {

/// Keeps committed bytes in aligned *lines*. Where a few records all over an array get most of the
/// reads, a frame holds hundreds of them as lines, but only one or two as a block.
///
/// It starts without memory, and borrows frames of the block cache only while a sample of its
/// misses shows that more lines would have had hits. It gives all back if the program needs them.
/// It lives for one epoch, on the loop. journal/line-cache.md has the measurements.
class LineCache {
 public:
  static constexpr uint32_t kLineBytes = 256;

  /// `scope` must be cleared before this is destroyed.
  LineCache(Context& context, Cache& cache, uint32_t block_bytes, Scope& scope);

  bool contains(BlockId block, Interval bytes) const;
  /// Returns false if some of the bytes are missing. `into` may be changed even then.
  bool read(BlockId block, Interval bytes, std::byte* into);
  /// What to fetch after a miss of these bytes, so that they can be inserted.
  Interval widened(Interval bytes) const;
  /// Keeps the whole lines among these committed bytes, unless they are many. It may evict blocks.
  void insert(BlockId block, Interval bytes, const std::byte* from);

 private:
  struct Set;

  Set& set_at(uint64_t hash) const;
  void note_miss(uint64_t hash);
  bool should_grow() const;
  void grow();
  Task<> return_frames_on_demand();

  Context& context_;
  Cache& cache_;
  Scope& scope_;
  const size_t sets_per_frame_;
  size_t most_frames_;
  std::vector<Buffer> frames_;  // None, or a power of two.
  size_t inserted_since_growth_ = 0;

  /// Fingerprints of the sampled lines that a cache of `most_frames_` would hold. Direct-mapped.
  std::vector<uint16_t> sample_;
  double sample_hit_rate_ = 0;  // Among the recent misses.
};

}  // namespace epocharray
