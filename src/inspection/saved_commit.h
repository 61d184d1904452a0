// One commit that is read without a job: from a checkpoint, or from a stopped store's disks.
#pragma once

#include <span>

#include "cluster/metadata/metadata.h"
#include "inspection/recent.h"

namespace epocharray {

/// Thread-safe. It changes nothing.
class SavedCommit {
 public:
  virtual ~SavedCommit() = default;

  virtual const std::string& folder() const = 0;
  virtual StoreId store() const = 0;
  virtual wire::CommitId id() const = 0;
  /// Its map may be empty.
  virtual const Metadata& metadata() const = 0;
  /// Throws DataUnavailable unless it finds an intact copy.
  virtual void read_block(BlockId block, std::span<std::byte> into) const = 0;

  /// As users know it.
  uint64_t epoch() const { return metadata().shown_epoch(id().epoch()); }
  /// Like `read_block`, for small reads, which tend to come back to the same blocks.
  std::shared_ptr<const std::byte[]> cached_block(BlockId block) const;
  /// Throws UsageError if there is no such array.
  const wire::Array& array(std::string_view name) const;
  /// "records [10, 20) of array 'stars'"
  std::string describe(BlockId block) const;

 protected:
  /// Throws DataUnavailable for a block that only its program could remake.
  void check_is_not_lost(BlockId block) const;

 private:
  Recent<std::byte[]> blocks_{64};
};

/// Whether CKPT[@EPOCH] is a folder of checkpoints, finished or not.
bool names_checkpoints(const std::string& location);

/// What `Store::open` does.
std::shared_ptr<const SavedCommit> open_saved_commit(const std::string& location,
                                                     std::optional<uint64_t> epoch);

}  // namespace epocharray
