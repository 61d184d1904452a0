#include "launcher/link/linked_folders.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <optional>
#include <vector>

#include "base/files.h"
#include "base/switches.h"
#include "epocharray/errors.hpp"
#include "launcher/link/store_folder.h"
#include "storage/store/files.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

/// It has the fields of an `Owner`, with a zero byte between them, since a path may have any other.
constexpr const char* kOwnerFile = "owner";
constexpr const char* kMovedVariable = "EPOCHARRAY_STORE_WAS_MOVED";

struct Owner {
  std::string identity;  ///< Of `dir`. A renaming keeps it, and a copy does not.
  fs::path dir;
  fs::path worker;
};

std::optional<Owner> read_owner(const fs::path& folder) try {
  const std::string note = read_file(folder / kOwnerFile).value_or("");
  const std::vector<std::string> fields = absl::StrSplit(note, '\0');
  if (fields.size() != 3) return std::nullopt;
  return Owner{fields[0], fields[1], fields[2]};
} catch (const std::system_error&) {
  return std::nullopt;
}

fs::path blocks_in(const fs::path& folder) { return folder / store::name_of(store::kBlocksFile); }

/// Where the owner is now, if it still leads to `folder`: in its old place, or renamed beside it.
std::optional<fs::path> find(const Owner& owner, const fs::path& folder) {
  std::error_code not_there;
  const auto leads_there = [&](const fs::path& dir) {
    return fs::equivalent(dir / owner.worker, folder, not_there) ||
           fs::equivalent(blocks_in(dir / owner.worker), blocks_in(folder), not_there);
  };
  for (const fs::path& dir : fs::directory_iterator(owner.dir.parent_path(), not_there)) {
    if (leads_there(dir) && identity_of(dir) == owner.identity) return dir;
  }
  return leads_there(owner.dir) ? std::optional(owner.dir) : std::nullopt;
}

}  // namespace

bool is_linked(const fs::path& dir, const fs::path& worker) {
  std::error_code unreadable;
  if (fs::canonical(dir / worker, unreadable) != dir / worker) return true;
  // As after `cp -as` or `cp -al`.
  const fs::path blocks = blocks_in(dir / worker);
  return fs::is_symlink(blocks, unreadable) ||
         (fs::hard_link_count(blocks, unreadable) > 1 && !unreadable);
}

void check_belongs_to(const fs::path& dir, const fs::path& worker, bool ran_elsewhere) {
  const std::optional<Owner> owner = read_owner(dir / worker);
  if (owner && owner->identity == identity_of(dir)) return;
  const std::optional<fs::path> original = owner ? find(*owner, dir / worker) : std::nullopt;
  if (!original) {
    // An original that has been moved away looks just like one that has been removed.
    if (!(owner || ran_elsewhere) || !has_written_files(dir / worker) ||
        is_switched_on(kMovedVariable))
      return;
    throw UsageError(fmt::format(
        "{} leads through a link to a folder that another --dir has used. If this store is a copy, "
        "a job here would overwrite its original: copy it with `cp -aL`, which follows links. If "
        "it "
        "was only moved, run this job with {}=1",
        (dir / worker).string(), kMovedVariable));
  }
  if (fs::equivalent(*original, dir)) return;
  throw UsageError(fmt::format(
      "{} leads through a link to a folder of the store in {}, which a job here would overwrite. "
      "Give that --dir, or copy it with `cp -aL`, which follows links",
      (dir / worker).string(), original->string()));
}

void note_belongs_to(const fs::path& dir, const fs::path& worker) try {
  const std::string note = identity_of(dir) + '\0' + dir.string() + '\0' + worker.string();
  const fs::path file = dir / worker / kOwnerFile;
  if (read_file(file) != note) replace_file(file, note, Durability::cached);
} catch (const std::system_error&) {
  // The next job tries again.
}

}  // namespace epocharray
