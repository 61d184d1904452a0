// A library to preload into a job, which makes partial output files behave as on NFS at its worst.
// Each write seems to come from a host whose cache holds zeros for that page. So a write through
// the cache also writes zeros from the start of its page. Direct writes need no alignment.
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <filesystem>
#include <string>

namespace {

constexpr std::array<char, 4096> kEmptyPage{};

std::string link_to(int descriptor) { return "/proc/self/fd/" + std::to_string(descriptor); }

bool is_partial_output(int descriptor) {
  std::error_code ignored;
  const std::string path = std::filesystem::read_symlink(link_to(descriptor), ignored);
  return path.find(".partial-") != std::string::npos;
}

}  // namespace

extern "C" int fstatfs(int descriptor, struct statfs* disk) {
  const int result = static_cast<int>(syscall(SYS_fstatfs, descriptor, disk));
  if (result == 0 && is_partial_output(descriptor)) disk->f_type = NFS_SUPER_MAGIC;
  return result;
}

extern "C" ssize_t pwrite(int descriptor, const void* bytes, size_t count, off_t offset) {
  const int flags = fcntl(descriptor, F_GETFL);
  // One host creates the file. It opens it for reading too, or edits one card of a FITS header.
  const bool is_creation = (flags & O_ACCMODE) != O_WRONLY || count <= 80;
  if (is_creation || !is_partial_output(descriptor))
    return syscall(SYS_pwrite64, descriptor, bytes, count, offset);
  const int server = open(link_to(descriptor).c_str(), O_WRONLY | O_CLOEXEC);
  const off_t padding = (flags & (O_DIRECT | O_DSYNC)) != 0 ? 0 : offset % std::ssize(kEmptyPage);
  syscall(SYS_pwrite64, server, kEmptyPage.data(), padding, offset - padding);
  const ssize_t result = syscall(SYS_pwrite64, server, bytes, count, offset);
  close(server);
  return result;
}

extern "C" ssize_t pwrite64(int descriptor, const void* bytes, size_t count, off_t offset) {
  return pwrite(descriptor, bytes, count, offset);
}
