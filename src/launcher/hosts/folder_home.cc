#include "launcher/hosts/folder_home.h"

#include <numeric>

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
    is_sure_ = is_copy || note->at("folder") == identity_of(folder_);
  } catch (const std::exception&) {
    // A note that can't be read tells nothing, and is made again.
  }
}

std::optional<fs::path> FolderHome::counterpart_of(const fs::path& dir) const {
  // The start of the path, which has stayed as it was, may differ from host to host.
  const auto changed = std::ranges::mismatch(folder_, home_).in1;
  const fs::path other = dir / folder_.filename();
  auto ending = other.end();
  std::ranges::advance(ending, -std::distance(changed, folder_.end()), other.begin());
  const fs::path start = std::accumulate(folder_.begin(), changed, fs::path(), std::divides());
  const fs::path place = std::accumulate(ending, other.end(), start, std::divides());
  std::error_code not_there;
  if (fs::equivalent(place, folder_, not_there) || fs::equivalent(place, home_, not_there))
    return std::nullopt;
  return place;
}

void FolderHome::settle(uint32_t copyings) {
  const std::string note = with_checksum(nlohmann::json{
      {"path", json_of_path(folder_)}, {"folder", identity_of(folder_)}, {"copyings", copyings}});
  if (!is_sure_ || read_file(folder_ / kHomeFile) != note)
    replace_file(folder_ / kHomeFile, note, Durability::synced);
  home_ = folder_;
  copyings_ = copyings;
  is_sure_ = true;
}

}  // namespace epocharray
