// Where parts of blocks wait for the rest.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "data/write/fragments.h"
#include "data/write/log_pages.h"

namespace epocharray {

/// Merging each part into its block as it arrives would rewrite the block once for every part.
/// Instead the parts are logged, and a block is put together once.
///
/// It works like an external sort. Fragments are packed into fresh pages as they come. When memory
/// is used up, all of them are *spilled* to the disk as one *run*, in the order of their blocks. So
/// merging the blocks in ascending order reads each run once, whatever the order of the writes was.
/// An append may wait for this worker's disk, but never for another writer.
///
/// It lives for one epoch, on the loop.
class PartLog {
 public:
  PartLog(Context& context, SpillArea& spill, BufferPool& reserve, Cache& cache, size_t index_bytes,
          Scope& scope);

  enum class Appended {
    no_room,  ///< Nothing has happened. Call `make_room`, and try again.
    first,    ///< This is the block's first fragment in the log.
    logged,
    /// The block now has a block's worth of parts. Unless bytes were written twice, it is
    /// complete.
    complete_in_memory,
    /// Likewise, but some parts were spilled. They are few and large enough to be worth reading for
    /// this block alone.
    complete_on_disk,
  };
  /// Logs the fragment after the block's earlier fragments. Throws Malformed.
  Appended try_append(Fragment fragment);
  Task<> make_room();
  /// Returns once the spill that is under way, if any, has ended.
  Task<> wait_for_spill();

  /// Copies the block's logged parts into `contents`, and removes them from the log. Returns the
  /// bytes of the block that no part covered.
  Task<IntervalSet> replay(BlockId block, Buffer contents);
  void forget(BlockId block);
  /// Waits for the log's disk writes. Call it once the log is empty, and before the store prepares.
  Task<> close();

  bool contains(BlockId block) const { return index_.contains(block); }
  /// In ascending order.
  std::vector<BlockId> blocks() const;
  /// Whether all logged blocks should be merged now, before the log becomes full or slow to read.
  bool wants_merging() const;
  /// Whether the log has reached its limit of memory or disk, so that appends must wait for merges.
  bool is_full() const { return load() >= 1; }

 private:
  /// Parts of one block, back to back in a page. Each chunk holds a reference to its page.
  struct Chunk {
    LogPages::Id page = 0;
    uint32_t offset = 0;
    uint32_t size = 0;  // 0 if there is no such chunk.
  };
  /// A block's entry in the index. Its fresh chunks form a linked list: in the page, each chunk's
  /// bytes are followed by the Chunk that locates the next. So the index does not grow with the
  /// number of fragments.
  struct Logged {
    std::vector<Chunk> spilled;  // Oldest first, and older than all fresh ones.
    Chunk first_fresh;
    Chunk last_fresh;
    uint64_t data_bytes = 0;
  };
  struct Filling {
    LogPages::Id page = 0;
    uint32_t used_bytes = 0;
  };

  Logged take(BlockId block);
  std::string_view parts_of(Chunk chunk);
  Chunk next_fresh(Chunk chunk);
  void stop_filling();
  Task<> spill();
  bool move_fresh_chunks(Logged& logged, Filling& out);
  Task<> return_frames_on_demand();
  /// How much of its limit the log uses, for memory or for disk, whichever is larger. 1 is full.
  double load() const;

  Context& context_;
  Cache& cache_;
  Scope& scope_;
  const uint32_t block_bytes_;
  const size_t max_index_bytes_;
  LogPages pages_;
  absl::flat_hash_map<BlockId, Logged> index_;
  size_t spilled_chunks_ = 0;
  std::optional<Filling> filling_;
  bool is_spilling_ = false;
  uint64_t spills_begun_ = 0;
  /// The peak number of fresh pages. About as many spill pages can be cached in memory.
  size_t most_fresh_pages_ = 0;
};

}  // namespace epocharray
