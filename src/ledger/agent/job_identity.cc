#include "ledger/agent/job_identity.h"

namespace epocharray {

void JobIdentity::learn_from(const JobIdentity& other) {
  if (other.command != command || other.hosts != hosts) return;
  if (!has_compared_folders) common_ending = folder;
  has_compared_folders = true;
  while (!other.folder.ends_with(common_ending)) common_ending.erase(0, common_ending.find('/', 1));
}

bool are_different_jobs(const JobIdentity& one, const JobIdentity& other) {
  // Neither has heard from another host of its job, so nothing shows that its folders vary.
  if (!one.has_compared_folders && !other.has_compared_folders && one.hosts != other.hosts)
    return one.command != other.command || one.folder != other.folder;
  const bool folders_differ =
      !one.folder.ends_with(other.common_ending) || !other.folder.ends_with(one.common_ending);
  return (one.command != other.command) + (one.hosts != other.hosts) + folders_differ >= 2;
}

}  // namespace epocharray
