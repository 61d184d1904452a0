#include "launcher/older_store.h"

#include <fmt/format.h>

#include "checkpoint/format/heads.h"
#include "epocharray/errors.hpp"
#include "launcher/holdings.h"
#include "monitoring/status/older_status.h"
#include "platform/disk/posix_folder.h"

namespace epocharray {

namespace fs = std::filesystem;

void check_older_store(const fs::path& folder, const std::vector<Settings>& workers) {
  const std::string named = monitoring::older_checkpoint_folder(folder);
  if (named.empty()) return;
  const Settings& job = workers.front();
  if (job.checkpoint.leaves_folder) return monitoring::forget_older_checkpoint_folder(folder);
  const Holdings disks(workers);
  if (disks.last_epoch == 0 || !disks.recorded_folder.empty())
    return monitoring::forget_older_checkpoint_folder(folder);

  // The workers consult the folder that is given, which may also be the old one in a new place.
  const std::string& given = job.checkpoint.folder;
  std::error_code missing;
  if (!given.empty() && (!fs::exists(named, missing) || fs::equivalent(named, given, missing)))
    return;
  if (job.only_reads)
    return run_now(checkpoint::check_older_store_is_live(*posix_folder(named), disks.commit));
  throw UsageError(fmt::format(
      "an older release has kept this store's checkpoints in {0}, and the run may have gone on "
      "from there. Nothing was changed. Give this job --checkpoint {0}, or that folder's new name "
      "if it has moved. To use the store apart from it, give --checkpoint none",
      named));
}

}  // namespace epocharray
