#include "launcher/link/folder_checks.h"

#include <fmt/format.h>
#include <grp.h>
#include <pwd.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <array>
#include <optional>

#include "epocharray/errors.hpp"
#include "launcher/link/store_folder.h"
#include "platform/disk/other_writers.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

constexpr const char* kTrustVariable = "EPOCHARRAY_TRUST_PARENTS";

/// By the numbers that statfs gives.
constexpr std::pair<uint32_t, const char*> kNetworkFileSystems[] = {
    {0x00006969, "NFS"},      {0x0BD00BD0, "Lustre"}, {0x47504653, "GPFS"}, {0x19830326, "BeeGFS"},
    {0x00C36400, "Ceph"},     {0xFF534D42, "CIFS"},   {0xFE534D42, "SMB"},  {0x5346414F, "AFS"},
    {0x6B414653, "AFS"},      {0xAAD7AAEA, "PanFS"},  {0x01161970, "GFS2"}, {0x7461636F, "OCFS2"},
    {0x20030528, "OrangeFS"}, {0x18031977, "WekaFS"}};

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

bool others_can_write(const struct stat& status) {
  return (status.st_mode & S_IWOTH) != 0 ||
         ((status.st_mode & S_IWGRP) != 0 && !is_users_own_group(status.st_gid));
}

[[noreturn]] void refuse(const fs::path& path, std::string_view fault, std::string_view remedy) {
  throw UsageError(fmt::format(
      "{} {}, who could then read or change the store. Choose a --dir that only you can change, "
      "such as a new folder in /tmp{}",
      path.string(), fault, remedy));
}

void check_owner(const fs::path& path, const struct stat& status, std::string_view remedy = "") {
  if (!is_trusted(status.st_uid)) refuse(path, "belongs to another user", remedy);
}

[[noreturn]] void refuse_as_writable(const fs::path& path, std::string_view remedy = "") {
  refuse(path, "is open to writes by other users",
         fmt::format("{}, or run: chmod go-w {}", remedy, path.string()));
}

}  // namespace

void check_way_is_safe(const fs::path& path) {
  // This variable allows a store below a folder that a group shares (no gain was measured). It is
  // off since whoever can write there can swap the store for another. Set it if you trust them all
  // (journal/bugs/store-in-a-strangers-folder.md).
  if (const char* trust = getenv(kTrustVariable); trust != nullptr && *trust != '\0') return;
  const std::string remedy = fmt::format(
      ", or set {}=1 if you trust all who can change the folders above --dir", kTrustVariable);
  fs::path here;
  for (const fs::path& name : fs::absolute(path)) {
    if (name.empty() || name == ".") continue;
    // In a sticky folder, such as /tmp, others can't touch what is not theirs.
    if (const auto above = status_of(here / ".");
        !here.empty() && above && others_can_write(*above) && (above->st_mode & S_ISVTX) == 0) {
      refuse_as_writable(here, remedy);
    }
    here /= name;
    const auto status = status_of(here);
    if (!status) return;
    check_owner(here, *status, remedy);
    // `exists` throws if links go round in a circle.
    if (S_ISLNK(status->st_mode) && fs::exists(here)) {
      check_way_is_safe(here.parent_path() / fs::read_symlink(here));
    }
  }
}

void check_is_private(const fs::path& folder) {
  check_way_is_safe(folder);
  if (const auto status = status_of(folder / ".")) {
    check_owner(folder, *status);
    if (others_can_write(*status)) refuse_as_writable(folder);
  }
  // It may have been open in the past.
  std::error_code not_there;
  for (const fs::path& entry : fs::directory_iterator(folder, not_there)) {
    if (const auto status = status_of(entry); status && is_a_stores_name(entry.filename())) {
      check_owner(entry, *status);
    }
  }
}

void check_disk_is_own(const fs::path& folder, const std::string& self,
                       const std::vector<std::string>& hosts) {
  if (hosts == std::vector{self}) return;
  const auto refuse_as_shared = [&](const std::string& sign) {
    throw UsageError(fmt::format(
        "{} {}, so both copies of each block would be lost with one disk or file server. Give "
        "--dir a folder on each host's own disk, or add --shared-disk if you mean to rely on that "
        "one",
        folder.parent_path().string(), sign));
  };
  if (struct statfs system{}; statfs(folder.c_str(), &system) == 0) {
    for (const auto& [type, name] : kNetworkFileSystems) {
      if (uint32_t(system.f_type) == type) refuse_as_shared(fmt::format("is on {}", name));
    }
  }
  for (const std::string& host : hosts) {
    if (host != self && has_had_a_launcher(folder.parent_path() / host)) {
      refuse_as_shared(fmt::format("has the folder of the host {} too", host));
    }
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
