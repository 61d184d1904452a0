// Fills a store from a checkpoint, on whatever workers the job has.
#pragma once

#include "checkpoint/format/data_file.h"
#include "checkpoint/head_keeper.h"
#include "cluster/ownership/room.h"
#include "io/buffer_pool.h"

namespace epocharray::checkpoint {

/// A restore is one commit, which replaces all that the store has, and takes it straight to the
/// checkpoint's epoch. So an interrupted restore leaves the store as it was, though the next try
/// uses what it has staged. Each owner reads its extents from the folder, and sends them on to
/// their backups.
class Restorer {
 public:
  /// As CommitPoint::commit_restore.
  using Commit = std::function<Task<>(std::function<void(wire::LedgerRecord&)>)>;

  explicit Restorer(Member& member) : member_(member) {}

  /// Every member calls this before its first attempt. It returns once the job holds its head, and
  /// only if there is nothing to restore, since the commit of a restore ends the generation.
  Task<> restore_if_needed(const wire::LedgerRecord& record, const Room& room,
                           const Commit& commit);
  /// Takes a block from its owner.
  Task<> stage(Incoming call);

 private:
  Task<> copy_owned(const Part& plan, const OwnershipMap& kept);
  Task<> copy_extent(std::shared_ptr<const DataFileReader> reader, ExtentId extent);
  Task<> copy_block(BlockId block, Payload encoded);
  Task<> prepare(const Part& plan, std::string saved_phases);

  Member& member_;
  HeadKeeper heads_{member_};
  OwnershipMap map_;
  std::optional<BufferPool> buffers_;
};

}  // namespace epocharray::checkpoint
