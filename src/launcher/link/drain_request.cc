#include "launcher/link/drain_request.h"

#include "base/files.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

// The first two are empty, so that a host can be drained although its disk is full.
constexpr const char* kRequestFile = "launcher.drain";
constexpr const char* kGrantFile = "launcher.drained";
constexpr const char* kRefusalFile = "launcher.not-drained";

}  // namespace

void DrainRequest::post() const {
  fs::remove(folder_ / kRefusalFile);
  write_file(folder_ / kRequestFile, "", Durability::cached);
}

bool DrainRequest::is_granted() const { return fs::exists(folder_ / kGrantFile); }

std::optional<std::string> DrainRequest::refusal() const {
  return read_file(folder_ / kRefusalFile);
}

bool DrainRequest::is_open() const {
  std::error_code unreadable;
  return fs::exists(folder_ / kRequestFile, unreadable);
}

void DrainRequest::grant() const {
  write_file(folder_ / kGrantFile, "", Durability::cached);
  fs::remove(folder_ / kRequestFile);
}

void DrainRequest::refuse(const std::string& why) const {
  replace_file(folder_ / kRefusalFile, why, Durability::cached);
  fs::remove(folder_ / kRequestFile);
}

void DrainRequest::forget() const {
  fs::remove(folder_ / kRequestFile);
  fs::remove(folder_ / kRefusalFile);
  // No power loss may bring it back once the host has copies again.
  if (fs::remove(folder_ / kGrantFile)) sync_folder(folder_);
}

void revoke_grants_in(const fs::path& dir) {
  std::error_code unreadable;
  for (const fs::path& folder : fs::directory_iterator(dir, unreadable)) {
    if (fs::exists(folder / kGrantFile, unreadable)) DrainRequest(folder).forget();
  }
}

}  // namespace epocharray
