// Which folders a store and its checkpoints may use. Each check throws UsageError, and changes
// nothing.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace epocharray {

/// No other user may be able to replace a folder on the way to `path`, as far as those exist.
/// With EPOCHARRAY_TRUST_PARENTS, the user vouches for those folders.
void check_way_is_safe(const std::filesystem::path& path);

/// The same, and no other user may own the folder, or be able to write to it.
void check_is_private(const std::filesystem::path& folder);

/// The same for checkpoints that a job restores or adds to, if their folder exists. With
/// EPOCHARRAY_TRUST_CHECKPOINTS, the user vouches for it.
void check_checkpoints_are_private(const std::filesystem::path& folder);

/// Makes the folder unless it exists, with that check.
void make_folder_for_checkpoints(const std::filesystem::path& folder);

/// A new store in a folder of checkpoints would hide those from every reader.
void check_has_no_checkpoints(const std::filesystem::path& dir);

/// The hosts of a job must not keep their copies on one disk. `folder` is that of the host `self`.
/// It must be locked already, so that of two launchers that start at once, one sees the other.
void check_disk_is_own(const std::filesystem::path& folder, const std::string& self,
                       const std::vector<std::string>& hosts);

/// A host's part of a store on several must not be on overlayfs, where its workers can't rule out
/// that another program writes to their files. With EPOCHARRAY_NO_MAPPED_WRITERS, the user does.
void check_is_on_a_volume(const std::filesystem::path& folder);

}  // namespace epocharray
