#include "launcher/link/folder_checks.h"

#include <fmt/format.h>
#include <grp.h>
#include <pwd.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <array>
#include <optional>

#include "base/switches.h"
#include "checkpoint/format/names.h"
#include "epocharray/errors.hpp"
#include "launcher/link/file_systems.h"
#include "launcher/link/store_folder.h"
#include "platform/disk/other_writers.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

constexpr const char* kTrustVariable = "EPOCHARRAY_TRUST_PARENTS";
constexpr const char* kTrustCheckpointsVariable = "EPOCHARRAY_TRUST_CHECKPOINTS";

/// Of a link itself, and not of its target.
std::optional<struct stat> status_of(const fs::path& path) {
  struct stat status {};
  if (lstat(path.c_str(), &status) != 0) return std::nullopt;
  return status;
}

/// In a container root may go by another number, but it still owns "/".
bool is_trusted(uid_t user) {
  return user == geteuid() || user == 0 || user == status_of("/").value().st_uid;
}

/// Many systems give each user a group of the same name, and let it write to that user's folders.
bool is_users_own_group(gid_t id) {
  std::array<char, 4096> user_bytes{}, group_bytes{};
  passwd user{}, *has_user = nullptr;
  group own{}, *has_group = nullptr;
  getpwuid_r(geteuid(), &user, user_bytes.data(), user_bytes.size(), &has_user);
  getgrgid_r(id, &own, group_bytes.data(), group_bytes.size(), &has_group);
  return has_user != nullptr && has_group != nullptr && user.pw_gid == id &&
         std::string_view(user.pw_name) == own.gr_name && own.gr_mem[0] == nullptr;
}

/// With an ACL, the group's bits are its mask, which also stands for the users that it names.
bool others_may(mode_t others_bit, const fs::path& path, const struct stat& status) {
  if ((status.st_mode & others_bit) != 0) return true;
  if ((status.st_mode & others_bit << 3) == 0) return false;
  return !is_users_own_group(status.st_gid) ||
         getxattr(path.c_str(), "system.posix_acl_access", nullptr, 0) > 0;
}

/// What a folder is trusted with.
struct Use {
  const char* risk;
  const char* choice;
  bool (*has_name)(const std::string& name);
};

bool is_a_checkpoints_name(const std::string& name) {
  return checkpoint::parse_name(name) || checkpoint::is_name_of_mark(name) ||
         checkpoint::last_head_among({name}) != 0;
}

constexpr Use kStore{"read or change the store",
                     "a --dir that only you can change, such as a new folder in /tmp",
                     is_a_stores_name};
constexpr Use kCheckpoints{
    "change the checkpoints, and so run code as you",
    "a folder that only you can change, or set "
    "EPOCHARRAY_TRUST_CHECKPOINTS=1 if you trust all who can change this one",
    is_a_checkpoints_name};

[[noreturn]] void refuse(const Use& use, const fs::path& path, std::string_view fault,
                         std::string_view remedy) {
  throw UsageError(fmt::format("{} {}, who could then {}. Choose {}{}", path.string(), fault,
                               use.risk, use.choice, remedy));
}

void check_owner(const Use& use, const fs::path& path, const struct stat& status,
                 std::string_view remedy = "") {
  if (!is_trusted(status.st_uid)) refuse(use, path, "belongs to another user", remedy);
}

[[noreturn]] void refuse_as_writable(const Use& use, const fs::path& path,
                                     std::string_view remedy = "") {
  refuse(use, path, "is open to writes by other users",
         fmt::format("{}, or run: chmod go-w {}", remedy, path.string()));
}

void check_way(const Use& use, const fs::path& path) {
  // This variable allows a store below a folder that a group shares (no gain was measured). It is
  // off since whoever can write there can swap the store for another. Set it if you trust them all
  // (journal/bugs/store-in-a-strangers-folder.md).
  if (is_switched_on(kTrustVariable)) return;
  const std::string remedy = fmt::format(
      ", or set {}=1 if you trust all who can change the folders above it", kTrustVariable);
  fs::path here;
  for (const fs::path& name : fs::absolute(path)) {
    if (name.empty() || name == ".") continue;
    // In a sticky folder, such as /tmp, others can't touch what is not theirs.
    if (const auto above = status_of(here / "."); !here.empty() && above &&
                                                  others_may(S_IWOTH, here, *above) &&
                                                  (above->st_mode & S_ISVTX) == 0) {
      refuse_as_writable(use, here, remedy);
    }
    here /= name;
    const auto status = status_of(here);
    if (!status) return;
    check_owner(use, here, *status, remedy);
    // `exists` throws if links go round in a circle.
    if (S_ISLNK(status->st_mode) && fs::exists(here)) {
      check_way(use, here.parent_path() / fs::read_symlink(here));
    }
  }
}

void check_folder(const Use& use, const fs::path& folder) {
  const auto own = status_of(folder / ".");
  if (own) check_owner(use, fs::canonical(folder), *own);  // No trust in its parents would help.
  check_way(use, folder);
  if (!own) return;
  if (others_may(S_IWOTH, folder, *own)) refuse_as_writable(use, folder);
  // It may have been open in the past.
  const bool may_others_enter = others_may(S_IXOTH, folder, *own);
  std::error_code not_there;
  for (const fs::path& entry : fs::directory_iterator(folder, not_there)) {
    const auto status = use.has_name(entry.filename()) ? status_of(entry) : std::nullopt;
    if (!status) continue;
    check_owner(use, entry, *status);
    if (may_others_enter && !S_ISLNK(status->st_mode) && others_may(S_IWOTH, entry, *status)) {
      refuse(use, entry, "is open to writes by other users",
             ", or run: chmod -R go-w " + folder.string());
    }
  }
}

}  // namespace

void check_way_is_safe(const fs::path& path) { check_way(kStore, path); }

void check_is_private(const fs::path& folder) { check_folder(kStore, folder); }

void check_checkpoints_are_private(const fs::path& folder) {
  // This variable allows a start from a colleague's checkpoint (no gain was measured). It is off
  // since a Python job unpickles what a checkpoint holds. Set it if you would run that colleague's
  // programs (journal/bugs/checkpoint-in-a-strangers-folder-is-unpickled.md).
  if (!is_switched_on(kTrustCheckpointsVariable)) check_folder(kCheckpoints, folder);
}

void make_folder_for_checkpoints(const fs::path& folder) {
  check_checkpoints_are_private(folder);
  make_private_folder(folder);
  check_checkpoints_are_private(folder);  // Another user may have been quicker.
}

void check_has_no_checkpoints(const fs::path& dir) {
  bool has_any = false;
  std::error_code unreadable;
  if (has_had_a_launcher(dir)) return;
  for (const fs::path& entry : fs::directory_iterator(dir, unreadable)) {
    if (has_had_a_launcher(entry)) return;
    has_any |= checkpoint::parse_name(entry.filename()).has_value();
  }
  if (!has_any) return;
  throw UsageError(fmt::format(
      "{0} is a folder of checkpoints, and no store. Nothing was changed. To run a job on its "
      "arrays, give --from {0} and a new --dir",
      dir.string()));
}

void check_disk_is_own(const fs::path& folder, const std::string& self,
                       const std::vector<std::string>& hosts) {
  for (const std::string& host : hosts) {
    const fs::path other = folder.parent_path() / host;
    if (host == self || !has_had_a_launcher(other)) continue;
    // This host may have had that name. On a network, another host's lock may not show.
    if (!has_workers_data(other) && !is_in_use(other) && !is_on_network(other)) continue;
    throw UsageError(fmt::format(
        "{} has the folder of the host {} too, so both copies of each block would be lost with one "
        "disk or file server. Give --dir a folder on each host's own disk, or add --shared-disk if "
        "you mean to rely on that one",
        folder.parent_path().string(), host));
  }
}

void check_is_on_a_volume(const fs::path& folder) {
  if (!hides_mappings(folder)) return;
  throw UsageError(fmt::format(
      "{} is on overlayfs, as in a container without a volume. A store on several hosts needs a "
      "real volume: a worker can't tell there whether another program has its files mapped, and "
      "the data would go with the container. Give --dir a folder on a volume. For a trial, in "
      "which no other program writes to the store, set EPOCHARRAY_NO_MAPPED_WRITERS=1",
      folder.string()));
}

}  // namespace epocharray
