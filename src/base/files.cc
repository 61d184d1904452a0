#include "base/files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

namespace epocharray {

namespace fs = std::filesystem;

Descriptor::~Descriptor() {
  if (number_ >= 0) close(number_);
}

void throw_errno(std::string_view action, const fs::path& path) {
  const int error = errno;
  throw std::system_error(error, std::generic_category(),
                          fmt::format("can't {} {}", action, path.string()));
}

bool write_all(int descriptor, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t written = write(descriptor, bytes.data(), bytes.size());
    if (written >= 0) {
      bytes.remove_prefix(written);
    } else if (errno == EAGAIN) {  // An inherited pipe may have been made non-blocking.
      pollfd room{descriptor, POLLOUT, 0};
      poll(&room, 1, -1);
    } else if (errno != EINTR) {
      return false;
    }
  }
  return true;
}

std::optional<std::string> read_file(const fs::path& path) {
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file && errno == ENOENT) return std::nullopt;
  if (!file) throw_errno("open", path);
  std::string bytes;
  std::array<char, 16 << 10> piece;
  while (const ssize_t count = read(file.get(), piece.data(), piece.size())) {
    if (count < 0 && errno != EINTR) throw_errno("read", path);
    if (count > 0) bytes.append(piece.data(), count);
  }
  return bytes;
}

void write_file(const fs::path& path, std::string_view bytes, Durability durability) {
  const auto create = [&] {
    return Descriptor(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  };
  Descriptor file = create();
  if (!file && errno == EEXIST && unlink(path.c_str()) == 0) file = create();
  if (!file || !write_all(file.get(), bytes)) throw_errno("write", path);
  if (durability == Durability::synced && fdatasync(file.get()) != 0) throw_errno("sync", path);
}

void replace_file(const fs::path& path, std::string_view bytes, Durability durability) {
  const fs::path temporary = fmt::format("{}.{}.draft", path.string(), gettid());
  try {
    write_file(temporary, bytes, durability);
    if (rename(temporary.c_str(), path.c_str()) != 0) throw_errno("replace", path);
  } catch (const std::system_error&) {
    unlink(temporary.c_str());
    throw;
  }
  if (durability == Durability::synced) sync_folder(fs::absolute(path).parent_path());
}

void forget_cached_pages(int descriptor) { posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED); }

bool try_direct_io(int descriptor) {
  constexpr size_t kAlignedBytes = 4096;
  const int flags = fcntl(descriptor, F_GETFL);
  if (fcntl(descriptor, F_SETFL, flags | O_DIRECT) != 0) return false;
  // overlayfs accepts the flag for any layer, and only refuses the read.
  alignas(kAlignedBytes) std::array<char, kAlignedBytes> page{};
  if (pread(descriptor, page.data(), page.size(), 0) >= 0 || errno != EINVAL) return true;
  fcntl(descriptor, F_SETFL, flags);
  return false;
}

void sync_folder(const fs::path& folder) {
  const Descriptor handle(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!handle || fsync(handle.get()) != 0) throw_errno("sync", folder);
}

void make_private_folder(const fs::path& folder) {
  if (fs::is_directory(folder)) return;
  const fs::path parent = fs::absolute(folder).parent_path();
  make_private_folder(parent);
  if (mkdir(folder.c_str(), 0700) != 0 && !(errno == EEXIST && fs::is_directory(folder))) {
    throw_errno("make the folder", folder);
  }
  if (access(parent.c_str(), R_OK) == 0) return sync_folder(parent);
  // A folder that can't be read, as some sites' /scratch, can't be opened for its own sync.
  const Descriptor made(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!made || syncfs(made.get()) != 0) throw_errno("sync", parent);
}

void erase_folder(const fs::path& folder) {
  const fs::path discarded = folder.string() + ".erased-by-epocharray";
  fs::remove_all(discarded);
  if (!fs::exists(folder)) return;
  fs::rename(folder, discarded);
  sync_folder(folder.parent_path());
  fs::remove_all(discarded);
}

bool is_open_as(const Descriptor& opened, const fs::path& path) {
  struct stat ours {};
  struct stat named {};
  return fstat(opened.get(), &ours) == 0 && stat(path.c_str(), &named) == 0 &&
         ours.st_ino == named.st_ino && ours.st_dev == named.st_dev;
}

std::string identity_of(const fs::path& path) {
  struct statx status {};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) {
    throw_errno("examine", path);
  }
  if ((status.stx_mask & STATX_BTIME) == 0) status.stx_btime = {};
  return fmt::format("inode {}, born {}.{:09}\n", status.stx_ino, status.stx_btime.tv_sec,
                     status.stx_btime.tv_nsec);
}

}  // namespace epocharray
