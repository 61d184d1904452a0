// What `epocharray checkpoint` does with a stopped store.
#pragma once

#include "inspection/offline_store.h"

namespace epocharray {

struct CheckpointBytes {
  uint64_t written = 0;
  uint64_t shared = 0;  ///< In the files of earlier checkpoints.
};

/// Adds the store's last commit to a folder of checkpoints, which it makes if need be. No run will
/// prune this checkpoint. Throws UsageError unless the commit descends from the folder's last.
CheckpointBytes write_checkpoint(const OfflineStore& store, const std::filesystem::path& folder);

}  // namespace epocharray
