// A store for a job that runs in the command's own process.
#pragma once

#include "launcher/link/store_folder.h"

namespace epocharray::cli {

/// It is removed in the end, also if SIGINT, SIGTERM or SIGHUP ends the process. Make it while the
/// process has one thread.
class TemporaryStore {
 public:
  TemporaryStore();

  Settings only_worker(const Settings& wanted) const;

 private:
  StoreFolder folder_{std::filesystem::path()};
};

}  // namespace epocharray::cli
