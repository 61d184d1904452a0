// Tells a host's part of a store from a copy of it. Their bytes are the same, so the folder keeps a
// note of where it last joined a job: a copy finds another folder still lying there.
#pragma once

#include <cstdint>
#include <filesystem>

#include "ledger/agent/job_identity.h"

namespace epocharray {

class FolderHome {
 public:
  /// `folder` is canonical, and locked.
  explicit FolderHome(std::filesystem::path folder);

  /// How many copyings lie between the store's first folders and this one. A job's hosts agree.
  uint32_t copyings() const { return copyings_; }
  /// Tells copies of one count apart: the id of the first opening in which a worker has run on
  /// this one. 0 before that, and for the store's first folders.
  uint64_t copy_id() const { return copy_id_; }
  /// False if the folder may be either: it has no note, or the folder of its note is gone.
  bool is_sure() const { return is_sure_; }

  /// Since the folder last joined a job. If nothing has changed, the change by which it was copied.
  PathChange path_change() const;
  /// Whether the folder has left its home, but not by the way that another host's has taken. Fresh
  /// copies have the same bytes, so only that tells them apart.
  bool has_gone_elsewhere(PathChange other) const;

  /// Durably notes that the folder joins a job on that copy. Throws std::system_error.
  void settle(uint32_t copyings, uint64_t copy_id);

 private:
  const std::filesystem::path folder_;
  uint32_t former_dir_ = 0;
  uint32_t new_change_ = 0;
  uint32_t copying_change_ = 0;
  bool has_changed_hosts_ = false;
  uint32_t copyings_ = 0;
  uint64_t copy_id_ = 0;
  bool is_sure_ = false;
};

}  // namespace epocharray
