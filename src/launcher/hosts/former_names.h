// Each host's folder in --dir has the host's name, and hosts may get other names between two jobs.
#pragma once

#include <filesystem>

#include "launcher/hosts/host_list.h"

namespace epocharray {

/// If this host has no folder with data in `dir`, and there is one of a name that is no longer
/// listed, this makes it the host's own. Throws UsageError if it is not clear which. If `dir`
/// `is_shared`, all hosts may call it at once, and they take the newest folders.
void take_folder_of_former_name(const std::filesystem::path& dir, const HostList& hosts,
                                bool is_shared);

}  // namespace epocharray
