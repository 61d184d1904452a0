// A library to preload into a job, which holds a thread just before a system call on a partial
// output file. If a file hold.CALL is in the working folder, the first thread to make that call
// turns it into held.CALL, writes its pid there, and waits until the test removes it. With
// hold.renamed, it waits after the rename. While no.birth is there, out.* has no time of birth.
// With hold.inspect, a thread waits before it opens a worker's file `blocks` only to read it.
// With hold.check, it waits before it reads a finished out.* to compare its checksum.
// With hold.look, it waits before it asks whether it may enter a folder in store/.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdarg>
#include <filesystem>
#include <fstream>
#include <string>

namespace {

namespace fs = std::filesystem;

template <class Function>
Function* real(const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

void hold(const std::string& call, const std::string& path) {
  const char* const part = call == "inspect" ? "/blocks"
                           : call == "check" ? "/out."
                           : call == "look"  ? "/store/"
                                             : ".partial";
  if (path.find(part) == std::string::npos) return;
  const std::string held = "held." + call;
  if (real<decltype(rename)>("rename")(("hold." + call).c_str(), held.c_str()) != 0) return;
  std::ofstream(held) << getpid();
  while (fs::exists(held)) usleep(10'000);
}

std::string path_of(int descriptor) {
  std::error_code ignored;
  return fs::read_symlink("/proc/self/fd/" + std::to_string(descriptor), ignored);
}

}  // namespace

extern "C" int open(const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const bool has_mode = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE;
  const mode_t mode = has_mode ? va_arg(rest, mode_t) : 0;
  va_end(rest);
  if (has_mode) hold("create", path);
  if ((flags & O_ACCMODE) == O_RDONLY) hold("inspect", path);
  return real<int(const char*, int, ...)>("open")(path, flags, mode);
}

extern "C" ssize_t pwrite(int descriptor, const void* bytes, size_t count, off_t offset) {
  if (offset > 0) hold("write", path_of(descriptor));  // At 0 lies a header.
  return real<decltype(pwrite)>("pwrite")(descriptor, bytes, count, offset);
}

extern "C" int posix_fadvise(int descriptor, off_t offset, off_t bytes, int advice) noexcept {
  hold("check", path_of(descriptor));
  return real<int(int, off_t, off_t, int)>("posix_fadvise")(descriptor, offset, bytes, advice);
}

extern "C" int access(const char* path, int mode) noexcept {
  if (mode == X_OK) hold("look", path);
  return real<int(const char*, int)>("access")(path, mode);
}

extern "C" int fsync(int descriptor) {
  hold("sync", path_of(descriptor));
  return real<decltype(fsync)>("fsync")(descriptor);
}

extern "C" int rename(const char* from, const char* to) noexcept {
  hold("rename", from);
  const int result = real<decltype(rename)>("rename")(from, to);
  if (result == 0) hold("renamed", from);
  return result;
}

extern "C" int remove(const char* path) noexcept {
  hold("remove", path);
  return real<int(const char*)>("remove")(path);
}

extern "C" int statx(int folder, const char* path, int flags, unsigned mask,
                     struct statx* file) noexcept {
  const int result = real<int(int, const char*, int, unsigned, struct statx*)>("statx")(
      folder, path, flags, mask, file);
  if (result == 0 && std::string_view(path).starts_with("out.") && access("no.birth", F_OK) == 0)
    file->stx_mask &= ~STATX_BTIME;
  return result;
}
