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

/// Making the plan takes time in proportion to the changes, not to the size of the store.
struct CommitPlan {
  /// `strays` are extents on this disk that the layout gives to others.
  CommitPlan(const Metadata& metadata, const Layout& layout, const wire::Delta& delta,
             WorkerId self, const std::vector<ExtentId>& strays);

  std::vector<ExtentId> arriving;  ///< Moved extents that this worker holds after the commit.
  /// Extents that this worker may have now, and won't have after the commit. They ascend.
  std::vector<ExtentId> leaving;
  std::vector<Cut> cuts;  ///< Only in extents that this worker holds after the commit.
  uint64_t map_digest = 0;
};

bool has_edit(const wire::Step& step, wire::Edit::Kind kind);
/// Those of `extents` that are in arrays which the step drops.
std::vector<ExtentId> dropped_among(std::vector<ExtentId> extents, const wire::Step& step);

/// Drops from the cache the blocks that the commit changes, except those for which `is_current` is
/// true. Returns how many it dropped.
uint64_t invalidate(Cache& cache, const wire::Changes& changes, uint32_t block_bytes,
                    const std::function<bool(BlockId)>& is_current);

/// A run list of all blocks of a run list's extents.
std::string blocks_of(std::string_view extents);

}  // namespace epocharray
