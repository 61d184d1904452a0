#include "platform/disk/data_folder.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <thread>

#include "base/set_aside.h"
#include "epocharray/errors.hpp"

namespace epocharray {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::seconds kLockTimeout{5};
constexpr const char* kLockName = "lock";
constexpr std::array kDiskErrors{EIO, EROFS, EPERM, ENXIO, ENODEV, ESTALE, EUCLEAN};

std::error_code last_error() { return {errno, std::generic_category()}; }

Descriptor open_private(const fs::path& path) {
  return Descriptor(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
}

/// False only if another process holds the lock. Some cluster file systems are mounted without
/// locks, and are used all the same.
bool lock(int descriptor, int how) {
  while (flock(descriptor, how) != 0) {
    if (errno != EINTR) return errno != EWOULDBLOCK;
  }
  return true;
}

/// A killed worker keeps its lock until the last of its threads has left the kernel, which can be
/// after its launcher has died and the next one has started.
bool lock_once_free(int descriptor, int how = LOCK_EX) {
  const auto deadline = std::chrono::steady_clock::now() + kLockTimeout;
  while (!lock(descriptor, how | LOCK_NB)) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return true;
}

/// Some file systems can't sync a folder, and say so with EINVAL. That is no failure.
std::error_code sync_folder_if_possible(const fs::path& path) {
  try {
    sync_folder(path);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::invalid_argument) return error.code();
  }
  return {};
}

}  // namespace

DataFolder::DataFolder(const fs::path& path) : path_(fs::absolute(path)) { make_and_lock(); }

void DataFolder::make_and_lock() {
  if (const std::string why = why_no_room_to_refill(path_); !why.empty()) throw FailedFolder(why);
  std::error_code error;
  try {
    make_private_folder(path_);
  } catch (const std::system_error& failure) {
    error = failure.code();
  }
  if (!error) fs::permissions(path_, fs::perms::owner_all, error);
  if (!error && !(lock_ = open_private(path_ / kLockName))) error = last_error();
  if (error) {
    const std::string message =
        fmt::format("can't use the data folder {}: {}", path_.string(), error.message());
    if (std::ranges::count(kDiskErrors, error.value()) != 0) throw FailedFolder(message);
    throw UsageError(message);
  }
  if (!lock_once_free(lock_.get())) {
    throw UsageError(fmt::format("the data folder {} is in use by another worker", path_.string()));
  }
}

Descriptor DataFolder::lock_for_reading(const fs::path& path) {
  Descriptor lock(::open((path / kLockName).c_str(), O_RDONLY | O_CLOEXEC));
  if (lock && !lock_once_free(lock.get(), LOCK_SH)) {
    throw UsageError(fmt::format("a worker is still running in {}", path.string()));
  }
  return lock;
}

std::error_code DataFolder::open(const std::vector<std::string>& names, bool try_direct) {
  other_writers_.reset();
  files_.clear();
  try {
    finish_moving_aside(path_, names);
  } catch (const std::system_error& error) {
    return error.code();
  }
  for (const std::string& name : names) {
    if (const std::error_code error = open_file(name, try_direct)) return error;
  }
  watch_for_other_writers();
  return sync_names();
}

std::error_code DataFolder::open_file(const std::string& name, bool try_direct) {
  Descriptor opened = open_private(path_ / name);
  if (!opened) return last_error();
  const int descriptor = opened.get();
  File& file = files_.emplace_back(File{name, std::move(opened)});
  // A killed process's io_uring writes may still be in flight after its lock on the folder is gone.
  // Those writes keep their file open, and so keep the lock on the file. Waiting for that lock
  // ensures that they have ended before ours begin.
  lock(descriptor, LOCK_EX);
  // The folder may just have been copied, and commits will count on bytes that they don't rewrite.
  if (lseek(descriptor, 0, SEEK_END) > 0 && fdatasync(descriptor) != 0) return last_error();
  forget_cached_pages(descriptor);
  file.is_direct = try_direct && fcntl(descriptor, F_SETFL, O_DIRECT) == 0;
  if (!file.is_direct) posix_fadvise(descriptor, 0, 0, POSIX_FADV_RANDOM);
  struct stat status {};
  if (fstat(descriptor, &status) != 0) return last_error();
  file.bytes = status.st_size;
  return {};
}

void DataFolder::watch_for_other_writers() {
  std::vector<OtherWriters::File> watched;
  for (const File& file : files_) watched.push_back({path_ / file.name, file.descriptor.get()});
  other_writers_.emplace(std::move(watched));
}

Disk::SetAside DataFolder::set_aside(uint64_t epoch) {
  Disk::SetAside result;
  try {
    std::vector<std::string> names;
    for (const File& file : files_) names.push_back(file.name);
    result.path = move_folder_aside(path_, names, epoch);
    make_and_lock();
    earlier_writers_ += other_writers_->count().value_or(0);
    other_writers_.reset();
    for (const File& file : files_) put_empty_file_in_place_of(file);
    watch_for_other_writers();
    if (const std::error_code error = sync_names()) throw std::system_error(error);
  } catch (const FailedFolder& failure) {
    result.trouble = failure.what();
  } catch (const std::exception& error) {
    result.trouble = fmt::format("could not set {} aside: {}", path_.string(), error.what());
  }
  return result;
}

/// Requests that are waiting for their turn name the file by its descriptor.
void DataFolder::put_empty_file_in_place_of(const File& file) const {
  const Descriptor opened = open_private(path_ / file.name);
  if (!opened || (file.is_direct && fcntl(opened.get(), F_SETFL, O_DIRECT) != 0) ||
      dup3(opened.get(), file.descriptor.get(), O_CLOEXEC) < 0) {
    throw_errno("open", path_ / file.name);
  }
  lock(opened.get(), LOCK_EX);
  if (!file.is_direct) posix_fadvise(opened.get(), 0, 0, POSIX_FADV_RANDOM);
}

Disk::Examined DataFolder::examine() const {
  Disk::Examined found;
  examine_file(kLockName, lock_.get(), found);
  for (const File& file : files_) {
    found.files.push_back(examine_file(file.name, file.descriptor.get(), found));
  }
  if (other_writers_) found.other_writers = other_writers_->count();
  if (found.other_writers) *found.other_writers += earlier_writers_;
  return found;
}

bool DataFolder::may_have_open_writer() const {
  return other_writers_ && other_writers_->may_have_open_writer();
}

Disk::Examined DataFolder::examine_alone() {
  const std::error_code error = other_writers_->look_for_open_writer();
  return error ? Disk::Examined{error} : examine();
}

/// An inode's number is not given to another file while we hold the inode open.
Disk::FileState DataFolder::examine_file(const std::string& name, int descriptor,
                                         Disk::Examined& found) const {
  constexpr uint64_t kStatBlockBytes = 512;
  struct stat opened {};
  struct stat named {};
  if (fstat(descriptor, &opened) != 0 ||
      (stat((path_ / name).c_str(), &named) != 0 && errno != ENOENT && errno != ENOTDIR)) {
    found.error = last_error();
  } else if (named.st_ino != opened.st_ino || named.st_dev != opened.st_dev) {
    found.lost_name = path_ / name;
  }
  return {static_cast<uint64_t>(opened.st_size), opened.st_blocks * kStatBlockBytes};
}

/// All reads and writes name their offset, so it does no harm that this moves the file's position.
std::error_code DataFolder::find_holes(FileId file, std::vector<Disk::Hole>& holes) const {
  const int descriptor = files_.at(static_cast<size_t>(file)).descriptor.get();
  for (off_t data = 0;;) {
    off_t hole = lseek(descriptor, data, SEEK_HOLE);
    if (hole < 0 && errno == EINVAL) hole = lseek(descriptor, 0, SEEK_END);
    if (hole < 0 && errno == ENXIO) hole = data;
    if (hole < 0) return last_error();
    data = lseek(descriptor, hole, SEEK_DATA);
    if (data < 0 && errno != ENXIO && errno != EINVAL) return last_error();
    holes.push_back({static_cast<uint64_t>(hole), data < 0 ? UINT64_MAX : data});
    if (data < 0) return {};
  }
}

std::error_code DataFolder::sync_names() const {
  // The parent folders may have just been created too. One that this user can't open is not ours,
  // and needs no sync.
  for (fs::path above = path_.parent_path(); above.has_relative_path();
       above = above.parent_path()) {
    const std::error_code error = sync_folder_if_possible(above);
    if (error && error != std::errc::permission_denied) return error;
  }
  return sync_folder_if_possible(path_);
}

}  // namespace epocharray
