#include "ledger/agent/job_identity.h"

namespace epocharray {

bool could_be_a_folder_of(const JobIdentity& job, const std::string& folder) {
  return folder.starts_with(job.common_start) && folder.ends_with(job.common_ending);
}

void JobIdentity::learn_from(const JobIdentity& other) {
  if (other.command != command) return;
  if (!has_compared_folders) common_start = common_ending = folder;
  has_compared_folders = true;
  while (!other.folder.starts_with(common_start)) {
    common_start.pop_back();
    common_start.erase(common_start.rfind('/') + 1);
  }
  while (!other.folder.ends_with(common_ending)) common_ending.erase(0, common_ending.find('/', 1));
}

bool are_different_jobs(const JobIdentity& one, const JobIdentity& other) {
  // Neither has heard from another host of its job, so nothing shows that its folders vary.
  if (!one.has_compared_folders && !other.has_compared_folders && one.hosts != other.hosts)
    return one.command != other.command || one.folder != other.folder;
  const bool folders_differ =
      !could_be_a_folder_of(other, one.folder) || !could_be_a_folder_of(one, other.folder);
  return (one.command != other.command) + (one.hosts != other.hosts) + folders_differ >= 2;
}

}  // namespace epocharray
