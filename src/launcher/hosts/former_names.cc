#include "launcher/hosts/former_names.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cstdio>

#include "epocharray/errors.hpp"
#include "launcher/link/folder_checks.h"
#include "launcher/link/store_folder.h"
#include "monitoring/display/console.h"
#include "recovery/reopen/reopen.h"
#include "storage/store/inspect.h"
#include "storage/store/replay.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

/// The hosts' folders that have data.
std::set<fs::path> parts_in(const fs::path& dir) {
  std::set<fs::path> parts;
  std::error_code not_there;
  for (const fs::path& part : fs::directory_iterator(dir, not_there)) {
    // Another user's folder, such as lost+found at the top of a disk, can't be looked into.
    if (part.extension() != ".old" && access(part.c_str(), X_OK) == 0 && has_workers_data(part))
      parts.insert(part);
  }
  return parts;
}

/// The opening, the epoch and the generation of the folder's foremost disk.
using Progress = std::array<uint64_t, 3>;

Progress progress_of(const fs::path& part) {
  Progress foremost{};
  std::error_code not_there;
  for (const fs::path& folder : fs::directory_iterator(part, not_there)) {
    if (!folder.filename().string().starts_with("worker-")) continue;
    try {
      const DiskSummary disk = summarize_manifest(StoreInspector(folder).manifest(), folder);
      const uint64_t epoch = std::max(disk.committed().commit().epoch(), disk.under_way().epoch());
      foremost = std::max(
          foremost, {disk.ledger().incarnation().number(), epoch, disk.ledger().generation()});
    } catch (const std::runtime_error&) {
      // A disk that can't be read is worth the least.
    }
  }
  return foremost;
}

/// The others are those of hosts that were lost or drained.
void keep_newest(std::set<fs::path>& parts, size_t count) {
  if (parts.size() <= count) return;
  std::multimap<Progress, fs::path> by_age;
  for (const fs::path& part : parts) by_age.emplace(progress_of(part), part);
  for (auto old = by_age.begin(); parts.size() > count; ++old) parts.erase(old->second);
}

/// The result is the same whichever of the other hosts have taken their folders yet.
std::optional<fs::path> choose(std::set<fs::path> parts, const fs::path& dir, const HostList& hosts,
                               bool is_shared) {
  const fs::path own = dir / hosts.self;
  if (parts.contains(own) || is_in_use(own) || (is_shared && hosts.order() == hosts.hosts.size()))
    return std::nullopt;
  // On a shared disk, the listed hosts without a folder take those without a host, in turn.
  size_t turn = 0, takers = 0;
  // Several folders of listed hosts show a shared disk, which the caller refuses.
  const bool may_have_swapped = !is_shared && parts.size() == 1 && !fs::exists(own);
  for (size_t order = 0; order < hosts.hosts.size() && !may_have_swapped; ++order) {
    const bool has_part = parts.erase(dir / hosts.hosts[order]) != 0;
    takers += !has_part;
    turn += is_shared && order < hosts.order() && !has_part;
  }
  std::erase_if(parts, is_in_use);
  if (turn >= parts.size()) return std::nullopt;
  if (is_shared) keep_newest(parts, takers);
  const fs::path& former = *std::next(parts.begin(), std::ptrdiff_t(turn));
  if (!is_shared && parts.size() > 1) {
    throw UsageError(fmt::format(
        "{} and {} both hold parts of a store, from jobs in which hosts had those names. Rename "
        "this host's to {}, or choose another --dir for a new store",
        former.string(), parts.rbegin()->string(), own.string()));
  }
  return former;
}

}  // namespace

void take_folder_of_former_name(const fs::path& dir, const HostList& hosts, bool is_shared) {
  // A folder that another host renames meanwhile may be missed under both names. Not every shared
  // file system has locks, so the choice counts only if the folders are the same after it.
  std::optional<fs::path> former;
  for (std::set<fs::path> parts = parts_in(dir), before; parts != before;
       before = std::exchange(parts, parts_in(dir))) {
    former = choose(parts, dir, hosts, is_shared);
  }
  if (!former) return;
  check_is_private(*former);
  const fs::path own = dir / hosts.self;
  const unsigned how = fs::exists(own) ? RENAME_EXCHANGE : 0;
  if (renameat2(AT_FDCWD, former->c_str(), AT_FDCWD, own.c_str(), how) != 0)
    throw_errno("give this host's name to", *former);
  monitoring::announce(LogLevel::info,
                       fmt::format("this host has got another name, so {} is now {}",
                                   former->string(), own.string()));
}

}  // namespace epocharray
