// Reading a store from its workers' disks alone, without a ledger or a job, and changing nothing.
#pragma once

#include <memory>
#include <vector>

#include "base/files.h"
#include "epocharray/errors.hpp"
#include "inspection/last_commit.h"
#include "inspection/saved_commit.h"

namespace epocharray {

bool has_disks(const std::filesystem::path& store_folder);
/// Whether a launcher's --dir has workers' folders, but no ledger: it belongs to one host of a
/// store on several, or the ledger was lost.
bool has_only_disks(const std::filesystem::path& store_folder);

/// The last commit that the disks in a --dir have recorded. No job can start there while this
/// lives, unless it admits them.
class OfflineStore final : public SavedCommit {
 public:
  /// Throws DataUnavailable unless every extent of that commit has a copy on these disks, and
  /// UsageError if a job is running on them. `back_to_epoch` is as for `plan_reopening`.
  OfflineStore(const std::filesystem::path& store_folder, std::optional<uint64_t> back_to_epoch);

  const LastCommit& commit() const { return *commit_; }
  /// For the operator: which commit this is, and which machines were not seen.
  const std::string& description() const { return description_; }
  /// Logs a warning if some disks are damaged, or lack the commit.
  void warn_of_missing_disks() const;

  /// Throws UsageError if the folder of checkpoints that the store has recorded is gone, or shows
  /// that its run has gone on without it.
  void check_is_live() const;

  /// From now on a job may start. A block that it overwrites then fails its checksum here.
  void admit_jobs() { locks_.clear(); }

  const std::string& folder() const override { return folder_; }
  StoreId store() const override { return StoreId{commit_->ledger.store()}; }
  wire::CommitId id() const override;
  const Metadata& metadata() const override { return commit_->metadata; }
  void read_block(BlockId block, std::span<std::byte> into) const override;

 private:
  std::string folder_;
  std::vector<Descriptor> locks_;
  std::vector<std::unique_ptr<StoreInspector>> disks_;  // Those that are at the commit.
  std::optional<LastCommit> commit_;
  std::string description_;
  std::string missing_;  // Sentences that each begin with a space.
};

}  // namespace epocharray
