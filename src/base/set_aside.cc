#include "base/set_aside.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/files.h"
#include "base/free_space.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

/// A folder that is being filled file by file has this name until it is whole.
constexpr const char* kUnfinishedName = "moving";
constexpr const char* kGivenUpPrefix = "given-up-by-run-";

/// Other processes may move or remove folders meanwhile, so this never throws for one that is gone.
std::vector<fs::path> entries_of(const fs::path& folder, std::string_view prefix = "") {
  std::vector<fs::path> entries;
  std::error_code gone;
  for (fs::directory_iterator entry(folder, gone), end; entry != end; entry.increment(gone)) {
    if (entry->path().filename().string().starts_with(prefix)) entries.push_back(entry->path());
  }
  return entries;
}

uint64_t allocated_bytes_in(const fs::path& folder) {
  constexpr uint64_t kStatBlockBytes = 512;
  uint64_t bytes = 0;
  for (const fs::path& file : entries_of(folder)) {
    struct stat status {};
    if (stat(file.c_str(), &status) == 0 && S_ISREG(status.st_mode) && status.st_size > 0) {
      bytes += status.st_blocks * kStatBlockBytes;
    }
  }
  return bytes;
}

void add_set_aside(const fs::path& home, std::vector<SetAsideFolder>& found) {
  for (const fs::path& epoch : entries_of(home / kSetAsideName, "epoch-")) {
    for (const fs::path& worker : entries_of(epoch, "worker-")) {
      found.push_back({worker, allocated_bytes_in(worker)});
    }
  }
}

/// Where this worker's `set-aside` is. A link or a mount point gives a worker a disk of its own. It
/// must stay where it is, so there the old files are kept inside it.
fs::path home_of(const fs::path& data_folder) {
  struct statx status {};
  const bool must_stay =
      statx(AT_FDCWD, data_folder.c_str(), AT_SYMLINK_NOFOLLOW, STATX_TYPE, &status) == 0 &&
      (S_ISLNK(status.stx_mode) || (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0);
  return must_stay ? data_folder : data_folder.parent_path();
}

dev_t device_of(const fs::path& path) {
  struct stat status {};
  return stat(path.c_str(), &status) == 0 ? status.st_dev : 0;
}

std::vector<SetAsideFolder> set_aside_by(const fs::path& data_folder) {
  std::vector<SetAsideFolder> found;
  add_set_aside(home_of(data_folder), found);
  std::erase_if(found, [&](const SetAsideFolder& each) {
    return fs::path(each.path).filename() != data_folder.filename();
  });
  return found;
}

/// How many bytes the disk lacks, if this worker is to write `more_bytes`, and so is each other
/// worker on that disk whose folder is in one of `parts`.
uint64_t lacking_bytes(const fs::path& data_folder, uint64_t more_bytes,
                       const std::vector<fs::path>& parts) {
  const fs::path home = home_of(data_folder);
  uint64_t workers = 1;
  for (const fs::path& each : parts) {
    for (const fs::path& other : entries_of(each, "worker-"))
      workers += other != data_folder && device_of(other) == device_of(home);
  }
  const Descriptor opened(open(home.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const std::optional<FreeSpace> space = free_space_at(opened.get());
  if (!space) return 0;
  const uint64_t need_bytes = space->headroom_bytes + more_bytes * workers;
  return need_bytes - std::min(need_bytes, space->available_bytes);
}

}  // namespace

fs::path move_folder_aside(const fs::path& data_folder, std::span<const std::string> file_names,
                           uint64_t epoch) {
  const fs::path home = home_of(data_folder);
  const fs::path first = home / kSetAsideName / fmt::format("epoch-{}", epoch);
  fs::path group = first;
  for (int number = 2; fs::exists(fs::symlink_status(group / data_folder.filename())); ++number) {
    group = fmt::format("{}.{}", first.string(), number);
  }
  if (home == data_folder) {
    make_private_folder(group / kUnfinishedName);
    finish_moving_aside(data_folder, file_names);
    return group / data_folder.filename();
  }
  make_private_folder(group);
  // Another worker may have made these folders, and not yet synced their names.
  sync_folder(group.parent_path());
  sync_folder(home);
  fs::rename(data_folder, group / data_folder.filename());
  sync_folder(group);
  sync_folder(home);
  return group / data_folder.filename();
}

void finish_moving_aside(const fs::path& data_folder, std::span<const std::string> file_names) {
  for (const fs::path& group : entries_of(data_folder / kSetAsideName, "epoch-")) {
    const fs::path unfinished = group / kUnfinishedName;
    if (!fs::exists(unfinished)) continue;
    for (const fs::path& folder : {data_folder, group.parent_path(), group}) sync_folder(folder);
    for (const std::string& name : file_names) {
      if (fs::exists(data_folder / name) && !fs::exists(unfinished / name)) {
        fs::rename(data_folder / name, unfinished / name);
      }
    }
    sync_folder(unfinished);
    sync_folder(data_folder);
    fs::rename(unfinished, group / data_folder.filename());
    sync_folder(group);
  }
}

std::vector<SetAsideFolder> find_set_aside(const fs::path& folder) {
  std::vector<SetAsideFolder> found;
  add_set_aside(folder, found);
  for (const fs::path& part : entries_of(folder)) {
    add_set_aside(part, found);
    for (const fs::path& worker : entries_of(part, "worker-")) add_set_aside(worker, found);
  }
  std::ranges::sort(found, {}, &SetAsideFolder::path);
  return found;
}

void discard(const SetAsideFolder& folder) {
  erase_folder(folder.path);
  std::error_code not_empty;
  fs::remove(fs::path(folder.path).parent_path(), not_empty);
}

void mark_given_up(const fs::path& old_folder, uint64_t run) {
  write_file(old_folder / fmt::format("{}{}", kGivenUpPrefix, run), "", Durability::synced);
  sync_folder(old_folder);
}

std::vector<SetAsideFolder> find_given_up(const fs::path& data_folder, uint64_t run) {
  std::vector<SetAsideFolder> found = set_aside_by(data_folder);
  std::erase_if(found, [&](const SetAsideFolder& each) {
    std::error_code gone;
    return !fs::exists(fmt::format("{}/{}{}", each.path, kGivenUpPrefix, run), gone);
  });
  return found;
}

GivenUp look_at_given_up(const fs::path& data_folder, uint64_t run) {
  const std::vector<SetAsideFolder> found = find_given_up(data_folder, run);
  if (found.empty()) return GivenUp::none;
  const uint64_t old_bytes = std::ranges::max(found, {}, &SetAsideFolder::bytes).bytes;
  const uint64_t bytes = allocated_bytes_in(data_folder);
  std::vector<fs::path> parts{data_folder.parent_path()};
  if (parts[0].filename().string().starts_with("machine-"))  // Pretend machines share a disk.
    parts = entries_of(parts[0].parent_path(), "machine-");
  const uint64_t more_bytes = std::max(old_bytes * 3 / 2, 2 * bytes) - bytes;
  return lacking_bytes(data_folder, more_bytes, parts) > 0 ? GivenUp::is_in_the_way
                                                           : GivenUp::is_kept;
}

std::string why_no_room_to_refill(const fs::path& data_folder) {
  if (allocated_bytes_in(data_folder) > 0) return "";
  std::vector<SetAsideFolder> kept = set_aside_by(data_folder);
  std::erase_if(kept,
                [](const auto& each) { return !entries_of(each.path, kGivenUpPrefix).empty(); });
  if (kept.empty()) return "";
  const SetAsideFolder& largest = *std::ranges::max_element(kept, {}, &SetAsideFolder::bytes);
  // The machine's other workers most likely come back with this one.
  const uint64_t lack_bytes =
      lacking_bytes(data_folder, largest.bytes, {data_folder.parent_path()});
  if (lack_bytes == 0) return "";
  return fmt::format(
      "there is no room to refill {} beside its old folder, which is kept in {}. That takes {} "
      "more free bytes, so this worker stays out. Make room, or free the old folder with "
      "`epocharray discard --dir DIR` on this host",
      data_folder.string(), largest.path, lack_bytes);
}

}  // namespace epocharray
