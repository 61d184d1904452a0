#include "launcher/link/drain_request.h"

#include <sys/stat.h>

#include "base/files.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

// The first two are empty, so that a host can be drained although its disk is full.
constexpr const char* kRequestFile = "launcher.drain";
constexpr const char* kGrantFile = "launcher.drained";
constexpr const char* kRefusalFile = "launcher.not-drained";

/// No tool that copies files can preserve this time. It is the earliest for a file that is gone.
std::pair<time_t, long> changed_at(const fs::path& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) return {};
  return {status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
}

}  // namespace

void DrainRequest::post() const {
  fs::remove(folder_ / kRefusalFile);
  write_file(folder_ / kRequestFile, "", Durability::cached);
}

bool DrainRequest::is_granted() const {
  if (!fs::exists(folder_ / kGrantFile)) return false;
  const auto granted_at = changed_at(folder_ / kGrantFile);
  std::error_code gone;
  for (const fs::path& worker : fs::directory_iterator(folder_, gone)) {
    if (!worker.filename().string().starts_with("worker-")) continue;
    for (const fs::path& file : fs::directory_iterator(worker, gone)) {
      if (file.stem() == "manifest" && changed_at(file) > granted_at) return false;
    }
  }
  return true;
}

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
