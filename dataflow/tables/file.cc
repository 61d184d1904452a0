#include "dataflow/tables/file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <system_error>
#include <utility>

#include "base/hash.h"
#include "epocharray/errors.hpp"

namespace epocharray::dataflow {
File::File(std::string path, int flags, unsigned mode)
    : path_(std::move(path)), descriptor_(::open(path_.c_str(), flags | O_CLOEXEC, mode)) {
  check(descriptor_ >= 0);
}

File::~File() {
  if (descriptor_ >= 0) ::close(descriptor_);
}

void File::close() { check(::close(std::exchange(descriptor_, -1)) == 0); }

void File::check(bool succeeded) const {
  const int error = errno;
  if (!succeeded) throw UsageError(path_ + ": " + std::generic_category().message(error));
}

struct stat File::status() const {
  struct stat status {};
  check(::fstat(descriptor_, &status) == 0);
  return status;
}

void File::resize(std::uint64_t bytes) const {
  check(::ftruncate(descriptor_, static_cast<off_t>(bytes)) == 0);
}

void File::read(std::uint64_t offset, std::span<std::byte> into) const {
  while (!into.empty()) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(::pread(descriptor_, into.data(), into.size(), offset));
    check(count >= 0);
    if (count == 0) throw UsageError(path_ + ": the file is truncated");
    into = into.subspan(count);
    offset += count;
  }
}

void File::write(std::uint64_t offset, std::span<const std::byte> from) const {
  while (!from.empty()) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(::pwrite(descriptor_, from.data(), from.size(), offset));
    check(count > 0);
    from = from.subspan(count);
    offset += count;
  }
}

bool File::try_write(std::uint64_t offset, std::span<const std::byte> from) const {
  const ssize_t count = TEMP_FAILURE_RETRY(::pwrite(descriptor_, from.data(), from.size(), offset));
  check(count >= 0 || errno == EINVAL);  // Any other error may be that of an earlier write.
  return count == std::ssize(from);
}

void File::share_among_hosts() const {
  struct statfs disk {};
  if (::fstatfs(descriptor_, &disk) != 0 || disk.f_type != NFS_SUPER_MAGIC) return;
  check(::fcntl(descriptor_, F_SETFL, ::fcntl(descriptor_, F_GETFL) | O_DIRECT) == 0);
}

// The free space is checked first. A failed fallocate keeps the blocks that it got, and so would
// fill the disk for everybody.
void File::allocate() const {
  if (struct statvfs disk{}; ::fstatvfs(descriptor_, &disk) == 0 && disk.f_blocks > 0) {
    errno = ENOSPC;
    check(size() / disk.f_frsize <= disk.f_bavail);
  }
  check(::fallocate(descriptor_, 0, 0, size()) == 0 || (errno != ENOSPC && errno != EDQUOT));
}

void File::sync() const { check(::fsync(descriptor_) == 0); }

void File::forget_cached(std::uint64_t offset, std::uint64_t bytes) const {
  ::posix_fadvise(descriptor_, offset, bytes, POSIX_FADV_DONTNEED);
}

std::vector<std::vector<std::string>> equal_files(const std::vector<std::string>& paths) {
  constexpr std::uint64_t kFirstReadBytes = 16 << 10, kMostReadBytes = 1 << 20;
  using Group = std::vector<std::string>;
  std::map<std::uint64_t, Group> by_size;
  for (const std::string& path : paths) by_size[File(path, O_RDONLY).size()].push_back(path);
  std::vector<Group> equal;
  for (const auto& [size, all] : by_size) {
    std::vector<Group> groups(all.size() > 1, all);  // They agree up to `offset`.
    std::vector<std::byte> bytes;
    for (std::uint64_t offset = 0; offset < size && !groups.empty(); offset += bytes.size()) {
      bytes.resize(std::min(std::clamp(offset, kFirstReadBytes, kMostReadBytes), size - offset));
      for (const Group& group : std::exchange(groups, {})) {
        std::map<std::uint64_t, Group> by_checksum;
        for (const std::string& path : group) {
          File(path, O_RDONLY).read(offset, bytes);
          by_checksum[checksum(bytes)].push_back(path);
        }
        for (auto& [sum, same] : by_checksum) {
          if (same.size() > 1) groups.push_back(std::move(same));
        }
      }
    }
    equal.insert(equal.end(), groups.begin(), groups.end());
  }
  return equal;
}

}  // namespace epocharray::dataflow
