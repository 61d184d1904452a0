#include "hosts/log_mark.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <sstream>

#include "base/files.h"
#include "base/hash.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

/// A folder that can't be seen may only be unmounted, or in another launcher's container.
constexpr auto kOrphanAfter = std::chrono::hours(24);

/// Anybody may have made it first, and could then forge marks.
bool make_own_folder(const fs::path& path) {
  mkdir(path.c_str(), S_IRWXU);
  struct stat status {};
  return lstat(path.c_str(), &status) == 0 && status.st_mode == (S_IFDIR | S_IRWXU) &&
         status.st_uid == geteuid();
}

void remove_orphans(const fs::path& marks) {
  std::error_code ignored;
  for (const fs::path& mark : fs::directory_iterator(marks, ignored)) {
    if (fs::last_write_time(mark, ignored) > fs::file_time_type::clock::now() - kOrphanAfter) {
      continue;
    }
    std::ifstream file(mark);
    std::string folder;
    if (std::getline(file, folder) && !fs::exists(folder, ignored)) fs::remove(mark, ignored);
  }
}

}  // namespace

LogMark::LogMark(const fs::path& folder) : folder_(folder) {
  const fs::path marks = fmt::format("/dev/shm/epocharray-{}", geteuid());
  if (!make_own_folder(marks)) return;
  remove_orphans(marks);
  file_ = marks / fmt::format("{:08x}", checksum(std::as_bytes(std::span(folder.native()))));
}

std::string LogMark::heading() const { return folder_.string() + "\n" + identity_of(folder_); }

std::optional<LogMark::Written> LogMark::read() const try {
  const std::string text = text_.empty() ? read_file(file_).value_or("") : text_;
  const std::string expected = heading();
  if (!text.starts_with(expected)) return std::nullopt;
  Written written;
  std::istringstream numbers(text.substr(expected.size()));
  if (!(numbers >> written.first >> written.second)) return std::nullopt;
  return written;
} catch (const std::system_error&) {
  return std::nullopt;
}

void LogMark::write(Written written) try {
  text_.clear();  // In case the folder is gone, and has no heading.
  text_ = fmt::format("{}{} {}\n", heading(), written.first, written.second);
  if (!file_.empty()) replace_file(file_, text_, Durability::cached);
} catch (const std::system_error&) {
  unlink(file_.c_str());  // An old mark would vouch for an old snapshot.
}

void LogMark::erase() {
  text_.clear();
  unlink(file_.c_str());
}

}  // namespace epocharray
