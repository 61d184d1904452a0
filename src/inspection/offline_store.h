// Reading a store from its workers' disks alone, without a ledger or a job, and changing nothing.
#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "base/files.h"
#include "epocharray/array.hpp"
#include "inspection/last_commit.h"

namespace epocharray {

/// Whether a launcher's --dir has workers' folders, but no ledger: it belongs to one host of a
/// store on several, or the ledger was lost.
bool has_only_disks(const std::filesystem::path& store_folder);

/// The last commit that the disks in a --dir have recorded. No job can start there while this
/// lives.
class OfflineStore {
 public:
  /// Throws DataUnavailable unless every extent of that commit has a copy on these disks, and
  /// UsageError if a job is running on them. `back_to_epoch` is as for `plan_reopening`.
  OfflineStore(const std::filesystem::path& store_folder, std::optional<uint64_t> back_to_epoch);
  ~OfflineStore();

  const LastCommit& commit() const { return *commit_; }
  /// For the operator: which commit this is, and which machines were not seen.
  const std::string& description() const { return description_; }

  /// Throws UsageError if there is no such array.
  ArrayInfo info(const std::string& array) const;
  /// Copies records from `first` on. Throws DataUnavailable if no copy of one of their blocks
  /// passes its checksum. Thread-safe.
  void get(const std::string& array, uint64_t first, std::span<std::byte> into) const;

 private:
  struct Disk;

  const wire::Array& find(const std::string& array) const;
  bool read_block(BlockId block, std::span<std::byte> into) const;

  std::string folder_;
  std::vector<Descriptor> locks_;
  std::vector<std::unique_ptr<Disk>> disks_;  // Those that are at the commit.
  std::optional<LastCommit> commit_;
  std::string description_;
};

}  // namespace epocharray
