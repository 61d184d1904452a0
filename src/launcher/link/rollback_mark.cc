#include "launcher/link/rollback_mark.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <sstream>

#include "base/files.h"
#include "base/hash.h"
#include "launcher/link/secret.h"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

constexpr const char* kMarkFile = "launcher.mark";
constexpr const char* kUnmarkedFile = "launcher.unmarked";
/// A mark whose folder is missing is kept this long, since the folder may only be unmounted, or be
/// in another launcher's container.
constexpr auto kOrphanAfter = std::chrono::hours(24);

struct Mark {
  std::string folder;
  /// 0 if there is no mark.
  uint64_t counter = 0;
  /// The folder's `identity_of`. A copy of the folder has another one and never matches, since it
  /// may be incomplete.
  std::string identity;
};

Mark read_mark(const fs::path& path) {
  Mark mark;
  std::ifstream file(path);
  std::getline(std::getline(file, mark.folder) >> mark.counter >> std::ws, mark.identity, '\0');
  return mark;
}

/// In place, because replacing a file makes ext4 write it out.
bool overwrite(const fs::path& path, std::string_view text) {
  const Descriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  return file && write_all(file.get(), text);
}

/// The path in /dev/shm of a mark of the folder. Empty if there is no safe place.
fs::path place_in_memory(const fs::path& folder) {
  // Another user who had made this folder first could forge marks.
  const fs::path marks = fmt::format("/dev/shm/epocharray-{}", geteuid());
  mkdir(marks.c_str(), S_IRWXU);
  struct stat status {};
  if (lstat(marks.c_str(), &status) != 0 || status.st_mode != (S_IFDIR | S_IRWXU) ||
      status.st_uid != geteuid()) {
    return {};
  }
  return marks / fmt::format("{:08x}", checksum(std::as_bytes(std::span(folder.native()))));
}

void remove_orphans(const fs::path& marks) {
  std::error_code ignored;
  for (const fs::path& mark : fs::directory_iterator(marks, ignored)) {
    const bool is_old =
        fs::last_write_time(mark, ignored) < fs::file_time_type::clock::now() - kOrphanAfter;
    if (is_old && !ignored && !fs::exists(read_mark(mark).folder, ignored))
      fs::remove(mark, ignored);
  }
}

/// Its length is the same for all positions, so rewriting a mark needs no room.
std::string text_of(const fs::path& data_folder, DiskPosition at) {
  return fmt::format("{}\n{:020} {:020} {:020} {:d}\n", data_folder.string(), at.opening,
                     at.generation, at.epoch, at.has_prepared_next);
}

Descriptor open_position(const fs::path& data_folder, int flags = 0) {
  return Descriptor(
      open(place_in_memory(data_folder).c_str(), O_RDWR | O_CLOEXEC | flags, S_IRUSR | S_IWUSR));
}

std::optional<DiskPosition> read_position(const Descriptor& file, const fs::path& data_folder) {
  DiskPosition at;
  std::string text = text_of(data_folder, at);
  if (pread(file.get(), text.data(), text.size(), 0) != std::ssize(text) ||
      !text.starts_with(data_folder.native()))
    return std::nullopt;
  std::istringstream numbers(text.substr(data_folder.native().size()));
  numbers >> at.opening >> at.generation >> at.epoch >> at.has_prepared_next;
  return numbers ? std::optional(at) : std::nullopt;
}

bool write_position(const Descriptor& file, const fs::path& data_folder, DiskPosition at) {
  const std::string text = text_of(data_folder, at);
  return pwrite(file.get(), text.data(), text.size(), 0) == std::ssize(text);
}

}  // namespace

RollbackMark::RollbackMark(const fs::path& folder)
    : folder_(folder),
      in_memory_(place_in_memory(folder)),
      counter_(read_mark(in_memory_).counter) {
  remove_orphans(in_memory_.parent_path());
  if (!matches()) {
    erase();
    counter_ = random_id() << kCounterBits;
  }
}

bool RollbackMark::matches() const try {
  const Mark expected = read_mark(in_memory_);
  // The folder is one ahead if the launcher was killed between its two writes.
  return expected.counter != 0 && expected.identity == identity_of(folder_) &&
         read_mark(folder_ / kMarkFile).counter - expected.counter <= 1;
} catch (const std::system_error&) {
  return false;
}

/// If the mark in memory stopped advancing, it would match an old snapshot. So any failure erases
/// it.
void RollbackMark::advance() try {
  const std::string text =
      fmt::format("{}\n{:020}\n{}", folder_.string(), ++counter_, identity_of(folder_));
  if (!overwrite(folder_ / kMarkFile, text) || !overwrite(in_memory_, text)) erase();
} catch (const std::system_error&) {
  erase();
}

void RollbackMark::erase() const { unlink(in_memory_.c_str()); }

PositionMark::PositionMark(const fs::path& data_folder)
    : data_folder_(data_folder),
      file_(open_position(data_folder)),
      position_(read_position(file_, data_folder).value_or(DiskPosition())) {
  const fs::path note = data_folder.parent_path() / kUnmarkedFile;
  if (!file_ && !overwrite(note, "")) throw_errno("create", note);
}

void PositionMark::advance(DiskPosition position) {
  if (!file_ || position <= position_) return;
  if (!write_position(file_, data_folder_, position))
    throw_errno("write the mark of", data_folder_);
  position_ = position;
}

HeldMark::HeldMark(fs::path data_folder)
    : data_folder_(std::move(data_folder)), file_(open_position(data_folder_)) {}

std::optional<DiskPosition> HeldMark::read() const {
  if (access((data_folder_.parent_path() / kUnmarkedFile).c_str(), F_OK) == 0) return std::nullopt;
  return read_position(file_, data_folder_);
}

void HeldMark::set(DiskPosition position) {
  file_ = open_position(data_folder_, O_CREAT);
  if (!write_position(file_, data_folder_, position)) unlink(place_in_memory(data_folder_).c_str());
  unlink((data_folder_.parent_path() / kUnmarkedFile).c_str());
}

}  // namespace epocharray
