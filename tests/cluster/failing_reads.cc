// A library to preload into a job. While the file that FAILING_READS names exists, every read of a
// worker's blocks file fails, as on a disk that still accepts writes. FAILING_FILE may give the end
// of another file's path instead. It needs EPOCHARRAY_NO_IO_URING, since io_uring would bypass it.
#include <dlfcn.h>
#include <sys/uio.h>
#include <unistd.h>

#include <filesystem>
#include <string>

namespace {

bool must_fail(int descriptor) {
  static const char* const marker = getenv("FAILING_READS");
  if (marker == nullptr || access(marker, F_OK) != 0) return false;
  std::error_code ignored;
  const std::string link = "/proc/self/fd/" + std::to_string(descriptor);
  static const char* const file = getenv("FAILING_FILE");
  return std::filesystem::read_symlink(link, ignored)
      .string()
      .ends_with(file != nullptr ? file : "/blocks");
}

}  // namespace

extern "C" ssize_t preadv(int descriptor, const iovec* pieces, int count, off_t offset) {
  static auto* const real = reinterpret_cast<decltype(preadv)*>(dlsym(RTLD_NEXT, "preadv"));
  if (!must_fail(descriptor)) return real(descriptor, pieces, count, offset);
  errno = EIO;
  return -1;
}

extern "C" ssize_t pread(int descriptor, void* bytes, size_t count, off_t offset) {
  const iovec piece{bytes, count};
  return preadv(descriptor, &piece, 1, offset);
}
