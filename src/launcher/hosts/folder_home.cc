#include "launcher/hosts/folder_home.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/hash.h"
#include "launcher/link/checked_json.h"
#include "launcher/link/store_folder.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

constexpr const char* kHomeFile = "launcher.home";

uint32_t digest_of(std::string_view text) { return checksum(std::as_bytes(std::span(text))) | 1; }

/// The start and the end that both paths have may differ from host to host, and so are left out.
uint32_t digest_of_change(std::string_view from, std::string_view to) {
  if (from == to) return 0;
  int depth = 0;
  for (; !from.empty() && to.starts_with(from.front()); from.remove_prefix(1), to.remove_prefix(1))
    depth += from.front() == '/';
  for (; !from.empty() && to.ends_with(from.back()); from.remove_suffix(1)) to.remove_suffix(1);
  return digest_of(fmt::format("{} {} {}{}", depth, from.size(), from, to));
}

}  // namespace

FolderHome::FolderHome(fs::path folder) : folder_(std::move(folder)) {
  try {
    const std::optional<nlohmann::json> note = read_checked_json(folder_ / kHomeFile);
    if (!note) return;
    copyings_ = note->at("copyings");
    const fs::path home = path_in(note->at("path"));
    const bool is_copy = has_workers_data(home) && !fs::equivalent(home, folder_) &&
                         note->at("folder") == identity_of(home);
    copyings_ += is_copy;
    if (!is_copy) copy_id_ = note->value("copy_id", uint64_t{0});
    new_change_ = digest_of_change(home.parent_path().native(), folder_.parent_path().native());
    copying_change_ = is_copy ? new_change_ : note->value("copying_change", 0U);
    former_dir_ = digest_of(home.parent_path().native());
    is_sure_ = is_copy || note->at("folder") == identity_of(folder_);
    has_changed_hosts_ = is_sure_ && !is_copy && home.filename() != folder_.filename();
  } catch (const std::exception&) {
    // A note that can't be read tells nothing, and is made again.
  }
}

PathChange FolderHome::path_change() const {
  return {former_dir_, new_change_ != 0 ? new_change_ : copying_change_};
}

bool FolderHome::has_gone_elsewhere(PathChange other) const {
  // Where each host has a --dir of its own, a disk that changes hosts changes its path too. But
  // only the very same folder is known to be of no other copy.
  if (has_changed_hosts_ && other.from != former_dir_) return false;
  return new_change_ != 0 && other.change != 0 && other.change != new_change_ &&
         other.change != copying_change_;
}

void FolderHome::settle(uint32_t copyings, uint64_t copy_id) {
  const std::string note = with_checksum(nlohmann::json{{"path", json_of_path(folder_)},
                                                        {"folder", identity_of(folder_)},
                                                        {"copyings", copyings},
                                                        {"copy_id", copy_id},
                                                        {"copying_change", copying_change_}});
  if (!is_sure_ || read_file(folder_ / kHomeFile) != note)
    replace_file(folder_ / kHomeFile, note, Durability::synced);
  new_change_ = 0;
  copyings_ = copyings;
  copy_id_ = copy_id;
  is_sure_ = true;
}

}  // namespace epocharray
