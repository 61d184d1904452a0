#include "launcher/link/reserve.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include "base/files.h"
#include "base/free_space.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

/// The ledger makes a new file for each record, and for each worker that registers.
constexpr int kSpareInodes = 128;
constexpr uint64_t kFewInodes = 16;

/// Nothing if the file system has no fixed number of them.
std::optional<uint64_t> free_inodes_beside(const fs::path& file) {
  struct statvfs status {};
  if (statvfs(file.parent_path().c_str(), &status) != 0 || status.f_files == 0) return std::nullopt;
  return status.f_favail;
}

std::optional<FreeSpace> free_space_beside(const fs::path& file) {
  const Descriptor folder(open(file.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return free_space_at(folder.get());
}

uint64_t size_or_zero(const fs::path& file) {
  std::error_code missing;
  const uint64_t bytes = fs::file_size(file, missing);
  return missing ? 0 : bytes;
}

}  // namespace

SpareInodes::SpareInodes(const fs::path& folder) : folder_(folder / "launcher.inodes") {
  draw_if_short();
}

bool SpareInodes::is_short() const {
  return free_inodes_beside(folder_).value_or(kFewInodes) < kFewInodes;
}

fs::path SpareInodes::file(int index) const { return folder_ / std::to_string(index); }

int SpareInodes::count() const {
  std::error_code missing;
  int files = kSpareInodes;
  while (files > 0 && !fs::exists(file(files - 1), missing)) --files;
  return files;
}

void SpareInodes::draw_if_short() {
  if (!is_short() || std::exchange(has_drawn_, true)) return;
  std::error_code ignored;
  const int files = count();
  for (int index = files / 2; index < files; ++index) fs::remove(file(index), ignored);
}

void SpareInodes::adjust() {
  draw_if_short();
  if (free_inodes_beside(folder_).value_or(0) < 2 * kSpareInodes) return;
  mkdir(folder_.c_str(), 0700);
  for (int index = count(); index < kSpareInodes; ++index) {
    if (!Descriptor(open(file(index).c_str(), O_RDONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600)))
      return;
  }
  has_drawn_ = false;
}

Reserve::Reserve(const fs::path& folder) : file_(folder / "launcher.reserve"), inodes_(folder) {
  draw_if_full();
}

bool Reserve::is_disk_full() const { return lacks_space() || inodes_.is_short(); }

bool Reserve::lacks_space() const {
  const std::optional<FreeSpace> space = free_space_beside(file_);
  return space && !space->has_room_for_metadata(0);
}

void Reserve::draw_if_full() {
  if (!lacks_space() || std::exchange(has_drawn_, true)) return;
  std::error_code ignored;
  fs::resize_file(file_, size_or_zero(file_) / 2, ignored);
}

void Reserve::adjust() {
  inodes_.adjust();
  draw_if_full();
  const std::optional<FreeSpace> space = free_space_beside(file_);
  if (!space || space->available_bytes < 2 * space->reserve_bytes() ||
      size_or_zero(file_) >= space->reserve_bytes()) {
    return;
  }
  const Descriptor file(open(file_.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  if (posix_fallocate(file.get(), 0, off_t(space->reserve_bytes())) == 0) has_drawn_ = false;
}

}  // namespace epocharray
