// Linked into the client, this imitates a disk that accepts writes and fails every read of data.
// The file $OUTSIDE_BAD_READS holds two numbers: the driver writes the failing device into the
// first, and the second counts the reads that have failed. It has no effect on io_uring.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <atomic>
#include <cerrno>
#include <cstdint>
#include <cstdlib>
#include <filesystem>

namespace {

struct BadReads {
  std::atomic<uint64_t> device;
  std::atomic<uint64_t> failed;
};

// Manifests stay readable, so that a restarted worker takes its disk for sound.
bool IsManifest(int file) {
  std::error_code ignored;
  const auto path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file), ignored);
  return path.filename().string().starts_with("manifest");
}

bool Fails(int file) {
  static auto& bad =
      *static_cast<BadReads*>(mmap(nullptr, sizeof(BadReads), PROT_READ | PROT_WRITE, MAP_SHARED,
                                   open(std::getenv("OUTSIDE_BAD_READS"), O_RDWR), 0));
  struct stat status;
  if (bad.device == 0 || fstat(file, &status) != 0) return false;
  if (status.st_dev != bad.device || IsManifest(file)) return false;
  ++bad.failed;
  errno = EIO;
  return true;
}

}  // namespace

extern "C" ssize_t pread(int file, void* into, size_t bytes, off_t offset) {
  static const auto real = reinterpret_cast<decltype(&pread)>(dlsym(RTLD_NEXT, "pread"));
  return Fails(file) ? -1 : real(file, into, bytes, offset);
}

extern "C" ssize_t preadv(int file, const iovec* pieces, int count, off_t offset) {
  static const auto real = reinterpret_cast<decltype(&preadv)>(dlsym(RTLD_NEXT, "preadv"));
  return Fails(file) ? -1 : real(file, pieces, count, offset);
}
