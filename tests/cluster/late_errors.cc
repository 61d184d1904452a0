// A library to preload into a job, which makes partial output files behave as on a full network
// file system. A write that covers the byte at LOST_BYTE seems to succeed, but is lost. Only the
// descriptor that wrote hears of it, when it is synced or closed.
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <string>

namespace {

constexpr int kDescriptors = 1 << 16;
std::atomic<bool> has_error[kDescriptors];

bool is_partial_output(int descriptor) {
  std::error_code ignored;
  const std::string path =
      std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), ignored);
  return path.find(".partial-") != std::string::npos;
}

int call_and_report(long call, int descriptor) {
  const bool fails =
      descriptor >= 0 && descriptor < kDescriptors && has_error[descriptor].exchange(false);
  const int result = static_cast<int>(syscall(call, descriptor));
  if (fails) errno = EDQUOT;
  return fails ? -1 : result;
}

}  // namespace

extern "C" ssize_t pwrite(int descriptor, const void* bytes, size_t count, off_t offset) {
  static const off_t lost = std::stol(secure_getenv("LOST_BYTE"));
  if (lost < offset || lost >= offset + off_t(count) || !is_partial_output(descriptor))
    return syscall(SYS_pwrite64, descriptor, bytes, count, offset);
  has_error[descriptor] = true;
  return static_cast<ssize_t>(count);
}

extern "C" ssize_t pwrite64(int descriptor, const void* bytes, size_t count, off_t offset) {
  return pwrite(descriptor, bytes, count, offset);
}

extern "C" int fsync(int descriptor) { return call_and_report(SYS_fsync, descriptor); }
extern "C" int close(int descriptor) { return call_and_report(SYS_close, descriptor); }
