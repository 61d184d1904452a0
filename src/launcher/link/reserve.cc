#include "launcher/link/reserve.h"

#include <fcntl.h>

#include "base/files.h"
#include "base/free_space.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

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

Reserve::Reserve(const fs::path& folder) : file_(folder / "launcher.reserve") { draw_if_full(); }

bool Reserve::is_disk_full() const {
  const std::optional<FreeSpace> space = free_space_beside(file_);
  return space && !space->has_room_for_metadata(0);
}

void Reserve::draw_if_full() {
  if (!is_disk_full() || std::exchange(has_drawn_, true)) return;
  std::error_code ignored;
  fs::resize_file(file_, size_or_zero(file_) / 2, ignored);
}

void Reserve::adjust() {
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
