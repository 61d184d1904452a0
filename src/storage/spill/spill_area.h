// Disk space for what an epoch must remember, and has no memory for: claims, and parts of blocks.
#pragma once

#include "io/buffer_pool.h"
#include "io/context.h"
#include "storage/store/store.h"

namespace epocharray {

/// It stages blocks of an array that does not exist, so the store forgets them when the epoch ends.
/// Their numbers are reused, since the store remembers each until then. Reads throw StagedBlockLost
/// if the disk has damaged the bytes. It lives for one epoch, on the loop.
class SpillArea {
 public:
  /// Where a string lies.
  struct Address {
    std::vector<BlockId> blocks;
    size_t bytes = 0;
  };

  /// It takes one of `buffers` for each string, and waits only for the disk while it has it.
  SpillArea(Context& context, Store& store, BufferPool& buffers)
      : context_(context), store_(store), buffers_(buffers) {}

  /// One block, in the caller's own buffer.
  Task<BlockId> write_block(Buffer bytes);
  Task<> read_block(BlockId block, Buffer into);
  void free_block(BlockId block);

  /// A string of any length, which is counted as claims.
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
