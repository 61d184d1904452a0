// What a folder's files lie on in the end, as far as Linux shows it. A host's copies count as one
// of two only on a disk that no other host's share, and that outlasts a loss of power.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/settings.h"
#include "launcher/link/file_systems.h"

namespace epocharray {

/// Those beneath the file system of `path`. Empty if it has only the host's own disks.
std::vector<Medium> media_of(const std::filesystem::path& path);
/// The same for a block device, which is given by its folder in `sysfs`.
std::vector<Medium> media_of_device(const std::filesystem::path& device,
                                    const std::filesystem::path& sysfs = "/sys");

/// For a host's folder in a job on several hosts, and its workers' folders, which may have disks of
/// their own. Throws UsageError unless they lie on own disks, or the operator has allowed the rest.
void check_media(const std::filesystem::path& folder, const Settings& settings);

}  // namespace epocharray
