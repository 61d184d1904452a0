// Temporary disk space for an epoch's state that does not fit in memory: claims, parts of blocks,
// and accumulated updates.
#pragma once

#include "io/buffer_pool.h"
#include "io/context.h"
#include "storage/store/store.h"

namespace epocharray {

/// The data are staged in the Store as blocks of an array that does not exist, so the store drops
/// them when the epoch ends. Block numbers are reused, since the store keeps an entry for each
/// number until then. Reads throw StagedBlockLost if the disk has damaged the bytes. A SpillArea
/// lives for one epoch, on the loop.
class SpillArea {
 public:
  /// Where a string lies.
  struct Address {
    std::vector<BlockId> blocks;
    size_t bytes = 0;
  };

  /// `write` and `read` each take one of `buffers`, and wait only for the disk while they hold it.
  SpillArea(Context& context, Store& store, BufferPool& buffers)
      : context_(context), store_(store), buffers_(buffers) {}

  /// One block, in the caller's own buffer.
  Task<BlockId> write_block(Buffer bytes);
  Task<> read_block(BlockId block, Buffer into);
  void free_block(BlockId block);

  /// A string of any length. Its blocks are counted as spilled claims.
  Task<Address> write(std::string bytes);
  Task<std::string> read(Address place);
  void free(const Address& place);

 private:
  Context& context_;
  Store& store_;
  BufferPool& buffers_;
  std::vector<BlockId> free_blocks_;
  uint64_t blocks_made_ = 0;
};

}  // namespace epocharray
