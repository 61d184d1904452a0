#include "launcher/hosts/folder_home.h"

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
    const bool is_copy = home.filename() == folder_.filename() && has_workers_data(home) &&
                         !fs::equivalent(home, folder_) && note->at("folder") == identity_of(home);
    copyings_ += is_copy;
    is_sure_ = is_copy || note->at("folder") == identity_of(folder_);
  } catch (const std::exception&) {
    // A note that can't be read tells nothing, and is made again.
  }
}

void FolderHome::settle(uint32_t copyings) {
  const std::string note = with_checksum(nlohmann::json{
      {"path", json_of_path(folder_)}, {"folder", identity_of(folder_)}, {"copyings", copyings}});
  if (!is_sure_ || read_file(folder_ / kHomeFile) != note)
    replace_file(folder_ / kHomeFile, note, Durability::synced);
  copyings_ = copyings;
  is_sure_ = true;
}

}  // namespace epocharray
