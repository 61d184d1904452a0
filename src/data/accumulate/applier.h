// The last step of accumulating: combines updates with the committed records, and writes those.
#pragma once

#include <absl/container/btree_map.h>

#include "data/accumulate/update_log.h"
#include "data/view/access.h"

namespace epocharray {

/// What a collector knows of one extent's updates before it reads them.
struct TouchedExtent {
  BlockMask blocks = 0;
  uint64_t updates = 0;  ///< With repeats.
};
using TouchedExtents = absl::btree_map<ExtentId, TouchedExtent>;

/// A block of which few records change is *sparse*. Those records are gathered and scattered, many
/// blocks' at a time, so that they cost their pages to read and their bytes to write. Any other
/// block is checked out whole. It lives on the loop.
class Applier {
 public:
  /// `touched` describes the updates that `run` will get.
  Applier(Context& context, Access& access, const Store& store, const ArrayShape& shape,
          const Combiner& combiner, TouchedExtents touched);

  Task<> run(UpdateLog& log);

 private:
  Task<> begin_block(BlockId block);
  Task<> add(std::span<const std::byte> updates);
  bool stays_sparse(std::span<const std::byte> updates);
  Task<> combine_in_block(std::span<const std::byte> updates);
  Task<> end_block();
  Task<> write_sparse_blocks();
  void prefetch_next_extent();
  size_t most_sparse_records(BlockId block) const;

  Context& context_;
  Access& access_;
  const Store& store_;
  const ArrayShape& shape_;
  const Combiner& combiner_;
  TouchedExtents touched_;  // Those that have not been prefetched yet.
  const size_t update_bytes_;

  std::optional<BlockId> block_;
  Range records_;                   // Of `block_`.
  size_t most_sparse_records_ = 0;  // Likewise.
  std::vector<OpenWrite> open_;     // Its checkout, unless it is sparse so far.
  std::vector<bool> is_changed_;    // For each of its records, while it is sparse.

  // Of the sparse blocks that are not written yet. Those of `block_` come last, from `first_*_` on.
  std::vector<std::byte> updates_;
  std::vector<uint64_t> indices_;  // Without repeats.
  size_t first_update_byte_ = 0;
  size_t first_index_ = 0;
};

}  // namespace epocharray
