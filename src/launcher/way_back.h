// A launcher's part in --may-go-back. The workers give their store up by a head in the folder of
// checkpoints (checkpoint/going_back.h). Each launcher finds it there, sets its disks aside, and
// starts its workers again. They make a new store, and restore the checkpoint.
#pragma once

#include <future>

#include "base/settings.h"
#include "checkpoint/format/heads.h"
#include "io/loop.h"

namespace epocharray {

class WayBack {
 public:
  /// Returns the last head if a look has just found it. Call it again and again while no worker of
  /// this host is at work. It never waits, since the folder may hang on a host that is cut off.
  std::optional<checkpoint::Head> look(Loop& loop, const CheckpointSettings& settings);

 private:
  std::future<std::optional<checkpoint::Head>> head_;
  Time next_look_{};
};

/// Sets aside the disks of a store that is given up, and its later outputs, and says which epochs
/// are lost. No worker may be running. It erases nothing, and returns the last head. Throws
/// std::runtime_error.
checkpoint::Head leave_given_up_store(const std::vector<Settings>& workers);

}  // namespace epocharray
