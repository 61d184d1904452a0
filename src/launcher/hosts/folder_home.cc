#include "launcher/hosts/folder_home.h"

#include <numeric>
#include <ranges>

#include "launcher/link/checked_json.h"
#include "launcher/link/store_folder.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

constexpr const char* kHomeFile = "launcher.home";

}  // namespace

FolderHome::FolderHome(fs::path folder) : folder_(std::move(folder)) {
  try {
    const std::optional<nlohmann::json> note = read_checked_json(folder_ / kHomeFile);
    if (!note) return;
    copyings_ = note->at("copyings");
    const fs::path home = path_in(note->at("path"));
    // A folder has its host's name, and a path on another host means nothing here.
    if (home.filename() == folder_.filename()) home_ = home;
    const bool is_copy = has_workers_data(home_) && !fs::equivalent(home_, folder_) &&
                         note->at("folder") == identity_of(home_);
    copyings_ += is_copy;
    if (!is_copy) copy_id_ = note->value("copy_id", uint64_t{0});
    is_sure_ = is_copy || note->at("folder") == identity_of(folder_);
  } catch (const std::exception&) {
    // A note that can't be read tells nothing, and is made again.
  }
}

std::optional<fs::path> FolderHome::counterpart_of(const fs::path& dir) const {
  if (home_ == folder_) return std::nullopt;
  // The start of the path, which has stayed as it was, may differ from host to host.
  const auto changed = std::ranges::mismatch(folder_, home_).in1;
  const fs::path other = dir.relative_path();
  for (auto first = other.begin(); first != other.end(); ++first) {
    const fs::path ending = std::accumulate(first, other.end(), fs::path(), std::divides());
    std::optional<fs::path> found;
    fs::path start;
    for (const fs::path& name : std::ranges::subrange(folder_.begin(), changed)) {
      start /= name;
      const fs::path place = start / ending / folder_.filename();
      std::error_code not_there;
      if (fs::equivalent(place, folder_, not_there) || fs::equivalent(place, home_, not_there))
        return std::nullopt;
      if (fs::is_directory(place, not_there) && has_workers_data(place)) found = place;
    }
    if (found) return found;
  }
  return std::nullopt;
}

void FolderHome::settle(uint32_t copyings, uint64_t copy_id) {
  const std::string note = with_checksum(nlohmann::json{{"path", json_of_path(folder_)},
                                                        {"folder", identity_of(folder_)},
                                                        {"copyings", copyings},
                                                        {"copy_id", copy_id}});
  if (!is_sure_ || read_file(folder_ / kHomeFile) != note)
    replace_file(folder_ / kHomeFile, note, Durability::synced);
  home_ = folder_;
  copyings_ = copyings;
  copy_id_ = copy_id;
  is_sure_ = true;
}

}  // namespace epocharray
