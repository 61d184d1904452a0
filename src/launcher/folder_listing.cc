#include "launcher/folder_listing.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include "launcher/link/file_states.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

// Every host lists the folder at each start, so there must be bounds.
/// A subfolder whose entries would exceed this goes by its own time, which shows new names only.
constexpr size_t kMaxEntries = 1 << 16;
constexpr size_t kMaxReadFiles = 1024;
constexpr uintmax_t kMaxReadBytesInAll = 64 << 20;

}  // namespace

uint64_t FolderListing::key_of(const fs::path& within) { return digest_of_text(within.native()); }

std::vector<fs::path> FolderListing::entries_of(const fs::path& within, const Keys& except) {
  const auto [names, is_new] = names_.try_emplace(within);
  if (std::error_code error; is_new) {
    for (fs::directory_iterator each(folder_ / within, error); each != end(each);
         each.increment(error)) {
      if (!is_left_out_(each->path())) names->second.insert(within / each->path().filename());
    }
  }
  std::vector<fs::path> paths(names->second.begin(), names->second.end());
  std::erase_if(paths, [&](const fs::path& path) { return except.contains(key_of(path)); });
  return paths;
}

FolderListing::Entry& FolderListing::entry(const fs::path& within) {
  const auto [entry, is_new] = entries_.try_emplace(within);
  if (struct stat status{}; is_new && stat((folder_ / within).c_str(), &status) == 0) {
    const std::string size_and_time =
        fmt::format("{} {}.{}", status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
    entry->second = {
        S_ISDIR(status.st_mode), S_ISREG(status.st_mode), uintmax_t(status.st_size), size_and_time,
        fmt::format("{} {}.{}", size_and_time, status.st_ctim.tv_sec, status.st_ctim.tv_nsec)};
  }
  return entry->second;
}

/// Breadth first, and by name.
void FolderListing::walk(const Keys& except, const Visit& visit) {
  std::vector<fs::path> paths = entries_of({}, except);
  for (size_t index = 0; index < paths.size(); ++index) {
    Entry& found = entry(paths[index]);
    bool is_opened = found.is_folder && paths.size() < kMaxEntries;
    if (is_opened) {
      const std::vector<fs::path> below = entries_of(paths[index], except);
      is_opened = paths.size() + below.size() <= kMaxEntries;
      if (is_opened) paths.insert(paths.end(), below.begin(), below.end());
    }
    visit(paths[index], found, is_opened);
  }
}

uint64_t FolderListing::digest(const Keys& except) {
  std::string text;
  size_t files_left = kMaxReadFiles;
  uintmax_t bytes_left = kMaxReadBytesInAll;
  walk(except, [&](const fs::path& within, Entry& found, bool is_opened) {
    text += within.native() + '\0';
    if (is_opened) return;
    if (!found.is_file || files_left == 0 || found.bytes > bytes_left) {
      text += found.stamp + '\0';
      return;
    }
    --files_left;
    bytes_left -= found.bytes;
    if (!found.contents) found.contents = state_of_file(folder_ / within, kMaxReadBytesInAll);
    text += *found.contents + '\0';
  });
  return digest_of_text(text);
}

std::map<uint64_t, std::string> FolderListing::sizes_and_times(const Keys& except) {
  std::map<uint64_t, std::string> all;
  walk(except, [&](const fs::path& within, const Entry& found, bool is_opened) {
    all[key_of(within)] = is_opened ? "" : found.size_and_time;
  });
  return all;
}

std::vector<fs::path> FolderListing::folders(const Keys& except) {
  std::vector<fs::path> all{{}};
  walk(except, [&](const fs::path& within, const Entry&, bool is_opened) {
    if (is_opened) all.push_back(within);
  });
  return all;
}

}  // namespace epocharray
