// Copies one worker's share of a checkpoint from its disk into one data file.
#pragma once

#include <deque>
#include <set>

#include "checkpoint/format/data_file.h"
#include "io/buffer_pool.h"
#include "io/context.h"
#include "storage/store/store.h"

namespace epocharray::checkpoint {

/// Reads ahead and writes behind, in a few megabytes of its own.
class PartWriter {
 public:
  /// Freezes the extents, which the store must hold, as they are now.
  PartWriter(Context& context, Store& store, std::vector<ExtentId> extents);

  /// Returns once the file is durable. Throws the folder's errors.
  Task<DataFile> write(SharedFolder& folder, FileName name);
  /// The extents of which a block was corrupt. If there are any, the file is of no use.
  const std::set<ExtentId>& corrupt() const { return corrupt_; }

 private:
  /// A block that is being read or, without a buffer, the end of the block's extent.
  struct Piece {
    BlockId block;
    Buffer buffer;
    std::optional<Store::Read> read;
  };

  Task<> read(Piece& piece);
  Task<> append_until(size_t pieces_left);
  Task<> flush();

  Context& context_;
  const std::vector<ExtentId> extents_;
  const std::unique_ptr<Store::Frozen> frozen_;
  BufferPool buffers_;
  std::deque<Piece> pieces_;
  std::set<ExtentId> corrupt_;
  DataFileBuilder builder_;
  std::unique_ptr<SharedFile> file_;
  std::string unwritten_;
  uint64_t offset_ = 0;
  Signal has_read_;
  TaskGroup reads_;
  TaskGroup writes_;
};

}  // namespace epocharray::checkpoint
