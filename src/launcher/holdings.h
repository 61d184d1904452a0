// Reads what a launcher's disks hold, before its workers start. This blocks.
#pragma once

#include <vector>

#include "base/settings.h"
#include "checkpoint/format/descent.h"
#include "storage/store/inspect.h"

namespace epocharray {

checkpoint::Manifest commit_on(const StoreInspector& disk);

struct Holdings {
  explicit Holdings(const std::vector<Settings>& workers);

  /// The folder of --checkpoint, or else the one that the disks have recorded.
  std::string folder_for(const Settings& job) const {
    return job.checkpoint.folder.empty() ? recorded_folder : job.checkpoint.folder;
  }

  /// The latest on any of the disks. Its store is 0 if they are empty.
  checkpoint::Manifest commit;
  /// The latest epoch that may have been saved, or all of them if a disk is damaged.
  uint64_t last_epoch = 0;
  std::string recorded_folder;
};

}  // namespace epocharray
