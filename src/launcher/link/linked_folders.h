// A worker's folder may be a link to a disk of its own. A copy of the store that keeps the link
// would write into the original's blocks. So each worker's folder has a note of the --dir that it
// belongs to.
#pragma once

#include <filesystem>

namespace epocharray {

/// In all of these, `dir` is a canonical --dir, and `worker` is a folder's path relative to it.
bool is_linked(const std::filesystem::path& dir, const std::filesystem::path& worker);

/// Throws UsageError if the folder belongs to another --dir, which may still lead to it. For a
/// folder without a note, the sign of that is that the store's last job `ran_elsewhere`.
void check_belongs_to(const std::filesystem::path& dir, const std::filesystem::path& worker,
                      bool ran_elsewhere);

/// Does nothing if the folder can't be written. Its worker reports that.
void note_belongs_to(const std::filesystem::path& dir, const std::filesystem::path& worker);

}  // namespace epocharray
