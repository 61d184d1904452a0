// Reads of small segments of blocks, which move only those segments between workers, and
// only their pages from the disk.
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "data/fetch/parts.h"
#include "data/view/prefetched_parts.h"
#include "data/view/view.h"

namespace epocharray {

/// Some bytes of a block, and where they are wanted.
struct WantedBytes {
  BlockId block{};
  Interval bytes;
  std::byte* into = nullptr;
};

/// A block is read through the View if it is cached on this machine, or this worker has written
/// the wanted bytes, or if much is wanted of a block on this machine's disks. For any other block,
/// the PartPolicy decides whether only a part is fetched. This object lives for one epoch, on the
/// loop.
class ScatteredReads {
 public:
  /// The most segments for one call of `copy`, which sorts them without yielding the loop.
  static constexpr size_t kMaxSegments = 1 << 16;

  ScatteredReads(Context& context, Peers& peers, Fetcher& fetcher, View& view, Cache& cache,
                 LineCache& lines, PartPolicy& policy, uint32_t block_bytes,
                 Scope::OnError on_error);

  /// Copies all of the segments. Those that come from one replica share requests, whatever their
  /// order in `wanted`.
  Task<> copy(std::vector<WantedBytes> wanted);

  /// Whether a read checkout that has missed the cache should call `pin_part`.
  bool checkout_takes_part(BlockId block, Interval bytes);
  /// Pins an entry in which at least these bytes are valid. An entry that holds only a part is not
  /// visible, so other reads don't hit it. The part is put in a cache entry all the same, so that
  /// the checkout shows this worker's later writes, as every checkout does.
  Task<Pinned> pin_part(BlockId block, Interval bytes);

  /// For a prefetch within one block. Returns false if the caller should load the whole block.
  bool prefetch_part(BlockId block, Interval bytes);
  /// Like `checkout_takes_part`, for a write checkout. The part is fetched while that is claimed.
  bool start_part(BlockId block, Interval bytes);
  /// Whether these bytes have been prefetched as a part, and a read of them would not wait.
  bool has_part(BlockId block, Interval bytes) const;
  bool has_lines(BlockId block, Interval bytes) const { return lines_.contains(block, bytes); }
  /// Ends prefetching for this epoch.
  void close() { prefetched_.close(); }

 private:
  /// The segments of one block, in the order of their bytes.
  using Segments = std::span<const WantedBytes>;
  struct Batch {
    PartsRequest request;
    std::vector<Segments> blocks;
    bool may_turn_elsewhere = false;
  };

  WorkerId part_source(Segments segments);
  WorkerId part_source(BlockId block, Interval bytes);
  std::vector<Segments> sort_into_blocks(std::vector<WantedBytes>& wanted);
  WorkerId spread(BlockId block, WorkerId nearest, std::span<uint32_t> blocks_asked) const;
  Task<> copy_whole(Segments segments);
  std::map<WorkerId, Batch> from_other_replicas(const Batch& batch) const;
  Task<> copy_parts(Batch batch);
  Task<std::vector<std::byte>> fetch_part(BlockId block, Interval bytes);
  Task<std::vector<std::byte>> await_part(std::shared_ptr<PrefetchedParts::Part> part,
                                          Interval bytes);
  void free_oldest_part();

  Context& context_;
  Peers& peers_;
  Fetcher& fetcher_;
  View& view_;
  Cache& cache_;
  LineCache& lines_;
  const uint32_t block_bytes_;
  PartPolicy& policy_;
  PrefetchedParts prefetched_;
  std::deque<BlockId> part_entries_;  // The latest entries that `pin_part` has made.
  Turn turn_;  // One for all copies, since a long call is many short ones in a row.
};

}  // namespace epocharray
