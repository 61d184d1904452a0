// A library to preload into a job, for which no file system then has leases or locks on bytes.
#include <dlfcn.h>
#include <fcntl.h>

#include <cerrno>
#include <cstdarg>

extern "C" int fcntl(int descriptor, int command, ...) {
  if (command == F_SETLEASE || command == F_OFD_SETLK || command == F_OFD_GETLK) {
    errno = EINVAL;
    return -1;
  }
  va_list rest;
  va_start(rest, command);
  void* const argument = va_arg(rest, void*);
  va_end(rest);
  static const auto real = reinterpret_cast<int (*)(int, int, ...)>(dlsym(RTLD_NEXT, "fcntl"));
  return real(descriptor, command, argument);
}
