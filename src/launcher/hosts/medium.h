// What a folder's files lie on in the end, as far as Linux shows it. A host's copies count as one
// of two only on a disk that no other host's share, and that outlasts a loss of power.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/settings.h"

namespace epocharray {

/// Any medium but a disk of the host's own. A virtual machine's disk looks like one of those.
struct Medium {
  enum class Kind {
    may_be_shared,  ///< Its server may hold other hosts' disks too.
    file_server,
    memory,
  };
  Kind kind;
  std::string name;  ///< Such as "iSCSI (sdb)".
};

/// Those beneath the file system of `path`. Empty if it has only the host's own disks.
std::vector<Medium> media_of(const std::filesystem::path& path);
/// The same for a block device, which is given by its folder in `sysfs`.
std::vector<Medium> media_of_device(const std::filesystem::path& device,
                                    const std::filesystem::path& sysfs = "/sys");

/// For a host's folder in a job on several hosts, and its workers' folders, which may have disks of
/// their own. Throws UsageError unless they lie on own disks, or the operator has allowed the rest.
void check_media(const std::filesystem::path& folder, const Settings& settings);

}  // namespace epocharray
