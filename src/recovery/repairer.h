// Rebuilds the extents that the layout gives this worker and its disk lacks. If the store's file of
// blocks is suspect, it also reads every block that the disk should have, and replaces the lost
// ones.
#pragma once

#include <map>

#include "data/fetch/fetcher.h"

namespace epocharray {

/// It works in the background of a generation's first epoch, and that epoch's prepare waits for it.
class Repairer {
 public:
  Repairer(Context& context, Peers& peers, const Layout& layout, Store& store, BufferPool& buffers,
           Fetcher::Describe describe);

  /// Returns when every extent is sealed or checked, has failed, or is no longer wanted.
  Task<> run(std::vector<ExtentId> extents);

  /// Gives up the `unwanted` extents, which the coming commit takes from this worker anyway, and
  /// waits for the rest. Throws DataUnavailable or OutOfDisk if one of the rest could not be
  /// rebuilt. `unwanted` must ascend.
  Task<> finish(std::vector<ExtentId> unwanted);
  Task<> wait() const;
  bool is_running() const { return running_; }

 private:
  Task<> rebuild(ExtentId extent);
  Task<> copy_block(WorkerId source, BlockId block, Buffer buffer, std::exception_ptr& failure);
  Task<Payload> fetch_copy(WorkerId source, BlockId block, Buffer buffer);
  Task<> check_held_blocks();
  Task<> check_block(BlockId block, Buffer buffer);
  bool are_rewritten(ExtentId extent, BlockMask blocks) const;
  bool is_wanted(ExtentId extent) const;

  Context& context_;
  Peers& peers_;
  const Layout& layout_;
  Store& store_;
  BufferPool& buffers_;
  Fetcher::Describe describe_;
  std::vector<ExtentId> unwanted_;
  std::map<ExtentId, std::exception_ptr> failures_;
  /// The blocks of a suspect file that could not be mended, and the error of one of them.
  struct Loss {
    BlockMask blocks = 0;
    std::exception_ptr error;
  };
  std::map<ExtentId, Loss> losses_;
  bool running_ = false;
  mutable Signal finished_;
};

}  // namespace epocharray
