// What one commit asks of one worker's disk, and of its cache.
#pragma once

#include <vector>

#include "cluster/metadata/metadata.h"
#include "cluster/ownership/layout.h"
#include "storage/cache/cache.h"

namespace epocharray {

/// Where a shrunken array now ends, within its last extent.
struct Cut {
  BlockId block{};
  uint32_t offset = 0;
};

/// Costs time in proportion to the changes alone.
struct CommitPlan {
  /// `strays` are extents on this disk that the layout gives to others.
  CommitPlan(const Metadata& metadata, const Layout& layout, const wire::Delta& delta,
             WorkerId self, const std::vector<ExtentId>& strays);

  std::vector<ExtentId> arriving;  ///< Moved extents that this worker holds afterwards.
  std::vector<ExtentId> leaving;   ///< Ascending: all that it may have, and won't afterwards.
  std::vector<Cut> cuts;           ///< In extents that it holds afterwards.
  uint64_t map_digest = 0;
};

/// Drops from the cache what the commit changes, except the blocks for which `is_current`.
/// Returns how many entries that was.
uint64_t invalidate(Cache& cache, const wire::Changes& changes, uint32_t block_bytes,
                    const std::function<bool(BlockId)>& is_current);

}  // namespace epocharray
