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
  const std::string text = read_file(file_).value_or("");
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
  if (file_.empty()) return;
  replace_file(file_, fmt::format("{}{} {}\n", heading(), written.first, written.second),
               Durability::cached);
} catch (const std::system_error&) {
  erase();  // An old mark would vouch for an old snapshot.
}

void LogMark::erase() { unlink(file_.c_str()); }

}  // namespace epocharray
