// Copies on the local disk of blocks that came from other machines.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "io/buffer_pool.h"
#include "io/context.h"
#include "store/store.h"

namespace epocharray {

/// They are staged blocks of an array that does not exist, so none outlives the epoch. The newest
/// replace the oldest, and they are given up as the disk fills with real data.
class RemoteCopies {
 public:
  RemoteCopies(Context& context, Store& store, BufferPool& buffers);

  /// Starts to write a copy, unless that would have to wait.
  void keep(BlockId block, const Buffer& bytes);
  Task<bool> read(BlockId block, Buffer into);
  /// Before the prepare.
  Task<> close();

 private:
  Task<> write(BlockId block, uint32_t place, Buffer image);
  bool disk_is_filling() const;
  void forget_all();

  Context& context_;
  Store& store_;
  BufferPool& buffers_;
  std::vector<BlockId> ring_;
  absl::flat_hash_map<BlockId, uint32_t> places_;
  uint64_t kept_ = 0;
  bool is_closed_ = false;
  TaskGroup writes_;
};

}  // namespace epocharray
