// Rebuilds the extents that the layout gives this worker and its disk lacks. If the store's file of
// blocks is suspect, it also reads every block that the disk should have, and replaces the lost
// ones.
#pragma once

#include <map>

#include "data/fetch/fetcher.h"

namespace epocharray {

/// It works in the background of a generation's first epoch. That epoch's prepare waits for it, or
/// else the job's end.
class Repairer {
 public:
  Repairer(Context& context, Peers& peers, const Layout& layout, Store& store, BufferPool& buffers,
           Fetcher::Describe describe);

  /// Returns when every extent is sealed or checked, has failed, or is no longer wanted.
  Task<> run(std::vector<ExtentId> extents);

  /// Gives up the `unwanted` extents, which the coming commit takes from this worker anyway, and
  /// waits for the rest. Throws DataUnavailable or OutOfDisk if one of the rest could not be
  /// rebuilt. `unwanted` must ascend.
  /// A block that has no sound copy is no error if it has been staged anew, and will be committed.
  enum class Staged { are_committed, are_dropped };
  Task<> finish(std::vector<ExtentId> unwanted, Staged staged);
  /// After `finish`: the extents that only staged blocks complete, ascending. The prepare gains
  /// them.
  const std::vector<ExtentId>& gained() const { return gained_; }
  /// Waits as `finish` does, but only says whether some copy lacks room, or a sound source.
  Task<bool> cannot_finish(std::vector<ExtentId> unwanted);
  Task<> wait() const;
  /// Gives up the `unwanted` extents, as `finish` does, and waits for the rest.
  Task<> wait_without(std::vector<ExtentId> unwanted);
  bool is_running() const { return running_; }
  /// Whether a copy is still missing, be it because the repair is under way or has failed.
  bool lacks_copies() const { return running_ || !failures_.empty() || !losses_.empty(); }

 private:
  std::vector<WorkerId> sources_of(ExtentId extent) const;
  Task<BlockMask> list_blocks(ExtentId extent, std::vector<WorkerId>& sources);
  Task<> rebuild(ExtentId extent);
  Task<> copy_block(std::span<const WorkerId> sources, BlockId block, Buffer buffer);
  Task<Payload> fetch_copy(std::span<const WorkerId> sources, BlockId block, Buffer buffer);
  Task<> check_held_blocks();
  Task<> check_block(BlockId block, Buffer buffer);
  void note_loss(BlockId block);
  bool are_rewritten(ExtentId extent, BlockMask blocks) const;
  bool is_wanted(ExtentId extent) const;

  Context& context_;
  Peers& peers_;
  const Layout& layout_;
  Store& store_;
  BufferPool& buffers_;
  Fetcher::Describe describe_;
  std::vector<ExtentId> unwanted_;
  std::vector<ExtentId> gained_;
  std::map<ExtentId, std::exception_ptr> failures_;
  /// The blocks that could not be mended or rebuilt, and the error of one of them.
  struct Loss {
    BlockMask blocks = 0;
    std::exception_ptr error;
  };
  std::map<ExtentId, Loss> losses_;
  bool running_ = false;
  mutable Signal finished_;
};

}  // namespace epocharray
